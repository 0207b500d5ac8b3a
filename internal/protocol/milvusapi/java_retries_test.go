package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

func connectJavaWithoutRequestMemory(t *testing.T) milvuspb.MilvusServiceClient {
	server, _ := newTestServer(t, makeSchema())
	budget := NewMemoryBudget(8 << 20)
	for isExhausted := false; !isExhausted; {
		reservation := budget.NewReservation()
		isExhausted = reservation.Grow(requestOverheadBytes) != nil
	}
	connection, err := grpc.NewClient(connectWithBudget(t, server, budget).Target(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-java-netty/1.59"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return milvuspb.NewMilvusServiceClient(connection)
}

// When its retries of UNAVAILABLE end, the Java SDK returns null instead of throwing.
func TestJavaChangeWithoutRequestMemoryAlwaysGetsACodeThatTheSDKThrows(t *testing.T) {
	client := connectJavaWithoutRequestMemory(t)
	for range 3 {
		_, err := client.Insert(t.Context(), makeInsert())
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		_, err = client.DropCollection(t.Context(), &milvuspb.DropCollectionRequest{})
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		_, err = client.Query(t.Context(), &milvuspb.QueryRequest{})
		require.Equal(t, codes.Unavailable, status.Code(err))
	}
}
