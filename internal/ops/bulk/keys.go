package bulk

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func appendKey(keys *column.Column, key int64) {
	if keys.Width > 0 {
		keys.AppendInt64(key)
	} else {
		keys.Append(strconv.AppendInt(nil, key, 10))
	}
}

// parseKey reverses appendKey. It returns 0 for a string that is no integer.
func parseKey(keys *column.Column, row int) int64 {
	if keys.Width > 0 {
		return keys.Int64(row)
	}
	key, _ := strconv.ParseInt(string(keys.Bytes(row)), 10, 64)
	return key
}

func appendSequentialKeys(keys *column.Column, firstKey int64, rowCount int) error {
	if firstKey > math.MaxInt64-int64(rowCount) {
		return fmt.Errorf("%d keys from %d exceed the range of int64; lower --first-key", rowCount, firstKey)
	}
	for row := range int64(rowCount) {
		appendKey(keys, firstKey+row)
	}
	return nil
}

// readStoredRows is readPage for the checks of files without keys.
func (i *importer) readStoredRows(ctx context.Context, keys keyRange, limit int) (column.Batch, bool, error) {
	stored, hasMore, err := i.client.readPage(ctx, i.collection, keys, limit)
	if isRefusal(err, milvusapi.ErrCollectionNotLoaded) {
		err = fmt.Errorf("%w, so its keys cannot be read; load it, or pass --first-key", err)
	}
	return stored, hasMore, err
}

// checkFirstKeyUnused refuses to number rows from 0 if the collection has rows of another file. The row
// with key 0 is written first, so it tells a repeated import from another one.
func (i *importer) checkFirstKeyUnused(ctx context.Context, rows column.Batch) error {
	stored, _, err := i.readStoredRows(ctx, keyRange{atLeast: getKey(rows.Keys(), 0)}, 1)
	if err != nil || stored.Len() == 0 {
		return err
	}
	for index := range rows {
		if !bytes.Equal(stored[index].Bytes(0), rows[index].Bytes(0)) {
			return i.newNumberingError()
		}
	}
	return nil
}

// checkKeysUnused refuses rows whose keys hold other values. Two files can begin with the same rows.
func (i *importer) checkKeysUnused(ctx context.Context, rows column.Batch) error {
	rowsByKey, err := i.findWritableRows(ctx, rows)
	if err == nil && len(rowsByKey) < rows.Len() {
		return i.newNumberingError()
	}
	return err
}

func (i *importer) newNumberingError() error {
	return fmt.Errorf("the file has no column %q, and numbering its rows from 0 could replace other rows of the collection; pass --first-key", i.collection.key.GetName())
}

// hashKeys returns the sorted hashes of keys.
func hashKeys(keys *column.Column) []uint64 {
	hashes := make([]uint64, keys.Len())
	for row := range hashes {
		hashes[row] = xxhash.Sum64(keys.Bytes(row))
	}
	slices.Sort(hashes)
	return hashes
}

func hasCommonHash(left, right []uint64) bool {
	for len(left) > 0 && len(right) > 0 {
		switch {
		case left[0] == right[0]:
			return true
		case left[0] < right[0]:
			left = left[1:]
		default:
			right = right[1:]
		}
	}
	return false
}
