package rollout

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
)

// helmRevision is an entry of `helm history`.
type helmRevision struct {
	Revision    int
	Description string
}

// readHelmHistory returns the release's revisions, oldest first.
func (p *KubernetesPlatform) readHelmHistory(ctx context.Context) (history []helmRevision, _ error) {
	output, err := runProgram(ctx, "helm", "", []string{
		"--namespace=" + p.config.Namespace, "--kube-context=" + p.config.Context,
	}, "history", p.config.Release, "--output=json")
	if err == nil {
		err = json.Unmarshal(output, &history)
	}
	return history, err
}

// findHistoryProblem returns "" if the last revision has returned to one before the last installation or upgrade.
func findHistoryProblem(history []helmRevision) string {
	// origins has, by revision, the installation or upgrade whose manifests it has.
	origins, origin, latestOrigin := map[int]int{}, 0, 0
	for _, entry := range history {
		var target int
		if strings.HasPrefix(entry.Description, `Rollback "`) {
			// The rollback has failed, so any template may still be that of the upgrade.
			origin = latestOrigin
		} else if _, err := fmt.Sscanf(entry.Description, "Rollback to %d", &target); err != nil {
			origin, latestOrigin = entry.Revision, entry.Revision
		} else if origin = origins[target]; origin == 0 {
			// Helm has pruned the target.
			origin = target
		}
		origins[entry.Revision], latestOrigin = origin, max(latestOrigin, origin)
	}
	if origin < latestOrigin {
		return ""
	}
	return fmt.Sprintf("the release has the templates of revision %d, which is its latest upgrade", origin)
}
