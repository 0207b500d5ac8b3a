package maintenance

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

const deletionIntentPrefix = "trim/deletions/"

// compactUntilDelete returns when the leader has sent a DELETE of inputKey, which stays in transit.
func (c *testCluster) compactUntilDelete(inputKey string, refusesIntents bool) {
	var isSent atomic.Bool
	c.leaderStore.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
		if refusesIntents && request.Method == "PUT" && strings.HasPrefix(request.Key, deletionIntentPrefix) {
			return objstore.ErrRejected
		}
		if request.Method != "DELETE" {
			return apply()
		}
		isSent.CompareAndSwap(false, request.Key == inputKey)
		<-ctx.Done()
		return ctx.Err()
	})
	c.compact(1)
	require.Eventually(c.t, isSent.Load, time.Minute, 100*time.Millisecond)
}

func TestLateDeleteAfterARollbackOfAManifestAndItsShadowLeavesACopy(t *testing.T) {
	checkRemedyOfALateDelete(t, false, func(_ *testCluster, putBack func()) { putBack() })
}

func TestLateDeleteFromAFullBucketLeavesACopyAfterARollback(t *testing.T) {
	checkRemedyOfALateDelete(t, true, func(_ *testCluster, putBack func()) { putBack() })
}

func TestNextLeaderAcceptsTheLaterManifestAfterALateDelete(t *testing.T) {
	checkRemedyOfALateDelete(t, false, (*testCluster).failOver)
}

func checkRemedyOfALateDelete(t *testing.T, refusesIntents bool, applyRemedy func(c *testCluster, putBack func())) {
	config := newTestConfig()
	config.GracePeriod = 10 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		inputKey, oldManifest := c.createTwoSegments(), c.readObject(manifestKey)
		c.compactUntilDelete(inputKey, refusesIntents)
		outputKey, laterManifest := c.getFirstSegmentKey(), c.readObject(manifestKey)
		require.NotEqual(t, inputKey, outputKey)
		// Another compaction would make a third copy.
		c.change(func() { c.nodes["data-1"].pausedAt, c.nodes["data-2"].pausedAt = time.Now(), time.Now() })
		c.failOverWithoutShadows(manifestKey, oldManifest)
		time.Sleep(settleDelay)
		require.Empty(t, c.listDamagedKeys())
		require.Equal(t, inputKey, c.getFirstSegmentKey())
		c.replaceObject(inputKey, nil)
		time.Sleep(settleDelay)
		require.Contains(t, c.listKeys(""), outputKey)
		require.Equal(t, []string{inputKey}, c.listDamagedKeys())
		applyRemedy(c, func() { c.replaceObject(manifestKey, laterManifest) })
		time.Sleep(settleDelay)
		require.Empty(t, c.listDamagedKeys())
		c.requireExpectedRows(1)
	})
}

func checkInterruptedDeletion(t *testing.T, failOver func(c *testCluster, oldManifest []byte)) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		inputKey, oldManifest := c.createTwoSegments(), c.readObject(manifestKey)
		c.compactUntilDelete(inputKey, false)
		require.NotEmpty(t, c.listKeys(deletionIntentPrefix))
		failOver(c, oldManifest)
		time.Sleep(16 * time.Minute)
		require.True(t, c.hasNoGarbage(1))
		require.Empty(t, c.listKeys(deletionIntentPrefix))
		c.requireExpectedRows(1)
	})
}

func TestNextLeaderFinishesAnInterruptedDeletion(t *testing.T) {
	checkInterruptedDeletion(t, func(c *testCluster, _ []byte) { c.failOver(func() {}) })
}

func TestOrphansOfARollbackAreDeletedAfterTheNextCompaction(t *testing.T) {
	checkInterruptedDeletion(t, func(c *testCluster, oldManifest []byte) {
		c.failOverWithoutShadows(manifestKey, oldManifest)
		time.Sleep(settleDelay)
		c.compact(1)
	})
}

func TestLeaderDoesNotReadItsOwnDeletionIntents(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = time.Hour
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.createTwoSegments()
		var readCount atomic.Int32
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "GET" && strings.HasPrefix(request.Key, deletionIntentPrefix) {
				readCount.Add(1)
			}
			return apply()
		})
		c.compact(1)
		time.Sleep(16 * time.Minute)
		require.Zero(t, readCount.Load())
		require.NotEmpty(t, c.listKeys(deletionIntentPrefix))
	})
}

func TestLaterManifestWithoutItsFilesDoesNotReplaceTheCopy(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = 10 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		time.Sleep(15 * time.Second)
		oldManifest := c.readObject(manifestKey)
		c.compactUntilDelete(inputKey, false)
		outputKey, laterManifest := c.getFirstSegmentKey(), c.readObject(manifestKey)
		c.change(func() { c.nodes["data-1"].pausedAt, c.nodes["data-2"].pausedAt = time.Now(), time.Now() })
		c.failOverWithoutShadows(manifestKey, oldManifest)
		time.Sleep(settleDelay)
		c.replaceObject(inputKey, nil)
		c.replaceObject(outputKey, nil)
		time.Sleep(settleDelay)
		c.replaceObject(manifestKey, laterManifest)
		time.Sleep(settleDelay)
		require.Equal(t, []string{inputKey, manifestKey}, c.listDamagedKeys(), "the copy still has its second segment")
	})
}
