package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"
)

const (
	recallLimit      = 10
	recallQueryCount = 100
	minRecall        = 0.95
)

// listExactNeighbors returns the recallLimit rows of vectors that are nearest to query.
func listExactNeighbors(vectors map[int64][]float32, query []float32) []int64 {
	type neighbor struct {
		key      int64
		distance float32
	}
	var nearest []neighbor
	for key, vector := range vectors {
		candidate := neighbor{key: key}
		for index, value := range vector {
			candidate.distance += (value - query[index]) * (value - query[index])
		}
		index, _ := slices.BinarySearchFunc(nearest, candidate, func(left, right neighbor) int {
			return cmp.Compare(left.distance, right.distance)
		})
		if index < recallLimit {
			nearest = slices.Insert(nearest[:min(len(nearest), recallLimit-1)], index, candidate)
		}
	}
	keys := make([]int64, len(nearest))
	for index := range nearest {
		keys[index] = nearest[index].key
	}
	return keys
}

// checkRecall compares searches, without a filter and with one that half of the rows match, with an exact
// search of the model. It returns the lower recall.
func (c *collection) checkRecall() (lowestRecall float64) {
	c.t.Helper()
	allVectors := make(map[int64][]float32, len(c.versions))
	for key, version := range c.versions {
		allVectors[key] = makeVector(version)
	}
	evenVectors := maps.Clone(allVectors)
	maps.DeleteFunc(evenVectors, func(key int64, _ []float32) bool { return key%2 != 0 })
	lowestRecall = 1
	for filter, vectors := range map[string]map[int64][]float32{"": allVectors, "id % 2 == 0": evenVectors} {
		foundCount := 0
		for index := range recallQueryCount {
			// No row has a negative version.
			query := makeVector(-1 - int64(index))
			keys := c.searchKeys(query, filter, recallLimit)
			require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(keys))), recallLimit, "result %v", keys)
			expected := listExactNeighbors(vectors, query)
			for _, key := range keys {
				require.NotNil(c.t, vectors[key], "key %d is deleted or does not match %q", key, filter)
				if slices.Contains(expected, key) {
					foundCount++
				}
			}
		}
		recall := float64(foundCount) / (recallLimit * recallQueryCount)
		require.GreaterOrEqual(c.t, recall, minRecall, "recall of collection %s with filter %q", c.name, filter)
		lowestRecall = min(lowestRecall, recall)
	}
	return lowestRecall
}
