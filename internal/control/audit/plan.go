package audit

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// confirmationDelay separates the two audits that must agree before a remedy loses data. A store that returns
// wrong responses for a shorter time causes no loss.
const confirmationDelay = 5 * time.Second

// Plan is the damage, with its remedies, that an audit has found before any remedy was applied.
type Plan []*seguepb.Damage

// PermitsRemedy reports whether the remedy of damage loses nothing, or is in the plan for an identical finding.
func (p Plan) PermitsRemedy(damage *seguepb.Damage) bool {
	return !damage.GetLosesData() || slices.ContainsFunc(p, func(planned *seguepb.Damage) bool {
		return isSameFinding(planned, damage) && planned.GetRemedy() == damage.GetRemedy()
	})
}

// RestrictTo returns a copy of p without the losses that approval lacks. A nil approval has every loss.
func (p Plan) RestrictTo(approval *seguepb.RepairApproval) Plan {
	return slices.DeleteFunc(slices.Clone(p), func(damage *seguepb.Damage) bool {
		return approval != nil && !Plan(approval.GetLosses()).PermitsRemedy(damage)
	})
}

func isSameFinding(left, right *seguepb.Damage) bool {
	return left.GetKey() == right.GetKey() && left.GetProblem() == right.GetProblem()
}

// DescribeFailedAudit returns the entry of a result for objects whose state is unknown.
func DescribeFailedAudit(key string, err error) *seguepb.Damage {
	return &seguepb.Damage{
		Key: key, Problem: fmt.Sprintf("the audit has failed: %v", err), Remedy: "none yet: run the repair again",
	}
}

// DescribeFailedRemedy returns the entry of a result for a remedy that has returned err.
func DescribeFailedRemedy(damage *seguepb.Damage, err error) *seguepb.Damage {
	failure := proto.CloneOf(damage)
	failure.Remedy += fmt.Sprintf(". NOT COMPLETED: %v", err)
	return failure
}

// MergeResults appends parts to result.
func MergeResults(result *seguepb.RepairResult, parts []*seguepb.RepairResult) {
	for _, part := range parts {
		proto.Merge(result, part)
	}
}
