package wal

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestQueuedRecordsCountTowardTheOwnersMemoryLimit(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const limitBytes, valueBytes = 100_000, 20_000
		owner := c.addOwner("a", Limits{})
		owner.readMemoryLimit = func() int64 { return limitBytes }
		c.assignLog(owner, owner)
		time.Sleep(2 * housekeepingInterval)
		unblock := owner.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		var results []<-chan error
		for range 30 {
			results = append(results, c.startAppend(strings.Repeat("x", valueBytes)))
		}
		time.Sleep(time.Second)
		unblock()
		loggedCount := 0
		for _, result := range results {
			if err := <-result; err == nil {
				loggedCount++
			} else {
				require.ErrorIs(c, err, ErrBackpressure)
			}
		}
		require.Len(c, c.readValues(), loggedCount)
		require.GreaterOrEqual(c, loggedCount*valueBytes, limitBytes)
		require.LessOrEqual(c, (loggedCount-1)*valueBytes, limitBytes*hardLimitPercent/100)
	})
}
