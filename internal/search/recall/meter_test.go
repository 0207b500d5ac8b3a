package recall

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/api/seguepb"
)

func TestMeterShowsTheDifficultyRangeWithTheLowestRecall(t *testing.T) {
	var meter Meter
	for index := range 100 {
		if measured, _ := meter.FindMeasurement(0); index < minRangeAudits {
			assert.Zero(t, measured.LowestRecallShare, "after %d audits", index)
		}
		meter.AddAudit(&seguepb.RecallAudit{Effort: 5, Losses: []float32{0.01}, SearchCount: 95}, 0)
		meter.AddAudit(&seguepb.RecallAudit{
			ClassId: 1, DifficultyRange: 2, Effort: 5, Losses: []float32{0.3}, SearchCount: 5,
		}, 0)
	}
	measured, _ := meter.FindMeasurement(0)
	assert.InDelta(t, 0.9755, measured.Recall, 0.001)
	assert.InDelta(t, 0.7, measured.LowestRecall, 0.001)
	assert.InDelta(t, 0.05, measured.LowestRecallShare, 0.001)
}
