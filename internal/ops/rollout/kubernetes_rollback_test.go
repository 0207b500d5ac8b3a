package rollout

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/ops/admin"
)

// installMockProgram puts a program into directory that prints output as JSON.
func installMockProgram(t *testing.T, directory, name string, output any) {
	data, err := json.Marshal(output)
	require.NoError(t, err)
	require.NoError(
		t,
		os.WriteFile(filepath.Join(directory, name), fmt.Appendf(nil, "#!/bin/sh\necho '%s'\n", data), 0o700),
	)
}

// formatTemplate takes a log level, and after a + the digest of the other settings.
func formatTemplate(value string) string {
	level, digest, _ := strings.Cut(value, "+")
	return fmt.Sprintf(`{"metadata": {"annotations": {"segue.io/settings": %q}}, `+
		`"spec": {"containers": [{"env": [{"name": "SEGUE_LOG_LEVEL", "value": %q}]}]}}`, digest, level)
}

// installMockHelm is installMockProgram for history, and also prints the manifest of each revision with its value.
func installMockHelm(t *testing.T, directory string, history []helmRevision, values []string) {
	data, err := json.Marshal(history)
	require.NoError(t, err)
	script := "#!/bin/sh\ncase \"$*\" in\n"
	for index, value := range values {
		script += fmt.Sprintf(
			"*--revision=%d) echo '---\nkind: StatefulSet\nmetadata: {labels: {%s: query}}\nspec: {template: %s}';;\n",
			index+1, roleLabel, formatTemplate(value))
	}
	script += fmt.Sprintf("*) echo '%s';;\nesac\n", data)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "helm"), []byte(script), 0o700))
}

func TestKubernetesRollbackFollowsHelmWhenAValueHasReturned(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	newObject := func(kind, value string) (object kubernetesObject) {
		object.Kind, object.Metadata.Name, object.Status.UpdateRevision = kind, value, value
		object.Metadata.Labels = map[string]string{roleLabel: "query", generationLabel: "3", revisionLabel: value}
		if strings.HasPrefix(value, "gen1") {
			object.Metadata.Labels[generationLabel] = "1"
		}
		require.NoError(t, json.Unmarshal([]byte(formatTemplate(value)), &object.Data.Spec.Template))
		return object
	}
	for _, test := range []struct {
		// Each step is an upgrade to a value, or a rollback to a revision.
		steps     []any
		podValues []string
		isAllowed bool
	}{
		{[]any{"info", "warn", "info"}, []string{"info", "warn"}, false},
		{[]any{"info", "warn", "info"}, []string{"info", "info"}, false},
		{[]any{"info", "warn", "info", 2}, []string{"info", "warn"}, true},
		{[]any{"info", "warn", "info", 2}, []string{"warn", "warn"}, true},
		{[]any{"info", "warn", "info", 2, 3}, []string{"info", "warn"}, false},
		{[]any{"info", "warn", "info", 2, 3, 4}, []string{"info", "warn"}, true},
		{[]any{"info", "warn", 1}, []string{"info", "warn"}, true},
		{[]any{"info", "warn", 1, 2}, []string{"info", "warn"}, false},
		{[]any{"info", "warn", "error", 2}, []string{"info", "warn"}, false},
		{[]any{"info", "warn", "warn", 2}, []string{"info", "warn"}, false},
		{[]any{"info", "warn", "warn", 2}, []string{"warn", "warn"}, false},
		{[]any{"info", "warn", "warn", 2, 1}, []string{"info", "warn"}, true},
		{[]any{"info", "warn", "warn", 1, 2}, []string{"info", "warn"}, false},
		{[]any{"info", "error", 1, "warn", "warn", 4}, []string{"info", "warn"}, false},
		{[]any{"info", "warn", "error", 1, 2}, []string{"info", "warn"}, false},
		{[]any{"warn", "info", "warn", "warn+memory", 3}, []string{"info", "warn"}, false},
		{[]any{"warn", "info", "warn", "info+memory", 3}, []string{"info", "warn"}, false},
		{[]any{"warn", "info", "warn", "warn+memory", 3, 2}, []string{"warn+memory", "warn"}, true},
		{[]any{"info+8", "info+16", "info+32", 2}, []string{"info+16", "info+32"}, true},
		{[]any{"info+8", "info+16", "info+32", 2}, []string{"info+8", "info+16"}, false},
		{[]any{"info", "warn"}, []string{"info", "warn"}, false},
		{[]any{"gen1", "info"}, []string{"gen1", "info"}, false},
		{[]any{"gen1", "info"}, []string{"info", "info"}, false},
		{[]any{"gen1", "info", "warn", 2}, []string{"gen1", "warn"}, false},
		{[]any{"gen1", "info", "warn", 2}, []string{"info", "warn"}, true},
		{[]any{"gen1", "info", "warn", 2}, []string{"info", "info"}, true},
		{[]any{"gen1", "info", 1}, []string{"gen1", "info"}, true},
		{[]any{"gen1", "info", "warn", "gen1b"}, []string{"warn", "gen1b"}, true},
		{[]any{"gen1b", "gen1", "gen1b", "info", 3}, []string{"gen1", "info"}, false},
	} {
		var history []helmRevision
		var values []string
		var revisions []any
		for index, step := range test.steps {
			entry := helmRevision{index + 1, "Upgrade complete"}
			value, isUpgrade := step.(string)
			if !isUpgrade {
				value, entry.Description = values[step.(int)-1], fmt.Sprint("Rollback to ", step)
			}
			if !slices.Contains(values, value) {
				// A StatefulSet that returns to a template reuses its revision, with the first creation time.
				revisions = append(revisions, map[string]any{
					"data":     newObject("ControllerRevision", value).Data,
					"metadata": map[string]any{"name": value, "creationTimestamp": time.Unix(int64(index), 0)},
				})
			}
			history, values = append(history, entry), append(values, value)
		}
		installMockHelm(t, directory, history, values)
		installMockProgram(t, directory, "kubectl", map[string]any{"items": revisions})
		set := newObject("StatefulSet", values[len(values)-1])
		platform := &KubernetesPlatform{generation: set.getGeneration(), objects: []kubernetesObject{
			set,
			newObject("Pod", test.podValues[0]), newObject("Pod", test.podValues[1]),
		}}
		if err := platform.checkTemplatesRolledBack(t.Context()); test.isAllowed {
			assert.NoError(t, err, test.steps)
		} else {
			assert.ErrorIs(t, err, admin.ErrRefused, test.steps)
		}
	}
}

func TestFailedHelmRollbackCountsAsNeitherRollbackNorUpgrade(t *testing.T) {
	history := []helmRevision{{1, "Install complete"}, {2, "Upgrade complete"}, {3, `Rollback "shop" failed: timeout`}}
	require.NotEmpty(t, findHistoryProblem(history))
	require.NotEmpty(t, findHistoryProblem(append(history, helmRevision{4, "Rollback to 2"})))
	require.Empty(t, findHistoryProblem(append(history, helmRevision{4, "Rollback to 1"})))
}
