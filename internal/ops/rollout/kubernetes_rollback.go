package rollout

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/ops/admin"
)

// checkTemplatesRolledBack returns admin.ErrRefused unless the pod templates are those of an earlier release. Rollback
// has no canary, so it would otherwise put the release that it is to remove on every node.
func (p *KubernetesPlatform) checkTemplatesRolledBack(ctx context.Context) error {
	output, err := p.runKubectl(ctx, "",
		"get", "controllerrevisions", "--output=json", "--selector="+releaseSelector+p.config.Release)
	var list struct{ Items []kubernetesObject }
	if err == nil {
		err = json.Unmarshal(output, &list)
	}
	if err != nil {
		return err
	}
	if problem := p.findRollbackProblem(list.Items); problem != "" {
		return fmt.Errorf("the rollback is %w: %s. Run `helm rollback %s` first, unless you just have: a second one "+
			"restores the halted release. `seguectl upgrade run` applies the current templates", admin.ErrRefused, problem, p.config.Release)
	}
	return nil
}

// findRollbackProblem orders templates by generation, and then by the creation of their ControllerRevisions. A
// StatefulSet that returns to an earlier template reuses its ControllerRevision, and changes only its number.
func (p *KubernetesPlatform) findRollbackProblem(revisions []kubernetesObject) string {
	creationTimes, latestTimesByRole := map[string]time.Time{}, map[string]time.Time{}
	for _, revision := range revisions {
		creationTime := revision.Metadata.CreationTimestamp
		creationTimes[revision.Metadata.Name] = creationTime
		if creationTime.After(latestTimesByRole[revision.getRole()]) {
			latestTimesByRole[revision.getRole()] = creationTime
		}
	}
	isRolledBack := false
	for _, set := range p.listStatefulSets() {
		if !hasRole(p.generation, set.getRole()) {
			// The role is that of the release which the templates replace.
			isRolledBack = isRolledBack || set.getGeneration() > p.generation
			continue
		}
		templateTime, isKnown := creationTimes[set.Status.UpdateRevision]
		isRolledBack = isRolledBack || isKnown && latestTimesByRole[set.getRole()].After(templateTime)
		for _, pod := range p.objects {
			revisionName := pod.Metadata.Labels[revisionLabel]
			if pod.Kind != "Pod" || pod.getRole() != set.getRole() || revisionName == set.Status.UpdateRevision {
				continue
			}
			isPodNewer := pod.getGeneration() > p.generation ||
				pod.getGeneration() == p.generation && isKnown && creationTimes[revisionName].After(templateTime)
			if !isPodNewer {
				return fmt.Sprintf(
					"the template of StatefulSet %s (generation %d) is not older than pod %s (generation %d)",
					set.Metadata.Name,
					p.generation,
					pod.Metadata.Name,
					pod.getGeneration(),
				)
			}
			isRolledBack = true
		}
	}
	if !isRolledBack {
		return "every pod has the newest template of its StatefulSet"
	}
	return ""
}
