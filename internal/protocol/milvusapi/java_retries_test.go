package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// When its retries of UNAVAILABLE end, the Java SDK returns null instead of throwing.
func TestKnownBugExhaustedRequestMemoryGivesTheJavaSDKACodeThatItDoesNotThrow(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	budget := NewMemoryBudget(8 << 20)
	for isExhausted := false; !isExhausted; {
		reservation := budget.NewReservation()
		isExhausted = reservation.Grow(requestOverheadBytes) != nil
	}
	connection, err := grpc.NewClient(connectWithBudget(t, server, budget).Target(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-java-netty/1.59"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = milvuspb.NewMilvusServiceClient(connection).Insert(t.Context(), makeInsert())
	var violation error
	if status.Code(err) == codes.Unavailable {
		violation = err
	}
	knownbug.ExpectFailure(t, "BUG-121", violation)
}
