package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRetiredFileIsDeletedFromABucketThatHasBecomeFull(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = 10 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		c.compact(1)
		time.Sleep(3 * time.Second)
		require.Contains(t, c.listKeys(""), inputKey)
		c.rejectLeaderPuts("")
		time.Sleep(settleDelay)
		require.NotContains(t, c.listKeys(""), inputKey)
		c.leaderStore.SetInterceptor(nil)
		time.Sleep(settleDelay)
		require.True(t, c.hasNoGarbage(1))
		require.Empty(t, c.listKeys(deletionIntentPrefix))
		c.requireExpectedRows(1)
	})
}

func TestOutputOfAFailedTaskIsDeletedFromAFullBucket(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		orphanKey := c.createTwoSegments() + "-uncommitted"
		time.Sleep(settleDelay)
		require.NoError(t, objstore.Create(t.Context(), c.store, orphanKey, []byte("rows"), nil))
		c.rejectLeaderPuts("")
		time.Sleep(16 * time.Minute)
		require.True(t, c.hasNoGarbage(1))
	})
}

// checkEarlierGarbageIsDeleted fails the PUTs under prefix, with an error that is retried, from a second compaction on.
func checkEarlierGarbageIsDeleted(t *testing.T, prefix string) (violation error) {
	config := newTestConfig()
	config.GracePeriod = 30 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		c.compact(1)
		c.insertAndFlush(1, 200, 100)
		time.Sleep(3 * time.Second)
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && strings.HasPrefix(request.Key, prefix) {
				return errors.New("status 507")
			}
			return apply()
		})
		c.compact(1)
		require.Contains(t, c.listKeys(""), inputKey)
		time.Sleep(settleDelay)
		if slices.Contains(c.listKeys(""), inputKey) {
			violation = errors.New("the input of the first compaction is not deleted")
		}
	})
	return violation
}

func TestFailingIntentDoesNotKeepEarlierGarbage(t *testing.T) {
	require.NoError(t, checkEarlierGarbageIsDeleted(t, deletionIntentPrefix))
}

func TestKnownBugFailingShadowKeepsEarlierGarbage(t *testing.T) {
	knownbug.ExpectFailure(t, "BUG-761", checkEarlierGarbageIsDeleted(t, catalog.ShadowsPrefix+manifestKey))
}
