package admin

import (
	"context"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
)

// DamageReport is the JSON form of a damaged object.
type DamageReport struct {
	Key            string `json:"key"`
	CollectionName string `json:"collection,omitempty"`
	Problem        string `json:"problem"`
	Remedy         string `json:"remedy"`
	Blocking       bool   `json:"blocking"`
	LosesData      bool   `json:"loses_data"`
}

// NewDamageReports converts damages. The result is never nil.
func NewDamageReports(damages []*seguepb.Damage) []DamageReport {
	reports := []DamageReport{}
	for _, damage := range damages {
		reports = append(reports, DamageReport{
			Key: damage.GetKey(), CollectionName: damage.GetCollectionName(), Problem: damage.GetProblem(),
			Remedy: damage.GetRemedy(), Blocking: damage.GetBlocking(), LosesData: damage.GetLosesData(),
		})
	}
	return reports
}

// Repair audits the bucket and returns the damage with its remedies, which it applies if apply is set. The applying
// call is not retried, because a repetition would not report what the first attempt has lost. If it fails, Repair
// returns the plan with the error.
func (c *Client) Repair(ctx context.Context, apply bool) (*seguepb.RepairResult, error) {
	plan, err := callWithRetry(ctx, c, c.service.Repair, &seguepb.RepairRequest{})
	if err != nil || !apply || len(plan.GetRemaining()) == 0 {
		return plan, err
	}
	result, err := c.service.Repair(ctx, &seguepb.RepairRequest{Apply: true})
	if err != nil {
		return plan, fmt.Errorf("the repair was interrupted, and any remedy of its plan may have been applied: %w", err)
	}
	return result, nil
}
