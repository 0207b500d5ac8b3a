package milvusapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
)

// loggedWriteBackend finds the writes of its memoryBackend.
type loggedWriteBackend struct{ *memoryBackend }

func (loggedWriteBackend) ListFormerTargets(context.Context, *Collection) ([]*Collection, error) {
	return nil, nil
}

func (b loggedWriteBackend) FindWrite(_ context.Context, request *WriteRequest, _ string) (WriteResult, error) {
	if result, isLogged := b.results[request.ResendID]; isLogged {
		return result, nil
	}
	return WriteResult{}, ErrWriteNotFound
}

func TestKeyedWriteFromBeforeALossIsNeitherAppliedNorAcknowledged(t *testing.T) {
	for _, header := range []string{"idempotency-key=", "client-request-id="} {
		for _, isAutomatic := range []bool{false, true} {
			collectionSchema, request := makeSchema(), makeInsert()
			if isAutomatic {
				collectionSchema.Fields[1].AutoID, request.FieldsData = true, request.FieldsData[1:]
			}
			_, backend := newTestServer(t, collectionSchema)
			enableProperty(backend, requestIDProperty)
			server, keys := NewServer(loggedWriteBackend{backend}), []string{"a", "b", "c"}
			for lossCount, key := range keys {
				for range 2 {
					_, err := server.Insert(addHeaders(t, header+key), request)
					require.NoError(t, err)
				}
				for _, earlierKey := range keys[:lossCount] {
					_, err := server.Insert(addHeaders(t, header+earlierKey), request)
					require.ErrorIs(t, err, ErrOutcomeUnknown)
				}
				require.Len(t, backend.mutations, lossCount+1)
				catalog.ChangeLossMark(backend.collection.Collection)
			}
		}
	}
}
