package gate

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// A downgrade is stored as a proposal of downgradeOffset + its target, while the gate's generation stays. So the
// target's binaries are refused, and a release without downgrades cancels it, as it would any unknown proposal.
//
//	committed ──BeginDowngrade──► downgrading ──FinishDowngrade──► open, at the target
//	    ▲─────── CancelDowngrade ─────┘
const downgradeOffset = 1 << 16

// DowngradingState is the result of FormatState during a downgrade.
const DowngradingState = "downgrading"

// DowngradeTarget is the only generation that a downgrade leads to, from the next one. Later generations store
// features that no conversion removes.
const DowngradeTarget format.Generation = 1

// MaxDefaultTarget is the highest generation that a finalization selects by itself. No downgrade leads back from a later
// one, so the operator must name it.
const MaxDefaultTarget = DowngradeTarget + 1

// IsDowngrading reports whether the cluster writes an older generation than it may have stored.
func IsDowngrading(gate *seguepb.Gate) bool {
	return gate.GetState() == Proposed && gate.GetTargetGeneration() > downgradeOffset
}

// GetDowngradeNumber identifies an uninterrupted downgrade. It is 0 without one.
func GetDowngradeNumber(gate *seguepb.Gate) uint64 {
	if IsDowngrading(gate) {
		return gate.GetProposalNumber()
	}
	return 0
}

// GetCleanGeneration returns converted_generation, or 0 during a downgrade, which may have files of either kind.
func GetCleanGeneration(cluster *seguepb.ClusterRecord) format.Generation {
	if IsDowngrading(cluster.GetGate()) {
		return 0
	}
	return cluster.GetConvertedGeneration()
}

// BeginDowngrade makes DowngradeTarget the write generation.
func BeginDowngrade(cluster *seguepb.ClusterRecord) bool {
	gate := cluster.GetGate()
	if IsPending(gate) || GetWriteGeneration(gate) != DowngradeTarget+1 {
		return false
	}
	gate.State, gate.TargetGeneration = Proposed, downgradeOffset+DowngradeTarget
	gate.ProposalNumber++
	cluster.ConvertedGeneration = DowngradeTarget
	return true
}

// CancelDowngrade returns to the newer generation, to which the cluster then converts again.
func CancelDowngrade(gate *seguepb.Gate) bool {
	if !IsDowngrading(gate) {
		return false
	}
	gate.State, gate.TargetGeneration = Committed, 0
	return true
}

// FinishDowngrade admits the target's binaries. No newer file or record may remain, or still be written.
func FinishDowngrade(gate *seguepb.Gate) bool {
	if !IsDowngrading(gate) {
		return false
	}
	gate.State, gate.Generation, gate.TargetGeneration = Open, GetWriteGeneration(gate), 0
	return true
}
