package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestDeletionOfARecordDuringItsClaimIsDamageUnlessItWasPurged(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		store := objstore.NewMemory()
		catalog, header := New(store), &seguepb.RecordHeader{Revision: 1, Epoch: 1}
		directory := &seguepb.Directory{Header: header, Collections: map[string]uint64{"items": 1}}
		if isPurged {
			directory = &seguepb.Directory{Header: header, DroppedCollectionIds: []uint64{1}}
		}
		_, err := catalog.write(t.Context(), directoryLocation, directory, "")
		require.NoError(t, err)
		_, err = catalog.write(t.Context(), locateCollection(1), &seguepb.CollectionRecord{Header: header, Id: 1}, "")
		require.NoError(t, err)
		store.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && request.Key == FormatCollectionKey(1) {
				if err := store.Delete(ctx, request.Key); err != nil {
					return err
				}
			}
			return apply()
		})
		mirror, err := LoadMirror(t.Context(), catalog, 2)
		require.NoError(t, err)
		require.Equal(t, isPurged, mirror.CheckIntact(1) == nil)
		require.Equal(t, isPurged, mirror.GetCollection(1) == nil)
	}
}
