package query

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestEnoughCollectionsAreFlushedConcurrently(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var flushCounts [100]atomic.Int32
		limiter := &unflushedLimiter{flushCollection: func(collectionID uint64) {
			flushCounts[collectionID].Add(1)
			time.Sleep(time.Second)
		}}
		bytesByCollection := map[uint64]int64{}
		for collectionID := range flushCounts {
			bytesByCollection[uint64(collectionID)] = 10_000 + int64(collectionID)
		}
		for round := 1; round <= 2; round++ {
			// The second call finds the flushes of the first one running.
			limiter.flushLargestCollections(bytesByCollection, 400_000)
			limiter.flushLargestCollections(bytesByCollection, 400_000)
			synctest.Wait()
			for collectionID := range flushCounts {
				expected := 0
				if collectionID >= 60 {
					expected = round
				}
				assert.EqualValues(t, expected, flushCounts[collectionID].Load(), "collection %d", collectionID)
			}
			time.Sleep(time.Minute)
		}
	})
}
