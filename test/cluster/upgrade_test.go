package cluster

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/inspect"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// readChunks returns the chunks that hold records, by record version and key.
func (c *testCluster) readChunks() map[format.Version]map[string][]byte {
	objects, err := objstore.List(c.ctx, c.store, catalog.LogsPrefix, "", 0)
	require.NoError(c.t, err)
	chunks := map[format.Version]map[string][]byte{1: {}, 2: {}, 3: {}}
	for _, object := range objects {
		data, _, err := objstore.Read(c.ctx, c.store, object.Key)
		if errors.Is(err, objstore.ErrNotFound) {
			continue // The chunk was trimmed after the listing.
		}
		require.NoError(c.t, err)
		_, records, err := chunk.Decode(data)
		require.NoError(c.t, err)
		for _, record := range records {
			if record.GetCollectionId() == 0 {
				continue // The chunk has only delivery notices.
			}
			header, err := format.ParseHeader(record.GetData())
			require.NoError(c.t, err)
			chunks[header.Version][object.Key] = data
		}
	}
	return chunks
}

func (c *testCluster) getSegmentVersions() []uint32 {
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return slices.Sorted(maps.Keys(status.GetStorage().GetSegmentCounts()))
}

func TestGeneration2RecoversAMixedLogWithoutRewritingIt(t *testing.T) {
	t.Parallel()
	c := startCluster(
		t,
		localcluster.Config{
			Generation:  1,
			ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--flush-interval=1h"}},
		},
	)
	// A paused conversion does not flush and trim the old records.
	_, err := c.admin.SetConversionPaused(c.ctx, true)
	require.NoError(t, err)
	items := c.createCollection("items", 2)
	items.writeRows(500)
	items.writeRows(500)
	oldChunks := c.readChunks()[1]
	require.NotEmpty(t, oldChunks)

	c.upgradeUntil(localcluster.StageFinalized)
	for len(c.readChunks()[2]) == 0 {
		items.writeRows(200)
	}
	c.restartWithEmptyCaches()

	items.checkRows()
	require.Empty(t, c.getSegmentVersions(), "every row must have come from the log")
	chunks := c.readChunks()
	require.NotEmpty(t, chunks[2])
	for key, data := range oldChunks {
		require.True(t, slices.Equal(data, chunks[1][key]), "chunk %s has changed", key)
	}
}

func TestIdleClusterStaysArmedAndRollsBackUntilTheFirstWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 1, ServerFlags: map[string][]string{
		localcluster.RoleCoordinator: {"--flush-interval=1s"},
	}})
	items := c.createCollection("items", 2)
	for _, rollsBack := range []bool{true, false} {
		c.upgradeUntil(localcluster.StageConverted)
		items.checkRows()
		status, err := c.admin.GetStatus(c.ctx)
		require.NoError(t, err)
		require.Equal(t, "armed", status.GetGate())
		require.True(t, status.GetRollbackAllowed())
		for _, step := range admin.PlanUpgrade(status) {
			require.True(t, step.Done, "%+v", step)
		}
		if rollsBack {
			require.NoError(t, c.Rollback(c.ctx, localcluster.UpgradeOptions{}))
		}
	}
	items.writeRows(100)
	items.checkRows()
	require.Empty(t, c.readChunks()[1])
	require.ErrorIs(t, c.Rollback(c.ctx, localcluster.UpgradeOptions{}), admin.ErrRefused)
}

func TestRollbackOntoEmptyCachesThenUpgradeToTheEnd(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 1, ServerFlags: map[string][]string{
		localcluster.RoleCoordinator: {"--min-training-rows=1000", "--gc-grace-period=-1s"},
	}})
	items := c.createCollection("items", 2)
	items.writeRows(500)
	c.upgradeUntil(localcluster.StageRestarted)
	// The new binaries flush, train a codebook, build indexes and compact.
	for range 3 {
		items.writeRows(3000)
		items.flush()
	}
	items.compact()
	// The flushes have stored more rows than are live, so only a compaction can make the counts equal.
	_, err := c.admin.WaitForStatus(c.ctx, func(status *seguepb.ClusterStatus) bool {
		rowCount := 0
		for _, segment := range items.listSegments() {
			if rowCount += int(segment.GetRowCount()); len(segment.GetIndexes()) == 0 {
				return false
			}
		}
		return rowCount == len(items.versions) && status.GetStorage().GetPendingIndexRowCount() == 0 &&
			status.GetStorage().GetRunningTaskCount() == 0
	})
	require.NoError(t, err, "the new binaries must compact and index every segment")
	compacted := items.listSegments()
	require.NoError(t, c.admin.CreateSnapshot(c.ctx, "before", "items"))
	snapshot := *items
	snapshot.name, snapshot.versions = "restored", maps.Clone(items.versions)
	items.writeRows(500)

	require.NoError(t, c.Rollback(c.ctx, localcluster.UpgradeOptions{WipeCaches: true}))
	items.checkRows()
	require.Equal(t, []uint32{1}, c.getSegmentVersions())
	require.True(
		t,
		slices.ContainsFunc(
			items.listSegments(),
			func(segment *seguepb.Segment) bool { return segment.GetId() == compacted[0].GetId() },
		),
		"the old binaries must have served a segment and an index of the new ones",
	)

	// No write follows, so only the conversion trigger selects the segments.
	c.upgradeUntil(localcluster.StageConverted)
	items.checkRows()
	require.Equal(t, []uint32{2}, c.getSegmentVersions())
	require.Empty(t, c.readChunks()[1])
	bucket, err := inspect.CheckBucket(c.ctx, c.store)
	require.NoError(t, err)
	require.Empty(t, bucket.Problems)
	require.NoError(t, c.admin.RestoreSnapshot(c.ctx, "before", snapshot.name))
	snapshot.checkRows()

	require.ErrorIs(t, c.Rollback(c.ctx, localcluster.UpgradeOptions{}), admin.ErrRefused)
	for _, role := range []string{"proxy", "coordinator", "query", "data", "index"} {
		_, err := c.AddNode(c.ctx, role, localcluster.NodeOptions{Generation: 1})
		var exit *localcluster.ExitError
		require.ErrorAs(t, err, &exit, role)
		require.Equal(t, 78, exit.ExitCode, role)
		require.Contains(t, exit.Output, "generation 2")
	}
}
