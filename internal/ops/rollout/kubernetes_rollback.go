package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/segue-db/segue/internal/ops/admin"
)

// checkTemplatesRolledBack returns admin.ErrRefused unless the pod templates are those of an earlier release. Rollback
// has no canary, so it would otherwise put the release that it is to remove on every node.
func (p *KubernetesPlatform) checkTemplatesRolledBack(ctx context.Context) error {
	problem := p.findRollbackProblem(nil, nil)
	if problem == "" && p.hasLaterGeneration() {
		return nil
	}
	// Within a generation, an upgrade to earlier values looks like a rollback to Kubernetes.
	history, err := p.readHelmHistory(ctx)
	if err != nil {
		return err
	}
	historyProblem := findHistoryProblem(history)
	if historyProblem == "" {
		return p.checkPodsReverted(ctx, history)
	}
	return fmt.Errorf(
		"the rollback is %w: %s, and %s. Run `helm rollback %s` first, unless you just have: a second one "+
			"restores the halted release. `seguectl upgrade run` applies the current templates",
		admin.ErrRefused,
		cmp.Or(problem, "every pod has the newest template of its StatefulSet"),
		historyProblem,
		p.config.Release,
	)
}

// checkPodsReverted returns admin.ErrRefused if the rollback with which history ends has not gone back far enough.
func (p *KubernetesPlatform) checkPodsReverted(ctx context.Context, history []helmRevision) error {
	reverted, err := p.readRevertedTemplates(ctx, history)
	if err != nil {
		return err
	}
	output, err := p.runKubectl(ctx, "",
		"get", "controllerrevisions", "--output=json", "--selector="+releaseSelector+p.config.Release)
	var list struct{ Items []kubernetesObject }
	if err == nil {
		err = json.Unmarshal(output, &list)
	}
	if err != nil {
		return err
	}
	problem := p.findRollbackProblem(list.Items, reverted)
	if len(reverted) == 0 {
		problem = "the release still has the pod templates of its latest upgrade"
	}
	if problem != "" {
		return fmt.Errorf("the rollback is %w: %s. Run `helm rollback %s REVISION` with an earlier revision of "+
			"`helm history`", admin.ErrRefused, problem, p.config.Release)
	}
	return nil
}

// hasLaterGeneration reports whether a pod or a StatefulSet has a later generation than the templates.
func (p *KubernetesPlatform) hasLaterGeneration() bool {
	return slices.ContainsFunc(p.objects, func(object kubernetesObject) bool {
		return object.getGeneration() > p.generation
	})
}

// findRollbackProblem names an outdated pod that has neither a later generation, nor a template of reverted, the result
// of readRevertedTemplates. The times and numbers of revisions give no order, since a StatefulSet that returns to a
// template reuses its ControllerRevision.
func (p *KubernetesPlatform) findRollbackProblem(
	revisions []kubernetesObject,
	reverted map[string][]podSettings,
) string {
	templates := map[string]podSettings{}
	for _, revision := range revisions {
		templates[revision.Metadata.Name] = revision.Data.Spec.Template
	}
	for _, set := range p.listStatefulSets() {
		for _, pod := range p.objects {
			revisionName := pod.Metadata.Labels[revisionLabel]
			if pod.Kind != "Pod" || pod.getRole() != set.getRole() || !hasRole(p.generation, set.getRole()) ||
				revisionName == set.Status.UpdateRevision || pod.getGeneration() > p.generation {
				continue
			}
			isPodTemplate := func(settings podSettings) bool { return reflect.DeepEqual(settings, templates[revisionName]) }
			if pod.getGeneration() < p.generation || !slices.ContainsFunc(reverted[set.getRole()], isPodTemplate) {
				return fmt.Sprintf(
					"the template of StatefulSet %s (generation %d) is not older than pod %s (generation %d)",
					set.Metadata.Name,
					p.generation,
					pod.Metadata.Name,
					pod.getGeneration(),
				)
			}
		}
	}
	return ""
}
