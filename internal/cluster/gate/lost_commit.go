package gate

import (
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// lacksCommit reports whether later has committed a generation that cluster has neither reached nor downgraded from.
// Revisions cannot show that, because a release up to 0.6.0 continues from a rolled-back record.
func lacksCommit(cluster, later *seguepb.ClusterRecord) bool {
	gate, laterGate := cluster.GetGate(), later.GetGate()
	// Each downgrade has a proposal number of its own, which its end keeps.
	followsDowngrade := gate.GetProposalNumber() > laterGate.GetProposalNumber() ||
		IsDowngrading(laterGate) && gate.GetProposalNumber() == laterGate.GetProposalNumber()
	return cluster.GetClusterId() == later.GetClusterId() && gate.GetGeneration() < laterGate.GetGeneration() &&
		!followsDowngrade
}

// restoreCommit makes next the successor of stored and of later, whose commit stored lacks.
func restoreCommit(next, stored, later *seguepb.ClusterRecord) {
	proto.Reset(next)
	if stored.GetHeader().GetRevision() > later.GetHeader().GetRevision() {
		proto.Merge(next, stored)
	} else {
		proto.Merge(next, later)
	}
	next.Gate, next.ConvertedGeneration = proto.CloneOf(later.GetGate()), later.GetConvertedGeneration()
	// The running nodes have bound their etcd in stored.
	next.EtcdId, next.EtcdClaim = stored.GetEtcdId(), stored.GetEtcdClaim()
	next.Header.Epoch = max(stored.GetHeader().GetEpoch(), later.GetHeader().GetEpoch())
}
