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

// Repair audits the bucket and returns the damage with its remedies. If apply is set, it continues with ApplyRepair.
func (c *Client) Repair(ctx context.Context, apply bool) (*seguepb.RepairResult, error) {
	plan, err := callWithRetry(ctx, c, c.service.Repair, &seguepb.RepairRequest{})
	if err != nil || !apply {
		return plan, err
	}
	return c.ApplyRepair(ctx, plan)
}

// ApplyRepair applies the remedies, unless plan has none. The leader audits again, and from 0.9.0 on applies no loss
// that plan lacks. The call is not retried, because a repetition would not report what the first attempt has lost.
// If it fails, ApplyRepair returns plan with the error.
func (c *Client) ApplyRepair(ctx context.Context, plan *seguepb.RepairResult) (*seguepb.RepairResult, error) {
	if len(plan.GetRemaining()) == 0 {
		return plan, nil
	}
	request := &seguepb.RepairRequest{Apply: true}
	if plan.GetAcceptsApproval() {
		request.Approval = &seguepb.RepairApproval{}
		for _, damage := range plan.GetRemaining() {
			if damage.GetLosesData() {
				request.Approval.Losses = append(request.Approval.Losses, damage)
			}
		}
	}
	result, err := c.service.Repair(ctx, request)
	if err != nil {
		return plan, fmt.Errorf("the repair was interrupted, and any remedy of its plan may have been applied: %w", err)
	}
	return result, nil
}
