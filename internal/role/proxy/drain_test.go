package proxy

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// stallingConnection calls stall after it has received the start of a large response, and then reads slowly.
type stallingConnection struct {
	net.Conn
	receivedBytes atomic.Int64
	stall         func()
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	if c.receivedBytes.Load() > 4096 {
		c.stall()
		time.Sleep(5 * time.Millisecond)
	}
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func TestDrainDeliversTheLastResponseToASlowClient(t *testing.T) {
	for name, hasBalancer := range map[string]bool{"direct": false, "balancer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			env := newTestEnv(t)
			defer env.Peers.Close()
			created, err := New(env, Config{})
			require.NoError(t, err)
			proxy := created.(*component)
			defer proxy.backend.closeRoutes()
			nodes := startNodes(t, 1)
			collection := makeCollection(nodes)
			proxy.ApplyDirective(
				&seguepb.NodeDirective{Routing: &seguepb.Routing{Collections: []*milvusapi.Collection{collection}}},
			)
			server, address := proxy.startPublicServer(listener), listener.Addr().String()
			if hasBalancer {
				front, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				backends := []emulator.Backend{{Address: address, HTTPAddress: address}}
				go emulator.RunBalancer(t.Context(), front, func() []emulator.Backend { return backends })
				address = front.Addr().String()
			}

			var draining sync.WaitGroup
			defer draining.Wait()
			// The response of about 1 MiB fits in the sockets' buffers, so gRPC considers it sent.
			keys := make([]int64, 120_000)
			for index := range keys {
				keys[index] = 1<<60 + int64(index)
			}
			startDrain := sync.OnceFunc(func() { draining.Go(func() { server.drainConnections(0) }) })
			nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
				startDrain()
				time.Sleep(100 * time.Millisecond) // The client acknowledges the GOAWAY meanwhile.
				response.Columns[0].Data = column.Cast[byte](keys)
				return response
			})
			stall := sync.OnceFunc(func() { time.Sleep(2500 * time.Millisecond) })
			connection, err := grpc.NewClient(
				address,
				grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithDisableRetry(),
				grpc.WithStaticStreamWindowSize(2<<20),
				grpc.WithStaticConnWindowSize(2<<20),
				grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
					socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
					if err != nil {
						return nil, err
					}
					return &stallingConnection{
							Conn:  socket,
							stall: stall,
						}, socket.(*net.TCPConn).SetReadBuffer(
							128 << 10,
						)
				}),
			)
			require.NoError(t, err)
			defer connection.Close()
			response, err := milvuspb.NewMilvusServiceClient(connection).Query(t.Context(), &milvuspb.QueryRequest{
				CollectionName: collection.Name, Expr: "id >= 0", OutputFields: []string{"id"},
			})
			require.NoError(t, err)
			require.Empty(t, response.GetStatus().GetReason())
			require.Equal(t, keys, response.GetFieldsData()[0].GetScalars().GetLongData().GetData())
		})
	}
}
