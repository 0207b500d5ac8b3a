package maintenance

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestSnapshotDropHasNoEffectIfTheClusterRecordIsUnwritable(t *testing.T) {
	runWithOldSnapshot(t, "during conversion", func(t *testing.T, c *testCluster) {
		c.holdTasks(isRewrite)
		c.armGate()
		c.waitUntil(settleDelay, "the commit", func() bool { return c.keeper.GetWriteGeneration() == 2 })
		c.store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && request.Key == catalog.ClusterKey {
				return errors.New("access denied")
			}
			return apply()
		})
		request := &seguepb.SnapshotRequest{Name: "old"}
		ctx, cancel := context.WithTimeout(t.Context(), settleDelay)
		defer cancel()
		_, err := c.manager.DropSnapshot(ctx, request)
		require.Equal(t, codes.DeadlineExceeded, status.Code(err))
		require.True(t, c.mirror.GetDirectory().GetSnapshots()["old"].GetComplete())

		c.store.SetInterceptor(nil)
		_, err = c.manager.DropSnapshot(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestRestoreIsRetriableAfterATimeoutOfEtcd(t *testing.T) {
	runWithOldSnapshot(t, "after conversion", func(t *testing.T, c *testCluster) {
		c.convertCluster()
		c.change(func() { c.listingError = context.DeadlineExceeded })
		require.Equal(t, codes.Unavailable, status.Code(c.requestRestore("old")))
		c.change(func() { c.listingError = nil })
		require.NoError(t, c.requestRestore("old"))
	})
}
