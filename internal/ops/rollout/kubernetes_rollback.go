package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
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
	problem := p.findRollbackProblem(list.Items, nil)
	if !p.hasLaterGeneration() {
		// Within a generation, an upgrade to earlier values looks like a rollback to Kubernetes.
		history, err := p.readHelmHistory(ctx)
		if err != nil {
			return err
		}
		if historyProblem := findHistoryProblem(history); historyProblem != "" {
			problem = cmp.Or(problem, historyProblem)
		} else if reverted, err := p.readRevertedTemplates(ctx, history); err != nil {
			return err
		} else if len(reverted) == 0 {
			return fmt.Errorf("the rollback is %w: the release still has the pod templates of its latest upgrade. Run "+
				"`helm rollback %s REVISION` with an earlier revision of `helm history`", admin.ErrRefused, p.config.Release)
		} else {
			problem = p.findRollbackProblem(list.Items, reverted)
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

// findReplacedRevision returns the name of the template that set had before its current one, if that is its entry in
// reverted. It returns "" otherwise.
func findReplacedRevision(set kubernetesObject, revisions []kubernetesObject, reverted map[string]podSettings) string {
	revisions = slices.DeleteFunc(slices.Clone(revisions), func(revision kubernetesObject) bool {
		return revision.getRole() != set.getRole()
	})
	slices.SortFunc(
		revisions,
		func(left, right kubernetesObject) int { return cmp.Compare(right.Revision, left.Revision) },
	)
	settings, isReverted := reverted[set.getRole()]
	if len(revisions) < 2 || !isReverted || !reflect.DeepEqual(revisions[1].Data.Spec.Template, settings) {
		return ""
	}
	return revisions[1].Metadata.Name
}

// findRollbackProblem orders templates by generation, and then by the creation of their ControllerRevisions. A
// StatefulSet that returns to an earlier template reuses its ControllerRevision, and changes only its number. So a
// template in reverted, the result of readRevertedTemplates, is the later one, whenever it was created.
func (p *KubernetesPlatform) findRollbackProblem(revisions []kubernetesObject, reverted map[string]podSettings) string {
	creationTimes, latestTimesByRole := map[string]time.Time{}, map[string]time.Time{}
	for _, revision := range revisions {
		creationTime := revision.Metadata.CreationTimestamp
		creationTimes[revision.Metadata.Name] = creationTime
		if creationTime.After(latestTimesByRole[revision.getRole()]) {
			latestTimesByRole[revision.getRole()] = creationTime
		}
	}
	isRolledBack := len(reverted) > 0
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
			isReplaced := revisionName == findReplacedRevision(set, revisions, reverted)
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
