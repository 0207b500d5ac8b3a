package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/recall"
)

// waitForAudit returns the first audit of r, and ends its further audits.
func waitForAudit(t *testing.T, r *reader) *seguepb.RecallAudit {
	report := &seguepb.NodeReport{DirectiveRevision: 1}
	require.Eventually(t, func() bool {
		r.auditor.fillReport(report, readClock()+time.Hour)
		return len(report.GetRecallAudits()) > 0
	}, testTimeout, time.Millisecond)
	require.Eventually(t, func() bool {
		_, isGranted := r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, readClock())
		return isGranted
	}, testTimeout, time.Millisecond)
	return report.GetRecallAudits()[0]
}

func TestBothReadsOfAGroupedSearchAreAuditedWithTheirGroups(t *testing.T) {
	classIDs := map[uint64]bool{}
	for name, grouping := range map[string]*seguepb.Grouping{
		"plain":     nil,
		"selection": {FieldId: 100, Size: 1},
		"given groups": {
			FieldId: 100, Size: 1, ValueCounts: []uint32{2},
			Values: &seguepb.ColumnData{Width: 8, Data: column.Cast[byte]([]int64{1, 2})},
		},
	} {
		mock := startNodes(t, 1)[0]
		// A grouped search misses its second group at recall.MinEffort.
		mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			for _, sub := range mock.lastRequest.Load().GetSubSearches() {
				keys := []int64{1, 2}
				if sub.GetGrouping() != nil && sub.GetSearch().GetEffort() == uint32(recall.MinEffort) {
					keys[1] = 3
				}
				response.Columns[0].Data = column.Cast[byte](keys)
				response.Distances, response.HitCounts = []float32{1, float32(keys[1])}, []uint32{2}
			}
			return response
		})
		r, collection := newAuditedReader(t, mock)
		request := &milvusapi.CompoundRequest{Searches: []milvusapi.SearchRequest{*makeSearch(0, 2, 7)}}
		expectedLosses := make([]float32, 4)
		if grouping != nil {
			request.Groupings, expectedLosses[0] = []*seguepb.Grouping{grouping}, 0.5
		}
		_, err := r.SearchCompound(t.Context(), collection, request)
		require.NoError(t, err, name)
		audit := waitForAudit(t, r)
		require.Equal(t, expectedLosses, audit.GetLosses(), name)
		classIDs[audit.GetClassId()] = true

		r.auditor.applyCalibration(&seguepb.EffortCalibration{
			Classes: []*seguepb.ClassEffort{{ClassId: audit.GetClassId(), Effort: 9}},
		}, readClock())
		_, err = r.SearchCompound(t.Context(), collection, request)
		require.NoError(t, err, name)
		require.EqualValues(t, 9, mock.lastRequest.Load().GetSubSearches()[0].GetSearch().GetEffort(), name)
	}
	require.Len(t, classIDs, 3)
}

func TestAuditOfABatchHasTheGroupsOfItsQueryVector(t *testing.T) {
	grouping := &seguepb.Grouping{
		FieldId: 100, Size: 3, ValueCounts: []uint32{1, 0, 2},
		Values: &seguepb.ColumnData{Width: 8, Data: column.Cast[byte]([]int64{7, 8, 9})},
	}
	for queryIndex, expected := range [][]int64{{7}, {}, {8, 9}} {
		copied := copyGrouping(grouping, queryIndex)
		require.ElementsMatch(t, expected, column.Cast[int64](copied.GetValues().GetData()))
		require.Equal(t, []uint32{uint32(len(expected))}, copied.GetValueCounts())
	}
}
