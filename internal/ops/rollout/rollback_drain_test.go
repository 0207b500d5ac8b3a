package rollout

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/ops/admin"
)

func (c *fakeCluster) RequestRollbackDrain(ctx context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	return c.RequestDrain(ctx, ids)
}

// saturatedCluster grants a permit only to a rollback.
type saturatedCluster struct{ *fakeCluster }

func (c saturatedCluster) GetStatus(context.Context) (*seguepb.ClusterStatus, error) {
	return c.status, nil
}

func (c saturatedCluster) RequestRollbackDrain(_ context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	for _, id := range ids {
		admin.FindNode(c.status, id).DrainPermitted = true
	}
	return c.status, nil
}

func TestRollbackRepeatsADrainRequestThatWaits(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := saturatedCluster{newFakeCluster()}
		waiting := admin.FindNode(c.status, "query0")
		waiting.DrainRequested, waiting.DrainBlocker = true, "query1 lacks the cores for its searches"
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, Rollback(ctx, c, c, Options{Generation: 2}))
		require.Contains(t, c.restartTimes, "query0")
	})
}
