package proxy

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// mockCoordinator is a standby for its first two catalog calls.
type mockCoordinator struct {
	seguepb.UnimplementedCoordinatorServer
	seguepb.UnimplementedAdminServer
	callCount atomic.Int64
}

func (c *mockCoordinator) DropCollection(
	context.Context,
	*seguepb.DropCollectionRequest,
) (*seguepb.CatalogChange, error) {
	if c.callCount.Add(1) <= 2 {
		return nil, status.Error(codes.Unavailable, "standby")
	}
	return nil, status.Error(codes.NotFound, "no such collection")
}

func (c *mockCoordinator) ListDroppedCollections(
	context.Context, *seguepb.ListDroppedCollectionsRequest,
) (*seguepb.DroppedCollectionList, error) {
	return &seguepb.DroppedCollectionList{}, nil
}

func (c *mockCoordinator) FinalizeUpgrade(
	context.Context,
	*seguepb.FinalizeUpgradeRequest,
) (*seguepb.ClusterStatus, error) {
	return nil, status.Error(codes.FailedPrecondition, "query-1 reads only version 1")
}

func TestCatalogCallsRetryUntilThereIsALeaderAndAdminCallsKeepTheirStatus(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	coordinator, server, peers := &mockCoordinator{}, node.NewServer(), node.NewPeers()
	seguepb.RegisterCoordinatorServer(server, coordinator)
	seguepb.RegisterAdminServer(server, coordinator)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	defer peers.Close()
	connect := func() (grpc.ClientConnInterface, error) { return peers.GetConnection(listener.Addr().String()) }

	client := &leaderClient{connect: connect, retryTimeout: testTimeout}
	assert.ErrorIs(t, client.DropCollection(t.Context(), "products"), milvusapi.ErrCollectionNotFound)
	assert.EqualValues(t, 3, coordinator.callCount.Load())

	_, err = (&adminForwarder{connect: connect}).FinalizeUpgrade(t.Context(), &seguepb.FinalizeUpgradeRequest{})
	assert.Equal(t, codes.FailedPrecondition, status.Code(err))
	assert.ErrorContains(t, err, "query-1")
}
