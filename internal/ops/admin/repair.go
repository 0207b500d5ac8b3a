package admin

import (
	"context"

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

// Repair audits the bucket and returns the damage with its remedies, which it applies if apply is set.
func (c *Client) Repair(ctx context.Context, apply bool) (*seguepb.RepairResult, error) {
	return callWithRetry(ctx, c, c.service.Repair, &seguepb.RepairRequest{Apply: apply})
}
