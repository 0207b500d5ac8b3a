package recall

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// sampledRequest is an element of a client's cycle. costFactor multiplies the times of its vectors and of their audits.
type sampledRequest struct {
	queryCount int
	costFactor time.Duration
}

func TestEachQueryVectorIsAuditedWithTheSameProbability(t *testing.T) {
	const vectorTime, auditTime, auditCount = time.Millisecond, 8 * time.Millisecond, 4000
	singles := slices.Repeat([]sampledRequest{{1, 1}}, 20)
	for name, test := range map[string]struct {
		cycle []sampledRequest
		// interval is the time between two requests.
		interval  time.Duration
		isSettled bool
	}{
		"batches, during a proof": {append([]sampledRequest{{100, 3}}, singles...), time.Millisecond, false},
		"batches, settled":        {append([]sampledRequest{{100, 3}}, singles...), time.Millisecond, true},
		"batches of many windows": {append([]sampledRequest{{2000, 1}}, slices.Repeat(singles, 100)...), time.Millisecond, true},
		"two alternating kinds":   {[]sampledRequest{{1, 1}, {1, 1}}, time.Millisecond, true},
		"not busy":                {[]sampledRequest{{9, 1}, {1, 1}, {1, 1}}, time.Second, false},
	} {
		var budget Budget
		var account Account
		class := &seguepb.ClassEffort{IsSettled: test.isSettled}
		// These count the vectors of the cycle's first request, and all vectors.
		var firstCount, totalCount, auditedFirstCount, auditedCount int
		var searchTime, usedTime time.Duration
		for index := 0; auditedCount < auditCount || index%len(test.cycle) != 0; index++ {
			request, now := test.cycle[index%len(test.cycle)], time.Duration(index)*test.interval
			if now%TickInterval == 0 {
				account.Tick()
			}
			requestTime := time.Duration(request.queryCount) * request.costFactor * vectorTime
			account.AddSearch(request.queryCount, requestTime, class)
			grant, isGranted := budget.TryAcquire(&account, class, request.queryCount, now)
			if isGranted {
				require.Less(t, slices.Max(grant.QueryIndexes), request.queryCount, name)
				grantTime := time.Duration(len(grant.QueryIndexes)) * request.costFactor * auditTime
				budget.Release(grant, grantTime, now)
				usedTime += grantTime
			}
			searchTime += requestTime
			totalCount, auditedCount = totalCount+request.queryCount, auditedCount+len(grant.QueryIndexes)
			if index%len(test.cycle) == 0 {
				firstCount, auditedFirstCount = firstCount+request.queryCount, auditedFirstCount+len(grant.QueryIndexes)
			}
		}
		require.InDelta(t, float64(firstCount)/float64(totalCount), float64(auditedFirstCount)/float64(auditedCount),
			0.03, name)
		if account.IsBusy() {
			require.InEpsilon(t, float64(searchTime)/float64(account.getDivisor(class)), float64(usedTime), 0.05, name)
		}
	}
}

func TestMeterWeightsTheAuditsOfBusyAndOtherPeriodsSeparately(t *testing.T) {
	var meter Meter
	for range 100 {
		meter.AddAudit(&seguepb.RecallAudit{Effort: 5, Losses: []float32{0.1}, SearchCount: 81, IsBusy: true}, 0)
		for range 9 {
			meter.AddAudit(&seguepb.RecallAudit{Effort: 5, Losses: []float32{0}, SearchCount: 1}, 0)
		}
	}
	measured, _ := meter.FindMeasurement(0)
	require.InDelta(t, 0.91, measured.Recall, 0.001)
}
