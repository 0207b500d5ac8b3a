package rollout

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
)

// removeScaledDownNodes ends the leader's wait for the pods that a lower replica count has deleted. They have stopped
// like restarting ones, so they would block the permits of their role until --restart-timeout.
func (r *rollout) removeScaledDownNodes(ctx context.Context, status *seguepb.ClusterStatus) {
	kubernetes, isKubernetes := r.platform.(*KubernetesPlatform)
	if !isKubernetes {
		return
	}
	ids := slices.DeleteFunc(slices.Clone(status.GetStoppedNodeIds()), func(id string) bool {
		return !kubernetes.isScaledDown(id)
	})
	if len(ids) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// After a failure, the next status lists the nodes again.
	if _, err := r.client.RemoveStoppedNodes(ctx, ids); err == nil {
		r.reportProgress("the release no longer has " + strings.Join(ids, " "))
	}
}

// isScaledDown reports whether id names a pod of a StatefulSet of the release, with an ordinal beyond its replicas.
func (p *KubernetesPlatform) isScaledDown(id string) bool {
	return slices.ContainsFunc(p.listStatefulSets(), func(set kubernetesObject) bool {
		suffix, hasPrefix := strings.CutPrefix(id, set.Metadata.Name+"-")
		ordinal, err := strconv.Atoi(suffix)
		return hasPrefix && err == nil && ordinal >= set.Spec.Replicas
	})
}
