package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// On a slow store, the time of a cold start follows its requests, which must not grow with shards times chunks.
func TestColdStartOfManyShardsReadsEachChunkAFewTimes(t *testing.T) {
	t.Parallel()
	const collectionCount, shardCount, replicaCount = 4, 28, 2
	c := startCluster(t, localcluster.Config{
		Generation:   1,
		ReplicaCount: replicaCount,
		ServerFlags:  map[string][]string{localcluster.RoleCoordinator: {"--flush-interval=1h"}},
	})
	var collections []*collection
	fileCount := 0
	for index := range collectionCount {
		items := c.createCollection(fmt.Sprint("items", index), shardCount)
		items.writeRows(600)
		items.flush()
		for _, segment := range items.listSegments() {
			fileCount += len(catalog.ListSegmentFiles(segment)) + 1 // The shard also has a tombstone file.
		}
		collections = append(collections, items)
	}
	for index := range 120 {
		collections[index%collectionCount].writeRows(40)
	}
	chunkCount := len(c.readChunks()[1])
	require.Greater(t, chunkCount, 700)

	// The store restarts too, which resets its counters.
	c.restartWithEmptyCaches()
	for _, items := range collections {
		items.checkRows()
	}
	store, err := c.GetStoreStatus(c.ctx)
	require.NoError(t, err)
	require.Less(
		t,
		int(store.Counters.GetCount),
		4*chunkCount+2*replicaCount*fileCount,
		"%d chunks and %d files",
		chunkCount,
		fileCount,
	)
}
