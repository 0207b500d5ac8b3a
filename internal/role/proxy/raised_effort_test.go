package proxy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestDifficultQueriesKeepAnEffortThatWasRaisedBeforeTheDivisionIntoRanges(t *testing.T) {
	r, collection := newRankingReader(t, startNodes(t, 1)[0], feature.GetSupported())
	revision := uint64(2)
	prepareSearch := func(proxyFeatures feature.Set) *read {
		revision++
		r.router.applyRouting(&seguepb.Routing{
			Collections: []*milvusapi.Collection{collection}, ProxyFeatures: uint64(proxyFeatures),
		}, revision)
		search := &read{reader: r, readPlan: planSearch(collection, makeSearch(0, 10, difficultQuery))}
		search.admittedRoute = r.router.table.Load().byID[1]
		search.prepareCalls(t.Context())
		return search
	}
	undivided := prepareSearch(feature.GetSupported() &^ feature.DifficultEfforts)
	require.Equal(t, 1, undivided.classCount)

	for name, testCase := range map[string]struct {
		// efforts is indexed by the difficulty range, and has no entry for the last ones.
		efforts         []uint32
		missingFeatures feature.Set
		expectedEfforts []byte
	}{
		"raised":                  {[]uint32{10}, 0, []byte{10, 10}},
		"raised, and own efforts": {[]uint32{10, 6, 11}, 0, []byte{10, 11}},
		"lowered":                 {[]uint32{5}, 0, []byte{8, 8}},
		"default":                 {[]uint32{8, 6}, 0, []byte{6, 8}},
		"beside a proxy of 0.8.0": {[]uint32{10}, feature.SharedRaisedEffort, []byte{8, 8}},
	} {
		calibration := &seguepb.EffortCalibration{}
		for rangeIndex, effort := range testCase.efforts {
			calibration.Classes = append(calibration.Classes,
				&seguepb.ClassEffort{ClassId: computeRangeClassID(undivided.classes[0].id, rangeIndex), Effort: effort})
		}
		r.auditor.applyCalibration(calibration, readClock())
		search := prepareSearch(feature.GetSupported() &^ testCase.missingFeatures).search
		assert.Equal(t, testCase.expectedEfforts, search.GetDifficultEfforts(), name)
	}
}
