package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

func TestDropIsRefusedOnlyWhileASnapshotIsCreatedOrRestored(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		dropSnapshot := func() codes.Code {
			_, err := c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup"})
			return status.Code(err)
		}
		requireRefusalDuring := func(runOperation func() (*seguepb.SnapshotList, error)) {
			release, result := c.holdTasks(func(*seguepb.Task) bool { return true }), make(chan error, 1)
			go func() {
				_, err := runOperation()
				result <- err
			}()
			time.Sleep(time.Second)
			require.Equal(t, codes.FailedPrecondition, dropSnapshot())
			release()
			require.NoError(t, <-result)
		}
		collectionID := c.createCollection("c", 1, noMetric)
		requireRefusalDuring(func() (*seguepb.SnapshotList, error) {
			c.write(collectionID, makeKeys(0, 300), false)
			return c.manager.CreateSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup", CollectionName: "c"})
		})
		requireRefusalDuring(func() (*seguepb.SnapshotList, error) {
			return c.manager.RestoreSnapshot(
				t.Context(),
				&seguepb.SnapshotRequest{Name: "backup", CollectionName: "restored"},
			)
		})
		require.Equal(t, codes.OK, dropSnapshot())
		require.Equal(t, codes.NotFound, dropSnapshot())
	})
}
