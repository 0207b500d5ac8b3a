package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestPinnedRevisionKeepsItsFilesThroughConversion(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		pinned := c.mirror.GetManifest(collectionID, 1)
		c.change(func() { c.heldPins[shardKey{collectionID, 1}] = pinned.GetHeader().GetRevision() })
		c.armGate()
		time.Sleep(time.Minute)
		_, _, err := c.readContents(t.Context(), pinned.GetContents())
		require.NoError(t, err)
		require.False(t, c.isConverted())

		c.change(func() { clear(c.heldPins); c.incompletePins = true })
		time.Sleep(time.Minute)
		_, _, err = c.readContents(t.Context(), pinned.GetContents())
		require.NoError(t, err, "a reader that has not reported may have a pin")

		c.change(func() { c.incompletePins = false })
		c.waitUntil(5*time.Second, "conversion", c.isConverted)
		require.True(t, c.hasNoGarbage(collectionID))
	})
}

func TestManifestIsReadBeforeThePins(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 100)
		time.Sleep(time.Minute)
		key := c.getContents(collectionID, 1).GetSegments()[0].GetFiles()[0].GetKey()
		// Just after the pins are read, a reader may pin the current revision and a commit may replace it.
		pinAndRetire := func() {
			_, err := c.mirror.UpdateManifest(t.Context(), collectionID, 1, func(manifest *seguepb.Manifest) error {
				revision := manifest.GetHeader().GetRevision()
				c.change(func() { c.heldPins[shardKey{collectionID, 1}] = revision })
				manifest.Contents.Segments, manifest.RetiredFiles = nil, []*seguepb.RetiredFile{
					{Key: key, Revision: revision + 1},
				}
				return nil
			})
			require.NoError(t, err)
		}
		c.change(func() { c.afterPinRead = pinAndRetire })
		c.manager.cluster.RequestListing(collectionID)
		time.Sleep(time.Minute)
		require.Empty(t, c.getContents(collectionID, 1).GetSegments())
		require.Contains(t, c.listKeys(""), key)
	})
}

func TestOrphansAreDeletedExceptOutputsOfRunningTasksAndLaterEpochs(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		orphan, later := catalog.FormatDataKey(
			collectionID,
			"1-lost",
			"a",
		), catalog.FormatDataKey(
			collectionID,
			"2-later",
			"a",
		)
		release := c.holdTasks(isFlush)
		c.write(collectionID, makeKeys(0, 100), false)
		for _, key := range []string{orphan, later} {
			_, err := c.store.Put(t.Context(), key, nil, objstore.PutOptions{})
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		c.manager.cluster.RequestListing(collectionID)
		time.Sleep(10 * time.Second)
		release()
		time.Sleep(10 * time.Second)
		c.requireExpectedRows(collectionID)
		require.Equal(t, 1, c.countTasks(isFlush))
		require.Contains(t, c.listKeys(""), later)
		require.NotContains(t, c.listKeys(""), orphan)
	})
}

func TestOutputsOfAnAmbiguousSwapAreKeptUntilALaterSwapSucceeds(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		time.Sleep(time.Second)
		var once sync.Once
		delayed := make(chan func() error, 1)
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method != "PUT" || !strings.Contains(request.Key, "manifests") {
				return apply()
			}
			once.Do(func() { delayed <- apply })
			return errors.New("timeout")
		})
		// A listing finds the outputs while the task runs, so the next pass needs none to delete them.
		release := c.holdTasks(isFlush)
		c.write(collectionID, makeKeys(0, 100), false)
		time.Sleep(time.Second)
		c.manager.cluster.RequestListing(collectionID)
		time.Sleep(2 * time.Second)
		release()
		time.Sleep(3 * state.RecordTimeout)
		require.NoError(t, (<-delayed)(), "the first request arrives late")
		c.leaderStore.SetInterceptor(nil)
		c.waitUntil(time.Minute, "garbage collection", func() bool { return c.hasNoGarbage(collectionID) })
		require.NotEmpty(t, c.getContents(collectionID, 1).GetSegments())
		c.requireExpectedRows(collectionID)
	})
}

func TestDroppedAndIncompleteCollectionsAreDeleted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("dropped", 2, seguepb.Metric_METRIC_L2), 0, 500)
		incompleteID := c.createCollection("incomplete", 2, noMetric)
		keptID := c.createCollection("kept", 1, noMetric)
		time.Sleep(5 * time.Second)
		c.dropCollection("dropped")
		c.stopLeader()
		c.replaceObject(catalog.FormatManifestKey(incompleteID, 2), nil)
		_, err := c.mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
			delete(directory.Collections, "incomplete")
			return nil
		})
		require.NoError(t, err)
		c.startLeader()
		c.waitUntil(20*time.Second, "deletion", func() bool {
			return slices.Equal(c.listKeys(catalog.CollectionsPrefix), c.listReferencedKeys(keptID)) &&
				len(c.mirror.GetDirectory().GetDroppedCollectionIds()) == 0
		})
	})
}

func (c *testCluster) createSnapshot(name, collectionName string) (expected map[uint64]uint64) {
	list, err := c.manager.CreateSnapshot(
		c.t.Context(),
		&seguepb.SnapshotRequest{Name: name, CollectionName: collectionName},
	)
	require.NoError(c.t, err)
	require.Positive(c.t, list.GetSnapshots()[0].GetSizeBytes())
	return maps.Clone(c.expected[c.mirror.GetDirectory().GetCollections()[collectionName]])
}

func (c *testCluster) restoreSnapshot(name, collectionName string, expected map[uint64]uint64) uint64 {
	_, err := c.manager.RestoreSnapshot(
		c.t.Context(),
		&seguepb.SnapshotRequest{Name: name, CollectionName: collectionName},
	)
	require.NoError(c.t, err)
	collectionID := c.mirror.GetDirectory().GetCollections()[collectionName]
	c.change(func() { c.expected[collectionID] = expected })
	return collectionID
}

func TestSnapshotSurvivesConversionSplitsAndDropAndRestoreCopiesItsFiles(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 1000
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		sourceID := c.createCollection("source", 1, seguepb.Metric_METRIC_L2)
		c.insertAndFlush(sourceID, 0, 300)
		time.Sleep(5 * time.Second)
		c.write(sourceID, makeKeys(0, 10), true)
		c.write(sourceID, makeKeys(300, 10), false)
		expected := c.createSnapshot("backup", "source")
		c.insertAndFlush(sourceID, 200, 1500)
		c.armGate()
		c.waitUntil(30*time.Second, "conversion", c.isConverted)
		require.Len(t, c.mirror.GetCollection(sourceID).GetShards(), 2)
		c.stopLeader()
		c.startLeader()
		time.Sleep(10 * time.Second)
		c.dropCollection("source")
		time.Sleep(20 * time.Second)

		restoredID := c.restoreSnapshot("backup", "restored", expected)
		require.False(t, c.isConverted(), "the copies have the old format")
		_, err := c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup"})
		require.NoError(t, err)
		c.waitUntil(
			20*time.Second,
			"deletion",
			func() bool { return len(c.listKeys(catalog.FormatCollectionPrefix(sourceID))) == 0 },
		)
		c.write(restoredID, makeKeys(50, 100), true)
		c.insertAndFlush(restoredID, 100, 100)
		c.waitUntil(10*time.Second, "conversion", c.isConverted)
		c.requireExpectedRows(restoredID)
	})
}

func TestSnapshotTakesItsFilesFromTheRevisionThatItsSwapReplaces(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.insertAndFlush(collectionID, 200, 300)
		// The snapshot's swap waits behind the slow commit of a compaction that retires every file.
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && strings.Contains(request.Key, "manifests") {
				time.Sleep(2 * time.Second)
			}
			return apply()
		})
		c.compact(collectionID)
		time.Sleep(500 * time.Millisecond)
		expected := c.createSnapshot("backup", "c")
		time.Sleep(time.Minute)
		c.requireExpectedRows(c.restoreSnapshot("backup", "restored", expected))
	})
}

func TestInterruptedSnapshotAndRestoreLeaveNothing(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 2, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.waitUntil(5*time.Second, "garbage collection", func() bool { return c.hasNoGarbage(collectionID) })
		c.createSnapshot("complete", "c")
		c.holdTasks(func(task *seguepb.Task) bool { return task.GetCopy() != nil })
		var group sync.WaitGroup
		var createError, restoreError error
		group.Go(func() {
			_, restoreError = c.manager.RestoreSnapshot(
				t.Context(),
				&seguepb.SnapshotRequest{Name: "complete", CollectionName: "restored"},
			)
		})
		time.Sleep(time.Second)
		_, err := c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "complete"})
		require.Equal(t, codes.FailedPrecondition, status.Code(err), "a restore holds the reference")
		c.leaderStore.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
			if ctx.Err() != nil || request.Method == "PUT" && strings.HasSuffix(request.Key, "manifests/2") {
				return errors.New("timeout")
			}
			return apply()
		})
		group.Go(func() {
			_, createError = c.manager.CreateSnapshot(
				t.Context(),
				&seguepb.SnapshotRequest{Name: "partial", CollectionName: "c"},
			)
		})
		time.Sleep(time.Second)
		c.stopLeader()
		group.Wait()
		require.Equal(
			t,
			[]codes.Code{codes.Unavailable, codes.Unavailable},
			[]codes.Code{status.Code(createError), status.Code(restoreError)},
		)
		require.Len(t, c.mirror.GetManifest(collectionID, 1).GetSnapshots(), 2)

		c.startLeader()
		time.Sleep(20 * time.Second)
		list, err := c.manager.ListSnapshots(t.Context(), &seguepb.SnapshotRequest{})
		require.NoError(t, err)
		require.Len(t, list.GetSnapshots(), 1)
		require.Empty(t, c.listDamagedKeys())
		require.Len(t, c.mirror.GetDirectory().GetSnapshots(), 1)
		require.Len(t, c.mirror.GetManifest(collectionID, 1).GetSnapshots(), 1)
		require.Equal(t, c.listReferencedKeys(collectionID), c.listKeys(catalog.CollectionsPrefix))
	})
}

func TestInvalidSnapshotRequestsAreRefused(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 10)
		c.createSnapshot("backup", "c")
		reservedName := catalog.FormatReservedName(2, "dropped")
		c.createCollection(reservedName, 1, noMetric)
		for _, test := range []struct {
			call                 func(context.Context, *seguepb.SnapshotRequest) (*seguepb.SnapshotList, error)
			name, collectionName string
			expected             codes.Code
		}{
			{c.manager.CreateSnapshot, "", "c", codes.InvalidArgument},
			{c.manager.CreateSnapshot, "backup", "c", codes.AlreadyExists},
			{c.manager.CreateSnapshot, "other", "missing", codes.NotFound},
			{c.manager.CreateSnapshot, "other", reservedName, codes.NotFound},
			{c.manager.RestoreSnapshot, "backup", "a b", codes.InvalidArgument},
			{c.manager.RestoreSnapshot, "backup", "c", codes.AlreadyExists},
			{c.manager.RestoreSnapshot, "missing", "d", codes.NotFound},
			{c.manager.DropSnapshot, "missing", "", codes.NotFound},
		} {
			_, err := test.call(
				t.Context(),
				&seguepb.SnapshotRequest{Name: test.name, CollectionName: test.collectionName},
			)
			require.Equal(t, test.expected, status.Code(err), "name %q, collection %q", test.name, test.collectionName)
		}
	})
}

func TestObjectsThatArriveAfterAListingAreDeleted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		requireDeletion := func(keys ...string) {
			time.Sleep(15 * time.Second)
			for _, key := range keys {
				_, err := c.store.Put(t.Context(), key, nil, objstore.PutOptions{})
				require.NoError(t, err)
			}
			c.waitUntil(
				time.Minute,
				"deletion",
				func() bool { return len(c.listKeys(keys[0])) == 0 && len(c.listKeys(keys[len(keys)-1])) == 0 },
			)
		}
		keptID, droppedID := c.createCollection("kept", 1, noMetric), c.createCollection("dropped", 1, noMetric)
		time.Sleep(20 * time.Minute)
		c.dropCollection("dropped")
		requireDeletion(catalog.FormatDataKey(droppedID, "1-late", "a"))

		c.stopLeader()
		c.startLeader()
		requireDeletion(catalog.FormatDataKey(droppedID, "1-late", "b"), catalog.FormatDataKey(keptID, "1-late", "b"))
	})
}

func TestConversionCompletesUnderLeadersWithTermsShorterThanTheGracePeriod(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod, config.SplitRows = time.Minute, 1000
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		keptID := c.createCollection("kept", 1, seguepb.Metric_METRIC_L2)
		c.insertAndFlush(c.createCollection("dropped", 2, seguepb.Metric_METRIC_L2), 0, 500)
		c.insertAndFlush(keptID, 0, 1500)
		c.dropCollection("dropped")
		oldKeys, startTime := c.listOldKeys(), time.Now()
		c.armGate()
		for ; !c.isConverted(); time.Sleep(6 * time.Second) {
			require.Less(
				t,
				time.Since(startTime),
				config.GracePeriod+30*time.Second,
				"status: %v",
				c.manager.GetStorageStatus(),
			)
			if time.Since(startTime) < config.GracePeriod {
				require.Subset(t, c.listOldKeys(), oldKeys, "a new leader must not shorten the grace period")
			}
			c.stopLeader()
			c.startLeader()
			// Each term creates garbage in the new format, which conversion must not wait for.
			c.insertAndFlush(keptID, 0, 100)
			c.compact(keptID)
		}
		require.Empty(t, c.listOldKeys())
		c.requireExpectedRows(keptID)
	})
}

func TestOtherCollectionsConvertWhileRestoresOfAnOldSnapshotContinue(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = 10 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		sourceID, otherID := c.createCollection(
			"source",
			2,
			seguepb.Metric_METRIC_L2,
		), c.createCollection(
			"other",
			4,
			seguepb.Metric_METRIC_L2,
		)
		c.insertAndFlush(sourceID, 0, 3000)
		c.insertAndFlush(otherID, 0, 6000)
		time.Sleep(5 * time.Second)
		expected := c.createSnapshot("backup", "source")
		c.write(otherID, makeKeys(0, 10), true)
		oldEndSequence := uint64(len(c.chunks)) + 1
		hasOldFiles := func() bool {
			return slices.ContainsFunc(
				c.listOldKeys(),
				func(key string) bool { return strings.HasPrefix(key, catalog.FormatCollectionPrefix(otherID)) },
			) ||
				slices.ContainsFunc(
					c.listReferencedKeys(sourceID),
					func(key string) bool { return slices.Contains(c.listOldKeys(), key) },
				)
		}
		c.armGate()
		// Each restore starts as soon as the previous one has ended, so old files never run out.
		restoreCount := 0
		for startTime := time.Now(); hasOldFiles() || c.getTrimPoint() < oldEndSequence; restoreCount++ {
			require.Less(t, time.Since(startTime), 2*time.Minute, "status: %v", c.manager.GetStorageStatus())
			c.restoreSnapshot("backup", fmt.Sprint("restored", restoreCount), expected)
			if restoreCount >= 3 {
				c.dropCollection(fmt.Sprint("restored", restoreCount-3))
			}
			require.False(t, c.isConverted())
		}
		require.Greater(t, restoreCount, 3, "a restored collection must have been dropped meanwhile")
		c.waitUntil(time.Minute, "conversion", c.isConverted)
		c.requireExpectedRows(sourceID)
		c.requireExpectedRows(otherID)
	})
}
