package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestCachedTermStatisticsExpireWithTheirTotals(t *testing.T) {
	var cache statisticsCache
	key, queries := fieldKey{1, 101}, []*seguepb.SparseQuery{{Terms: [][]byte{[]byte("red"), []byte("boot")}}}
	readCache := func(key fieldKey, now time.Duration) *fieldStatistics {
		target := &fieldStatistics{startTime: now, documentFrequencies: map[string]uint64{}}
		if !cache.copyStatistics(target, key, queries) {
			return nil
		}
		return target
	}
	cache.storeStatistics(&fieldStatistics{time.Second, 10, 50, map[string]uint64{"red": 3, "tent": 1}}, key)
	require.Nil(t, readCache(fieldKey{2, 101}, time.Second))
	extended := readCache(key, time.Second+termStatisticsTimeout)
	require.Equal(t, &fieldStatistics{time.Second, 10, 50, map[string]uint64{"red": 3}}, extended)

	extended.documentFrequencies["boot"] = 2
	cache.storeStatistics(extended, key)
	require.Equal(t, extended, readCache(key, time.Second+1))
	require.Nil(t, readCache(key, time.Second+termStatisticsTimeout+1), "an added term must not renew the others")

	newer := &fieldStatistics{5 * time.Second, 20, 90, map[string]uint64{"boot": 7}}
	cache.storeStatistics(newer, key)
	cache.storeStatistics(extended, key)
	require.Equal(t, newer, readCache(key, 5*time.Second), "a slow read must not restore older statistics")
}
