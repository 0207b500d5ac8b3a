package rollout

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// helmRevision is an entry of `helm history`.
type helmRevision struct {
	Revision    int
	Description string
}

// podSettings is the part of a pod template that the API server stores as the chart has written it.
type podSettings struct {
	Metadata struct {
		// Annotations are digests of the rest. A chart before 0.8.0 has no Settings.
		Annotations struct {
			Secrets  string `json:"segue.io/secrets" yaml:"segue.io/secrets"`
			Settings string `json:"segue.io/settings" yaml:"segue.io/settings"`
		}
	}
	Spec struct {
		Containers []struct {
			Image string
			Env   []struct{ Name, Value string }
		}
	}
}

func (p *KubernetesPlatform) runHelm(ctx context.Context, arguments ...string) ([]byte, error) {
	flags := []string{"--namespace=" + p.config.Namespace, "--kube-context=" + p.config.Context}
	return runProgram(ctx, "helm", "", flags, arguments...)
}

// readHelmHistory returns the release's revisions, oldest first.
func (p *KubernetesPlatform) readHelmHistory(ctx context.Context) (history []helmRevision, _ error) {
	output, err := p.runHelm(ctx, "history", p.config.Release, "--output=json")
	if err == nil {
		err = json.Unmarshal(output, &history)
	}
	return history, err
}

// listOrigins returns, for each entry of history, the installation or upgrade whose manifests it has.
func listOrigins(history []helmRevision) (origins []int) {
	originsByRevision, latestOrigin := map[int]int{}, 0
	for _, entry := range history {
		var origin, target int
		if strings.HasPrefix(entry.Description, `Rollback "`) {
			// The rollback has failed, so any template may still be that of the upgrade.
			origin = latestOrigin
		} else if _, err := fmt.Sscanf(entry.Description, "Rollback to %d", &target); err != nil {
			origin = entry.Revision
		} else if origin = originsByRevision[target]; origin == 0 {
			// Helm has pruned the target.
			origin = target
		}
		originsByRevision[entry.Revision], latestOrigin = origin, max(latestOrigin, origin)
		origins = append(origins, origin)
	}
	return origins
}

// findHistoryProblem returns "" if the last revision has returned to one before the last installation or upgrade.
func findHistoryProblem(history []helmRevision) string {
	origins := listOrigins(history)
	if len(origins) == 0 {
		return "the release has no revision"
	}
	if origin := origins[len(origins)-1]; origin == slices.Max(origins) {
		return fmt.Sprintf("the release has the templates of revision %d, which is its latest upgrade", origin)
	}
	return ""
}

// readRevertedTemplates returns, by role, the other pod templates of each upgrade after the one to which the release has
// returned. A rollback of a repeated upgrade reverts none. history must have no problem.
func (p *KubernetesPlatform) readRevertedTemplates(
	ctx context.Context, history []helmRevision,
) (map[string][]podSettings, error) {
	current, err := p.readHelmTemplates(ctx, history[len(history)-1].Revision)
	if err != nil {
		return nil, err
	}
	origins, reverted := listOrigins(history), map[string][]podSettings{}
	for index, origin := range origins {
		if origin <= origins[len(origins)-1] || slices.Index(origins, origin) < index {
			continue
		}
		upgraded, err := p.readHelmTemplates(ctx, history[index].Revision)
		if err != nil {
			return nil, err
		}
		for role, template := range upgraded {
			if !reflect.DeepEqual(template, current[role]) {
				reverted[role] = append(reverted[role], template.settings)
			}
		}
	}
	return reverted, nil
}

// helmTemplate is a pod template of a Helm revision.
type helmTemplate struct {
	settings podSettings
	content  any
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (t *helmTemplate) UnmarshalYAML(node *yaml.Node) error {
	return errors.Join(node.Decode(&t.settings), node.Decode(&t.content))
}

// readHelmTemplates returns the pod templates of a revision's StatefulSets by role.
func (p *KubernetesPlatform) readHelmTemplates(ctx context.Context, revision int) (map[string]helmTemplate, error) {
	output, err := p.runHelm(ctx, "get", "manifest", p.config.Release, fmt.Sprint("--revision=", revision))
	if err != nil {
		return nil, err
	}
	templates, decoder := map[string]helmTemplate{}, yaml.NewDecoder(bytes.NewReader(output))
	for {
		var object struct {
			Kind     string
			Metadata struct{ Labels map[string]string }
			Spec     struct{ Template helmTemplate }
		}
		if err := decoder.Decode(&object); errors.Is(err, io.EOF) {
			return templates, nil
		} else if err != nil {
			return nil, fmt.Errorf("decode the manifest of revision %d: %w", revision, err)
		}
		if object.Kind == "StatefulSet" {
			templates[object.Metadata.Labels[roleLabel]] = object.Spec.Template
		}
	}
}
