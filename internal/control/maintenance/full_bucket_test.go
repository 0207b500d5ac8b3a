package maintenance

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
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

// failLeaderPuts fails the PUTs under prefix with an error that is retried.
func (c *testCluster) failLeaderPuts(prefix string) {
	c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && strings.HasPrefix(request.Key, prefix) {
			return errors.New("status 507")
		}
		return apply()
	})
}

// checkEarlierGarbageIsDeleted fails the PUTs under prefix from a second compaction on.
func checkEarlierGarbageIsDeleted(t *testing.T, prefix string) (violation error) {
	config := newTestConfig()
	config.GracePeriod = 30 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		c.compact(1)
		c.insertAndFlush(1, 200, 100)
		time.Sleep(3 * time.Second)
		c.failLeaderPuts(prefix)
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

func TestFailingShadowDoesNotKeepEarlierGarbage(t *testing.T) {
	require.NoError(t, checkEarlierGarbageIsDeleted(t, catalog.ShadowsPrefix+manifestKey))
}

func TestPendingSwapKeepsEarlierGarbageOnlyWhileAReaderPinsIt(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = 10 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		c.change(func() { c.heldPins[shardKey{1, 1}] = 1 })
		c.compact(1)
		time.Sleep(3 * time.Second)
		c.failLeaderPuts("")
		c.write(1, makeKeys(200, 100), false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.manager.FlushCollection(ctx, &seguepb.CollectionRequest{CollectionId: 1})
		require.Error(t, err)
		require.Contains(t, c.listKeys(""), inputKey)

		c.change(func() { clear(c.heldPins) })
		time.Sleep(config.GracePeriod / 2)
		require.Contains(t, c.listKeys(""), inputKey)
		time.Sleep(config.GracePeriod)
		require.NotContains(t, c.listKeys(""), inputKey)

		c.leaderStore.SetInterceptor(nil)
		time.Sleep(settleDelay)
		require.True(t, c.hasNoGarbage(1))
		c.requireExpectedRows(1)
	})
}

func TestFailingReleaseOfDeletedFilesDoesNotKeepLaterGarbage(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = time.Minute
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.createTwoSegments()
		c.compact(1)
		time.Sleep(4 * time.Second)
		laterKey := c.getFirstSegmentKey()
		c.write(1, makeKeys(0, 100), true)
		c.insertAndFlush(1, 200, 100)
		c.compact(1)
		time.Sleep(2 * time.Second)
		c.failLeaderPuts("")
		require.Contains(t, c.listKeys(""), laterKey)
		time.Sleep(config.GracePeriod + 5*time.Second)
		require.NotContains(t, c.listKeys(""), laterKey)
		c.requireExpectedRows(1)
	})
}

// checkRetiredFileIsDeleted fails the PUTs under prefix from the compaction on that retires the file.
func checkRetiredFileIsDeleted(t *testing.T, prefix string) (violation error) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		c.failLeaderPuts(prefix)
		c.compact(1)
		time.Sleep(settleDelay)
		if slices.Contains(c.listKeys(""), inputKey) {
			violation = errors.New("the input of the compaction is not deleted")
		}
		c.leaderStore.SetInterceptor(nil)
		time.Sleep(settleDelay)
		require.True(t, c.hasNoGarbage(1))
		c.requireExpectedRows(1)
	})
	return violation
}

func TestFileThatIsRetiredAsTheBucketBecomesFullIsDeleted(t *testing.T) {
	require.NoError(t, checkRetiredFileIsDeleted(t, deletionIntentPrefix))
}

func TestKnownBugFullBucketKeepsTheInputsOfACommitWithoutAShadow(t *testing.T) {
	knownbug.ExpectFailure(t, "BUG-761", checkRetiredFileIsDeleted(t, catalog.ShadowsPrefix+manifestKey))
}

func TestKnownBugRefusedCommitKeepsUnrelatedOrphans(t *testing.T) {
	var violation error
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		orphanKey := c.createTwoSegments() + "-uncommitted"
		time.Sleep(settleDelay)
		lateCommits := make(chan func() error, 1)
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method != "PUT" {
				return apply()
			}
			if request.Key == manifestKey && len(lateCommits) == 0 {
				lateCommits <- apply
			}
			return errors.New("status 507")
		})
		require.NoError(t, objstore.Create(t.Context(), c.store, orphanKey, []byte("rows"), nil))
		c.write(1, makeKeys(200, 100), false)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := c.manager.FlushCollection(ctx, &seguepb.CollectionRequest{CollectionId: 1})
		require.Error(t, err)
		if slices.Contains(c.listKeys(""), orphanKey) {
			violation = errors.New("an orphan that the refused commit does not reference is not deleted")
		}

		// A gateway can answer with the refusal of its second attempt while its first is in transit.
		require.NoError(t, (<-lateCommits)())
		c.leaderStore.SetInterceptor(nil)
		time.Sleep(16 * time.Minute)
		require.Empty(t, c.listDamagedKeys())
		require.True(t, c.hasNoGarbage(1))
		c.requireExpectedRows(1)
	})
	knownbug.ExpectFailure(t, "BUG-761", violation)
}

func TestFileOfAnAppliedCommitIsKeptWhileItsSwapIsUnresolved(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		inputKey := c.createTwoSegments()
		time.Sleep(settleDelay)
		var requestCount atomic.Int32
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Key != manifestKey {
				return apply()
			}
			switch requestCount.Add(1) {
			case 1: // The commit is applied, with an unknown outcome.
				return errors.Join(apply(), objstore.ErrRejected)
			case 2, 3, 4: // The resolving swap conflicts with the commit, and reloads the manifest.
				return apply()
			case 5: // Its next PUT conflicts with a concurrent request.
				return objstore.ErrPreconditionFailed
			case 6: // objstore.Write reads the object back.
				return apply()
			default: // The second reload is retried while the swap holds the write slot.
				return errors.New("status 503")
			}
		})
		outputKey, commitResult := inputKey+"-copy", make(chan error, 1)
		require.NoError(t, objstore.Create(t.Context(), c.store, outputKey, c.readObject(inputKey), nil))
		commitOutput := func() error {
			_, err := c.mirror.UpdateManifest(t.Context(), 1, 1, func(manifest *seguepb.Manifest) error {
				manifest.GetContents().GetSegments()[0].GetFiles()[0].Key = outputKey
				return nil
			})
			return err
		}
		require.ErrorIs(t, commitOutput(), catalog.ErrOutcomeUnknown)
		go func() { commitResult <- commitOutput() }()
		time.Sleep(16 * time.Minute)
		require.Empty(t, commitResult)
		require.Contains(t, string(c.readObject(manifestKey)), outputKey)
		require.Contains(t, c.listKeys(""), outputKey)

		c.leaderStore.SetInterceptor(nil)
		require.NoError(t, <-commitResult)
		c.requireExpectedRows(1)
	})
}
