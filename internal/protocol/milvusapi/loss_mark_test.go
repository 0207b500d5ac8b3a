package milvusapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestKeyedWriteAppliesOnceAfterEachLoss(t *testing.T) {
	for _, header := range []string{"idempotency-key=a", "client-request-id=a"} {
		for _, isAutomatic := range []bool{false, true} {
			collectionSchema, request := makeSchema(), makeInsert()
			if isAutomatic {
				collectionSchema.Fields[1].AutoID, request.FieldsData = true, request.FieldsData[1:]
			}
			server, backend := newTestServer(t, collectionSchema)
			enableProperty(backend, requestIDProperty)
			for lossCount := range 3 {
				for range 2 {
					_, err := server.Insert(addHeaders(t, header), request)
					require.NoError(t, err)
				}
				require.Len(t, backend.mutations, lossCount+1)
				catalog.ChangeLossMark(backend.collection.Collection)
			}
		}
	}
}

func TestKnownBugResendOfASavedWriteAppliesAgainAfterALoss(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	for range 2 {
		_, err := server.Insert(addHeaders(t, "idempotency-key=a"), makeInsert())
		require.NoError(t, err)
		catalog.ChangeLossMark(backend.collection.Collection)
	}
	var err error
	if len(backend.mutations) > 1 {
		err = fmt.Errorf("the write has applied %d times", len(backend.mutations))
	}
	knownbug.ExpectFailure(t, "BUG-803", err)
}
