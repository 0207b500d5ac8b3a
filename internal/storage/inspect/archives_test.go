package inspect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/codec"
)

func TestCheckBucketWarnsOfACorruptRequestArchiveOrCheckpoint(t *testing.T) {
	store, _ := newTestBucket(t)
	keys := []string{"trim/checkpoints/0/0000000000000256", "trim/requests/0/0000000000000256"}
	data := chunk.EncodeRequestArchive(&chunk.RequestArchive{RequestIDs: make([][]chunk.RequestID, 256)})
	listWarnings := func() []string {
		for _, key := range keys {
			replaceObject(t, store, key, data)
		}
		result, err := CheckBucket(t.Context(), store)
		require.NoError(t, err)
		require.Empty(t, result.Problems)
		return listKeys(result.Warnings)
	}
	otherKeys := listWarnings()
	data[len(data)-1]++
	require.Equal(t, append(otherKeys, keys...), listWarnings())
}

func TestCheckBucketWarnsOfACorruptNameHistory(t *testing.T) {
	store, _ := newTestBucket(t)
	replaceObject(t, store, "name-history", []byte("corrupt"))
	result, err := CheckBucket(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, result.Problems)
	require.Contains(t, listKeys(result.Warnings), "name-history")
}

func TestDescribeKeyVerifiesABucketName(t *testing.T) {
	store, _ := newTestBucket(t)
	replaceObject(t, store, "bucket-names/segue", []byte("segue"))
	description, err := DescribeKey(t.Context(), codec.Set{}, store, "bucket-names/segue")
	require.NoError(t, err)
	require.Equal(t, "segue", description.Content)
	replaceObject(t, store, "bucket-names/segue", []byte("other"))
	_, err = DescribeKey(t.Context(), codec.Set{}, store, "bucket-names/segue")
	require.ErrorIs(t, err, format.ErrCorrupt)
}
