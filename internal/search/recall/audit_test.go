package recall

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

// makeHits gives each row its key as its distance.
func makeHits(keys ...int) (hits []Hit) {
	for _, key := range keys {
		hits = append(hits, Hit{Key: fmt.Sprint(key), Distance: float32(key)})
	}
	return hits
}

func TestMeasureLosses(t *testing.T) {
	all, withoutOne, withoutTwo := makeHits(1, 2, 3, 4), makeHits(2, 3, 4, 5), makeHits(3, 4, 5, 6)
	for name, test := range map[string]struct {
		servedEffort ivf.Effort
		// results has the result of each search, in order.
		results  [][]Hit
		expected []float32
	}{
		"no match":           {8, [][]Hit{nil}, nil},
		"stops without loss": {5, [][]Hit{all, withoutTwo, withoutOne, all}, []float32{0.5, 0.25, 0, 0}},
		"too few hits":       {8, [][]Hit{all, all[:1], all}, []float32{0.75, 0, 0, 0}},
		"equal distance":     {8, [][]Hit{all, append(makeHits(1, 2, 3), Hit{Key: "other", Distance: 4})}, make([]float32, 4)},
		"rounded distance":   {8, [][]Hit{all, append(makeHits(1, 2, 3), Hit{Key: "4", Distance: 4.0001})}, make([]float32, 4)},
		"concurrent delete": {
			8, [][]Hit{all, withoutTwo, withoutOne, withoutOne, withoutOne, withoutOne}, []float32{0.25, 0, 0, 0},
		},
		"raised effort": {
			9, [][]Hit{all, withoutTwo, withoutTwo, withoutTwo, withoutTwo, withoutOne, all},
			[]float32{0.5, 0.5, 0.5, 0.5, 0.25},
		},
	} {
		searchCount := 0
		var schedule ReferenceSchedule
		schedule.auditCount.Store(1)
		losses, err := schedule.MeasureLosses(test.servedEffort, func(ivf.Effort) ([]Hit, error) {
			searchCount++
			return test.results[searchCount-1], nil
		})
		require.NoError(t, err)
		require.Equal(t, test.expected, losses, name)
		require.Len(t, test.results, searchCount, name)
	}
}

func TestSecondRowOfAGroupDoesNotReplaceItsNearestRow(t *testing.T) {
	values := column.Column{Width: 1, Data: []byte{1, 2, 3}}
	near, far, other := values.GetGroupKey(0), values.GetGroupKey(1), values.GetGroupKey(2)
	reference := []Hit{{"a", 1, near}, {"b", 5, far}}
	require.EqualValues(t, 0.5, computeLoss([]Hit{{"second of near", 2, near}, {"b", 5, far}}, reference))
	require.EqualValues(t, 0.5, computeLoss([]Hit{{"a", 1, near}, {"c", 6, other}}, reference))
	require.Zero(t, computeLoss([]Hit{{"copy of a", 1, near}, {"c", 5, other}}, reference))
}

func TestFullReferenceIsRareUnlessTheUsualOneMissesRows(t *testing.T) {
	for isUsualReferenceLossy, expectedFullCount := range map[bool]int{false: 3, true: 3 * fullAuditInterval} {
		var schedule ReferenceSchedule
		fullCount := 0
		for range 3 * fullAuditInterval {
			isFull := false
			losses, err := schedule.MeasureLosses(ivf.DefaultEffort, func(effort ivf.Effort) ([]Hit, error) {
				isFull = isFull || effort == ivf.ReferenceEffort
				if effort < ivf.ReferenceEffort && isUsualReferenceLossy {
					return makeHits(2, 3), nil
				}
				return makeHits(1, 2), nil
			})
			require.NoError(t, err)
			require.Len(t, losses, int(ivf.DefaultEffort-MinEffort)+1)
			require.Equal(t, isUsualReferenceLossy, losses[0] > 0)
			if isFull {
				fullCount++
			}
		}
		require.Equal(t, expectedFullCount, fullCount)
	}
}

func TestFullReferencesFollowTheShareOfTheHitsThatTheUsualOneMisses(t *testing.T) {
	const hitCount, auditCount = 200, 100 * fullAuditInterval
	var schedule ReferenceSchedule
	fullCount := 0
	for index := range auditCount {
		_, err := schedule.MeasureLosses(ivf.DefaultEffort, func(effort ivf.Effort) (hits []Hit, _ error) {
			for rank := range hitCount {
				hits = append(hits, makeHits(rank)...)
			}
			if effort == ivf.ReferenceEffort {
				fullCount++
			} else if index%5 == 0 {
				hits = hits[1:]
			}
			return hits, nil
		})
		require.NoError(t, err)
	}
	require.Less(t, fullCount, auditCount/8, "the usual reference has a mean loss of 0.001")
}
