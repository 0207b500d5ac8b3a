package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRecordCopiesOfAllSnapshotsHaveABoundedSize(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 10)
		mirror := c.manager.cluster.Mirror
		collectionID := mirror.GetDirectory().GetCollections()["c"]
		_, err := mirror.UpdateCollection(t.Context(), collectionID, func(record *seguepb.CollectionRecord) error {
			record.Attributes = map[string][]byte{"large": make([]byte, 17<<20)}
			return nil
		})
		require.NoError(t, err)
		c.createSnapshot("first", "c")
		_, err = c.manager.CreateSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "second", CollectionName: "c"})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, "drop snapshots")
		require.NotContains(t, mirror.GetDirectory().GetSnapshots(), "second")

		_, err = c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "first"})
		require.NoError(t, err)
		c.createSnapshot("second", "c")
	})
}
