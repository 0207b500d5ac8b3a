package rollout

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/ops/admin"
)

func TestKubernetesRollbackNeedsTemplatesThatAreOlderThanThePods(t *testing.T) {
	// The revisions were created in this order. The last follows a downgrade.
	generations := []uint32{1, 3, 3, 1}
	newObject := func(kind string, revisionIndex int) (object kubernetesObject) {
		name := fmt.Sprint("revision-", revisionIndex)
		object.Kind, object.Metadata.Name, object.Status.UpdateRevision = kind, name, name
		object.Metadata.CreationTimestamp = time.Unix(int64(revisionIndex), 0)
		object.Metadata.Labels = map[string]string{
			roleLabel: "query", generationLabel: fmt.Sprint(generations[revisionIndex]), revisionLabel: name,
		}
		return object
	}
	for name, test := range map[string]struct {
		revisionCount, templateIndex int
		podIndexes                   []int
		expectedProblem              string
	}{
		"halted generation":      {2, 1, []int{0, 1}, "is not older than pod"},
		"halted build":           {3, 2, []int{1, 2}, "is not older than pod"},
		"completed upgrade":      {2, 1, []int{1, 1}, "every pod has the newest template"},
		"earlier halted release": {3, 1, []int{0, 2}, "is not older than pod"},
		"earlier generation":     {2, 0, []int{0, 1}, ""},
		"earlier build":          {3, 1, []int{1, 2}, ""},
		"completed rollback":     {3, 1, []int{1, 1}, ""},
		"new template":           {4, 3, []int{2, 3}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			platform := &KubernetesPlatform{
				generation: generations[test.templateIndex],
				objects:    []kubernetesObject{newObject("StatefulSet", test.templateIndex)},
			}
			for _, index := range test.podIndexes {
				platform.objects = append(platform.objects, newObject("Pod", index))
			}
			var revisions []kubernetesObject
			for index := range test.revisionCount {
				revisions = append(revisions, newObject("ControllerRevision", index))
			}
			problem := platform.findRollbackProblem(revisions, nil)
			require.Equal(t, test.expectedProblem == "", problem == "", problem)
			require.Contains(t, problem, test.expectedProblem)
		})
	}
}

// installMockProgram puts a program into directory that prints output as JSON.
func installMockProgram(t *testing.T, directory, name string, output any) {
	data, err := json.Marshal(output)
	require.NoError(t, err)
	require.NoError(
		t,
		os.WriteFile(filepath.Join(directory, name), fmt.Appendf(nil, "#!/bin/sh\necho '%s'\n", data), 0o700),
	)
}

func formatTemplate(value string) string {
	return fmt.Sprintf(`{"spec": {"containers": [{"env": [{"name": "SEGUE_LOG_LEVEL", "value": %q}]}]}}`, value)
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
	} {
		var history []helmRevision
		var values []string
		var revisions []kubernetesObject
		number := 0
		for index, step := range test.steps {
			entry := helmRevision{index + 1, "Upgrade complete"}
			value, isUpgrade := step.(string)
			if !isUpgrade {
				value, entry.Description = values[step.(int)-1], fmt.Sprint("Rollback to ", step)
			}
			if !slices.Contains(values, value) {
				revisions = append(revisions, newObject("ControllerRevision", value))
				revisions[len(revisions)-1].Metadata.CreationTimestamp = time.Unix(int64(index), 0)
			}
			if index == 0 || value != values[index-1] {
				number++
				hasValue := func(revision kubernetesObject) bool { return revision.Metadata.Name == value }
				revisions[slices.IndexFunc(revisions, hasValue)].Revision = number
			}
			history, values = append(history, entry), append(values, value)
		}
		installMockHelm(t, directory, history, values)
		installMockProgram(t, directory, "kubectl", map[string]any{"items": revisions})
		platform := &KubernetesPlatform{generation: 3, objects: []kubernetesObject{
			newObject("StatefulSet", values[len(values)-1]),
			newObject("Pod", test.podValues[0]), newObject("Pod", test.podValues[1]),
		}}
		if err := platform.checkTemplatesRolledBack(t.Context()); test.isAllowed {
			require.NoError(t, err, test.steps)
		} else {
			require.ErrorIs(t, err, admin.ErrRefused, test.steps)
		}
	}
}

func TestFailedHelmRollbackCountsAsNeitherRollbackNorUpgrade(t *testing.T) {
	history := []helmRevision{{1, "Install complete"}, {2, "Upgrade complete"}, {3, `Rollback "shop" failed: timeout`}}
	require.NotEmpty(t, findHistoryProblem(history))
	require.NotEmpty(t, findHistoryProblem(append(history, helmRevision{4, "Rollback to 2"})))
	require.Empty(t, findHistoryProblem(append(history, helmRevision{4, "Rollback to 1"})))
}
