package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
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
	problem := p.findRollbackProblem(list.Items, false)
	if !p.hasLaterGeneration() {
		// Within a generation, an upgrade to earlier values looks like a rollback to Kubernetes.
		history, err := p.readHelmHistory(ctx)
		if err != nil {
			return err
		}
		if historyProblem := findHistoryProblem(history); historyProblem != "" {
			problem = cmp.Or(problem, historyProblem)
		} else {
			problem = p.findRollbackProblem(list.Items, true)
		}
	}
	if problem != "" {
		return fmt.Errorf("the rollback is %w: %s. Run `helm rollback %s` first, unless you just have: a second one "+
			"restores the halted release. `seguectl upgrade run` applies the current templates", admin.ErrRefused, problem, p.config.Release)
	}
	return nil
}

// hasLaterGeneration reports whether a pod or a StatefulSet has a later generation than the templates.
func (p *KubernetesPlatform) hasLaterGeneration() bool {
	return slices.ContainsFunc(p.objects, func(object kubernetesObject) bool {
		return object.getGeneration() > p.generation
	})
}

// findReplacedRevision returns the name of the template that set had before its current one, if the current one has
// been reused. It returns "" otherwise.
func findReplacedRevision(set kubernetesObject, revisions []kubernetesObject) string {
	revisions = slices.DeleteFunc(slices.Clone(revisions), func(revision kubernetesObject) bool {
		return revision.getRole() != set.getRole()
	})
	slices.SortFunc(
		revisions,
		func(left, right kubernetesObject) int { return cmp.Compare(right.Revision, left.Revision) },
	)
	// Without a reuse, the numbers have no gap.
	if len(revisions) < 2 || revisions[0].Revision <= len(revisions) {
		return ""
	}
	return revisions[1].Metadata.Name
}

// findRollbackProblem orders templates by generation, and then by the creation of their ControllerRevisions. A
// StatefulSet that returns to an earlier template reuses its ControllerRevision, and changes only its number. So if
// isHelmRollback is set, the template that the rollback has replaced is the later one, whenever it was created.
func (p *KubernetesPlatform) findRollbackProblem(revisions []kubernetesObject, isHelmRollback bool) string {
	creationTimes, latestTimesByRole := map[string]time.Time{}, map[string]time.Time{}
	for _, revision := range revisions {
		creationTime := revision.Metadata.CreationTimestamp
		creationTimes[revision.Metadata.Name] = creationTime
		if creationTime.After(latestTimesByRole[revision.getRole()]) {
			latestTimesByRole[revision.getRole()] = creationTime
		}
	}
	isRolledBack := isHelmRollback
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
			isReplaced := isHelmRollback && revisionName == findReplacedRevision(set, revisions)
			isPodNewer := pod.getGeneration() > p.generation || pod.getGeneration() == p.generation &&
				(isReplaced || isKnown && creationTimes[revisionName].After(templateTime))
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
