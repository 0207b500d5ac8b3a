package coordinator

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestArmedGateIsNotReportedWithoutTheBucket(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(2, 2)
		require.NoError(c, c.finalizeUpgrade(false))
		current := c.getTerm()
		c.failLeaderRequests("")
		require.Equal(c, codes.Unavailable, status.Code(current.upgrader.refreshArmedGate(c.ctx)))
	})
}

// delayGateSwap abandons a transition whose PUT has not reached the bucket, and returns that PUT.
func (c *testCluster) delayGateSwap(transition func(*seguepb.Gate) bool) (applyPut func() error) {
	bucket := c.store.NewClient()
	bucket.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method != http.MethodPut {
			return apply()
		}
		applyPut = apply
		return errOutage
	})
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := gate.NewKeeper(catalog.New(bucket), 2).Apply(ctx, transition)
	require.ErrorIs(c, err, catalog.ErrOutcomeUnknown)
	return applyPut
}

func TestDelayedGateSwapDoesNotUndoALaterCall(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(2, 2)
		applyPut := c.delayGateSwap(func(g *seguepb.Gate) bool { return gate.Propose(g, 2) })
		require.NoError(c, c.getTerm().upgrader.cancelUpgrade(c.ctx))
		require.ErrorIs(c, applyPut(), objstore.ErrPreconditionFailed)
		require.Equal(c, gate.Open, c.readGate().GetState())

		require.NoError(c, c.finalizeUpgrade(false))
		applyPut = c.delayGateSwap(gate.Cancel)
		require.NoError(c, c.finalizeUpgrade(false))
		require.ErrorIs(c, applyPut(), objstore.ErrPreconditionFailed)
		require.Equal(c, gate.Armed, c.readGate().GetState())
	})
}

func TestKnownBugRefusedFirstWriteEndsRollback(t *testing.T) {
	var violation error
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(2, 2)
		require.NoError(c, c.finalizeUpgrade(false))
		// A proxy does this before it encodes a write, which the log may then refuse.
		writer := gate.NewKeeper(catalog.New(c.store), 2)
		require.NoError(c, writer.Check(c.ctx))
		_, err := writer.AcquireWriteGeneration(c.ctx)
		require.NoError(c, err)
		if !c.getStatus().GetRollbackAllowed() {
			violation = errors.New("rollback has ended, although nothing is stored in a new format")
		}
	})
	knownbug.ExpectFailure(t, "BUG-405", violation)
}

func TestFinalizeRefusesAStandaloneNodeWhosePeerIsLost(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		for _, id := range []string{"standalone-0", "standalone-1"} {
			c.startNode(id, 2,
				node.CapabilityCoordinate, node.CapabilityQuery, node.CapabilityLog, node.CapabilityProxy)
		}
		c.createCollection("items", 1)
		c.stopNode(c.getLeader().registration.GetId())
		time.Sleep(time.Minute)
		requireRefusal(c, c.finalizeUpgrade(false), "has 1 of 2 serving replicas")
	})
}
