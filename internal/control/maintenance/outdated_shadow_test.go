package maintenance

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (c *testCluster) rejectLeaderPuts(prefix string) {
	c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && strings.HasPrefix(request.Key, prefix) {
			return objstore.ErrRejected
		}
		return apply()
	})
}

// createTwoSegments returns the key of the first segment of collection 1.
func (c *testCluster) createTwoSegments() string {
	c.createCollection("c", 1, noMetric)
	c.insertAndFlush(1, 0, 100)
	c.insertAndFlush(1, 100, 100)
	return c.getFirstSegmentKey()
}

func TestFileThatAShadowNeedsIsNotDeleted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		c.rejectLeaderPuts(catalog.ShadowsPrefix + manifestKey)
		c.compact(1)
		time.Sleep(settleDelay)
		require.Contains(t, c.listKeys(""), inputKey)
		c.leaderStore.SetInterceptor(nil)
		time.Sleep(settleDelay)
		require.True(t, c.hasNoGarbage(1))
	})
}
