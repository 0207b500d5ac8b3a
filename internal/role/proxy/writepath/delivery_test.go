package writepath

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

// unconfirmedLogs leaves the outcome of each append unknown.
type unconfirmedLogs struct {
	memoryLogs
	noticeLogs chan uint32
}

func (*unconfirmedLogs) AppendIf(_ context.Context, request *wal.Request) (uint64, error) {
	request.MayBeLogged = true
	return 0, wal.ErrOutcomeUnknown
}

func (l *unconfirmedLogs) ForgetRequestPrefix(request *wal.Request) { l.noticeLogs <- request.Log }

// unkeyedWriteService answers each delete with one write that needs a delivery notice.
type unkeyedWriteService struct {
	milvusapi.Server
	writer *Writer
}

func (s *unkeyedWriteService) Delete(ctx context.Context, _ *milvuspb.DeleteRequest) (*milvuspb.MutationResult, error) {
	_, err := s.writer.Write(ctx, &milvusapi.WriteRequest{
		Collection: writetest.MakeCollection(2), Mutation: makeMutation(), ContentHash: 5, NeedsDeliveryNotice: true,
	})
	return &milvuspb.MutationResult{}, err
}

func TestWriteWithAnUnknownOutcomeGetsADeliveryNotice(t *testing.T) {
	logs := &unconfirmedLogs{noticeLogs: make(chan uint32, 2)}
	server := unary.NewServer(
		milvusapi.NewTransportConfig(milvusapi.NewMemoryBudget(1<<30), nil, nil),
		&rawsocket.Poller{},
	)
	milvuspb.RegisterMilvusServiceServer(server, &unkeyedWriteService{writer: newTestWriter(logs, 2)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go rawsocket.AcceptConnections(rawsocket.WrapListener(listener), slog.Default(), func(connection net.Conn) {
		server.ServeConnection(connection.(*rawsocket.Conn), connection)
	})
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()
	_, _ = milvuspb.NewMilvusServiceClient(connection).Delete(t.Context(), &milvuspb.DeleteRequest{})
	require.Eventually(t, func() bool { return len(logs.noticeLogs) == 2 }, testTimeout, time.Millisecond)
}
