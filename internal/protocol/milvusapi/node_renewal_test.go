package milvusapi

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

// isolatedService answers health checks, refuses queries, and never finishes an insert.
type isolatedService struct {
	Server
	insertStarted chan struct{}
}

func (*isolatedService) CheckHealth(
	context.Context,
	*milvuspb.CheckHealthRequest,
) (*milvuspb.CheckHealthResponse, error) {
	return &milvuspb.CheckHealthResponse{}, nil
}

func (*isolatedService) Query(context.Context, *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	return nil, NewError(ErrUnavailable, "no replica is reachable")
}

func (s *isolatedService) Insert(ctx context.Context, _ *milvuspb.InsertRequest) (*milvuspb.MutationResult, error) {
	close(s.insertStarted)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestHealthChecksDoNotKeepNodeOnAnIsolatedProxy(t *testing.T) {
	countConnections := func(checksHealth bool) int32 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		config, service := NewTransportConfig(
			NewMemoryBudget(1<<30),
			nil,
			nil,
		), &isolatedService{
			insertStarted: make(chan struct{}),
		}
		config.MaxBusyConnectionAge = time.Microsecond
		server := unary.NewServer(config, &rawsocket.Poller{})
		milvuspb.RegisterMilvusServiceServer(server, service)
		var connectionCount atomic.Int32
		go rawsocket.AcceptConnections(rawsocket.WrapListener(listener), slog.Default(), func(connection net.Conn) {
			connectionCount.Add(1)
			server.ServeConnection(connection.(*rawsocket.Conn), connection)
		})
		connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithUserAgent("grpc-node-js"),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		require.NoError(t, err)
		defer connection.Close()
		client := milvuspb.NewMilvusServiceClient(connection)
		go func() { _, _ = client.Insert(t.Context(), &milvuspb.InsertRequest{}) }()
		<-service.insertStarted
		for range 300 {
			_, err := client.Query(t.Context(), &milvuspb.QueryRequest{})
			require.Equal(t, codes.Unavailable, status.Code(err))
			if checksHealth {
				_, err := client.CheckHealth(t.Context(), &milvuspb.CheckHealthRequest{})
				require.NoError(t, err)
			}
		}
		return connectionCount.Load()
	}
	require.Greater(t, countConnections(false), int32(1))
	require.Greater(t, countConnections(true), int32(1))
}
