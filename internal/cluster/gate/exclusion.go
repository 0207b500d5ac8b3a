package gate

import (
	"math"

	"github.com/segue-db/segue/api/seguepb"
)

// ExclusionReason follows the name of a node that lacks feature.Baseline.
const ExclusionReason = "runs a release before d58eb88, which cannot run beside this one; " +
	"stop every such node, or first restart it on d58eb88"

// NewExclusionDirective returns the only directive for a node that lacks feature.Baseline. Such a binary obeys nothing
// but the gate, so the directive has a gate that refuses it, in a record that no later one replaces. The node keeps
// that record only in memory. a3fa6a5 then exits. fe14de3 logs the blocker, reports that it is not ready, ignores
// other leaders, and ends each of its terms as a coordinator at the start.
func NewExclusionDirective(clusterID string) *seguepb.NodeDirective {
	return &seguepb.NodeDirective{
		Epoch: math.MaxUint64, DrainPermitted: true, DrainBlocker: "this node " + ExclusionReason,
		Cluster: &seguepb.ClusterRecord{
			Header:    &seguepb.RecordHeader{Revision: math.MaxUint64, Epoch: math.MaxUint64},
			ClusterId: clusterID, Gate: &seguepb.Gate{State: Committed, Generation: math.MaxUint32},
		},
	}
}
