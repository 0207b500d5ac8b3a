package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestFindOldFilesReadsTheObjects(t *testing.T) {
	store := objstore.NewMemory()
	newObject := func(kind format.Kind, version format.Version) []byte {
		return format.Seal(kind, version, format.NewObject(0))
	}
	newChunk := func(version uint32) []byte {
		data, _ := chunk.EncodeData(chunk.Identity{Sequence: 1}, nil, []*seguepb.LogRecord{
			{CollectionId: 1, Range: &seguepb.HashRange{End: 1}, RowCount: 1, Version: version, Data: []byte{1}},
		})
		return data
	}
	prefix := catalog.FormatDataPrefix(1)
	for key, data := range map[string][]byte{
		prefix + "old-index": newObject(format.KindIndex, 1), prefix + "new-index": newObject(format.KindIndex, 2),
		prefix + "codebook": newObject(format.KindCodebook, 1), prefix + "segment": []byte("PAR1"),
		catalog.FormatChunkKey(0, 1): newChunk(1), catalog.FormatChunkKey(1, 1): newChunk(2),
		catalog.FormatChunkKey(2, 1): chunk.EncodeFence(chunk.Identity{Log: 2, Sequence: 1}),
	} {
		_, err := store.Put(t.Context(), key, data, objstore.PutOptions{})
		require.NoError(t, err)
	}
	keys, err := FindOldFiles(t.Context(), store, 2)
	require.NoError(t, err)
	require.Equal(t, []string{prefix + "old-index", catalog.FormatChunkKey(0, 1)}, keys)
}
