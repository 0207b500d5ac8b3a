package milvusapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// exhaustedBackend returns no row, and counts the reports of an iterator's end.
type exhaustedBackend struct {
	*idBackend
	finishCount int
}

func (b *exhaustedBackend) Search(
	ctx context.Context, collection *Collection, request *SearchRequest,
) (SearchResult, error) {
	empty := *request
	empty.Limit = 0
	result, err := b.idBackend.Search(ctx, collection, &empty)
	result.FinishIteration = func() { b.finishCount++ }
	return result, err
}

func TestEmptyPageEndsOnlyAnIteratorOfTheSecondProtocol(t *testing.T) {
	for name, expectedCount := range map[string]int{"Go SDK": 1, "first protocol": 0} {
		client := newHandleClient(t, handleClientParameters[name]...)
		require.NoError(t, client.readPage())
		backend := &exhaustedBackend{idBackend: client.backend}
		_, err := NewServer(backend).Search(client.ctx, client.request)
		require.NoError(t, err)
		require.Equal(t, expectedCount, backend.finishCount, name)
		require.Equal(t, 1-expectedCount, backend.renewalCount, name)
	}
}
