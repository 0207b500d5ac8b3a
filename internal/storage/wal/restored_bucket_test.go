package wal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestOnlyArchivesAboveTheEndOfTheirLogAreDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		storedEnd, trimPoint uint64
		isTrimPointCorrupt   bool
		expectedEnds         []uint64
	}{
		"moved":              {20, 12, false, []uint64{4, 8, 12}},
		"restored":           {8, 4, false, []uint64{4, 8}},
		"no stored end":      {0, 8, false, []uint64{4, 8}},
		"corrupt trim point": {9, 0, true, []uint64{4, 8}},
		"empty log":          {0, 0, false, nil},
	} {
		ctx, store := t.Context(), objstore.NewMemory()
		bucket := bucketLog{store, catalog.New(store), testLog}
		keys := slices.Concat(listArchiveKeys(testLog, 4), listArchiveKeys(testLog, 8), listArchiveKeys(testLog, 12))
		if test.isTrimPointCorrupt {
			keys = append(keys, catalog.FormatTrimKey(testLog))
		}
		for _, key := range keys {
			require.NoError(t, objstore.Create(ctx, store, key, []byte("value"), nil))
		}
		if test.storedEnd != 0 {
			require.NoError(t, bucket.catalog.NewLogEndWriter(testLog).RaiseEnd(ctx, test.storedEnd))
		}
		if test.trimPoint != 0 {
			_, err := bucket.catalog.RaiseTrimPoint(ctx, testLog, test.trimPoint)
			require.NoError(t, err)
		}
		require.NoError(t, DeleteDiscardedArchives(ctx, store), name)
		ends, err := bucket.listArchiveEnds(ctx)
		require.NoError(t, err)
		require.Equal(t, test.expectedEnds, ends, name)
	}
}
