package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/ops/admin"
)

func TestCancelledFinalizationOfGeneration3AllowsNoRollback(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.addedFeatures = feature.GetSupported()
		c.startNodes(3, 2)
		stored := gate.New(2)
		require.True(c, gate.Propose(stored, 3) && gate.Cancel(stored))
		c.storeGate(stored)
		require.False(c, c.getStatus().GetRollbackAllowed())
	})
}

func TestDrainRequestIsNotAppliedToThePreviousProcessOfANode(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		s := c.getTerm().scheduler
		successor := proto.CloneOf(admin.FindNode(c.getStatus(), "query-0").GetRegistration())
		successor.Incarnation++
		c.runLocked(func() { c.nodes["query-0"].stop() })
		c.waitUntil("the stream has ended", func() bool { return !admin.FindNode(c.getStatus(), "query-0").GetReady() })
		c.runLocked(func() { c.nodes["query-0"].registration = successor })
		c.waitUntil("the successor is listed", func() bool {
			return proto.Equal(successor, admin.FindNode(c.getStatus(), "query-0").GetRegistration())
		})
		err := s.setDrainRequests(&seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}})
		require.Equal(c, codes.Unavailable, status.Code(err))
	})
}

func TestNewLeaderShowsTheCancellationOfADrain(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		for _, isCancelled := range []bool{false, true} {
			request := &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}, Cancel: isCancelled}
			_, err := c.getLeader().DrainNodes(c.ctx, request)
			require.NoError(c, err)
		}
		c.replaceLeader()
		time.Sleep(5 * time.Second)
		require.True(c, admin.FindNode(c.getStatus(), "query-0").GetDrainCancelled())
		cluster, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}})
		require.NoError(c, err)
		require.False(c, admin.FindNode(cluster, "query-0").GetDrainCancelled())
	})
}
