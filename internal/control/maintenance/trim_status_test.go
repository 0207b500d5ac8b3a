package maintenance

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRepeatedFailureOfATrimIsABlocker(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		hasBlocker := func() bool {
			c.manager.cluster.Mutex.Lock()
			defer c.manager.cluster.Mutex.Unlock()
			return strings.Contains(strings.Join(c.manager.appendBlockersLocked(nil), "\n"), "the trimming of the logs")
		}
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && request.Key == catalog.FormatTrimKey(0) {
				return objstore.ErrRejected
			}
			return apply()
		})
		c.insertAndFlush(1, 5000, 10)
		c.waitUntil(5*time.Minute, "the blocker", hasBlocker)
		c.leaderStore.SetInterceptor(nil)
		c.waitUntil(5*time.Minute, "the end of the blocker", func() bool { return !hasBlocker() })
	})
}
