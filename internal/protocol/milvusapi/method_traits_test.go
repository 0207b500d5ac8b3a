package milvusapi

import (
	"context"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/transport/unary"
)

// heldCallBackend passes the context of each call with a name other than testCollectionName to calls. It blocks a call
// with the name "held" until that is canceled.
type heldCallBackend struct {
	*memoryBackend
	calls chan context.Context
}

func (b *heldCallBackend) FindCachedCollection(ctx context.Context, name string) (*Collection, error) {
	if name != testCollectionName {
		b.calls <- ctx
	}
	if name == "held" {
		<-ctx.Done()
	}
	return b.collection, ctx.Err()
}

func TestShutdownServesNodeDeletesByKeyAndDefersThoseByFilter(t *testing.T) {
	_, memory := newTestServer(t, makeSchema())
	backend := &heldCallBackend{memory, make(chan context.Context, 1)}
	transport, connection := startTransport(t, NewServer(backend), NewMemoryBudget(1<<30), "grpc-node")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	client := milvuspb.NewMilvusServiceClient(connection)
	startDelete := func(name, filterText string) (callContext context.Context) {
		// A call whose deadline precedes the shutdown's would not be deferred.
		longContext, cancelCall := context.WithTimeout(t.Context(), time.Hour)
		t.Cleanup(cancelCall)
		request := &milvuspb.DeleteRequest{CollectionName: name, Expr: filterText}
		go func() { _, _ = client.Delete(longContext, request) }()
		select {
		case callContext = <-backend.calls:
		case <-ctx.Done():
			require.FailNow(t, "the delete has not started", filterText)
		}
		return callContext
	}
	startDelete("held", "id in [1]")
	go transport.Shutdown(ctx)
	for !unary.DeferLongCall(startDelete("held", "id in [1]")) {
		time.Sleep(50 * time.Millisecond)
	}

	<-startDelete("observed", "id > 2").Done()
	response, err := client.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "id in [2]"})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.GetDeleteCnt())
	memory.rowsMutex.Lock()
	defer memory.rowsMutex.Unlock()
	require.Len(t, memory.mutations, 1)
	require.Empty(t, memory.queries)
}
