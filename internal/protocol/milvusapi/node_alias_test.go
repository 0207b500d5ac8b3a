package milvusapi

import (
	"context"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// equalFormerWriteBackend has an alias whose former target has logged an equal write with the same call key.
type equalFormerWriteBackend struct{ *memoryBackend }

var _ ResendBackend = equalFormerWriteBackend{}

func (equalFormerWriteBackend) ListFormerTargets(_ context.Context, collection *Collection) ([]*Collection, error) {
	former := proto.CloneOf(collection)
	former.Alias = ""
	former.Collection.Id++
	return []*Collection{former}, nil
}

func (equalFormerWriteBackend) FindWrite(
	_ context.Context, request *WriteRequest, formerName string,
) (WriteResult, error) {
	// The equal write has its delivery notice, which hides it only from a lookup by content hash.
	if formerName == "" || len(request.ExcludedContentHashes) > 0 {
		return WriteResult{}, ErrWriteNotFound
	}
	return WriteResult{}, nil
}

func TestNodeWriteThroughAnAliasAppliesBesideAnEqualOneToItsFormerTarget(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	backend.collection.Alias = "live"
	server, ctx := NewServer(equalFormerWriteBackend{backend}), addHeaders(t, nodeHeaders+"1")
	_, err := server.Insert(ctx, makeInsert())
	require.NoError(t, err)
	_, err = server.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "id in [1, 2]"})
	require.NoError(t, err)
	require.Len(t, backend.mutations, 2)
}
