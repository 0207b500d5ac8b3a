package maintenance

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestIncompleteSnapshotIsNotReportedAsExisting(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 10)
		firstContext, cancelFirst := context.WithCancel(t.Context())
		c.leaderStore.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && strings.Contains(request.Key, "manifests/") && firstContext.Err() == nil {
				<-ctx.Done()
				return ctx.Err()
			}
			return apply()
		})
		request, firstResult := &seguepb.SnapshotRequest{Name: "backup", CollectionName: "c"}, make(chan error, 1)
		go func() {
			_, err := c.manager.CreateSnapshot(firstContext, request)
			firstResult <- err
		}()
		time.Sleep(time.Second)
		_, err := c.manager.CreateSnapshot(t.Context(), request)
		cancelFirst()
		require.Error(t, <-firstResult)
		require.Equal(t, codes.Unavailable, status.Code(err))
		c.createSnapshot("backup", "c")
	})
}
