package bulk

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// hashedKeyBit is set in every hashed key, and in no ID that a cluster allocates.
const hashedKeyBit = 1 << 62

func appendKey(keys *column.Column, key int64) {
	if keys.Width > 0 {
		keys.AppendInt64(key)
	} else {
		keys.Append(strconv.AppendInt(nil, key, 10))
	}
}

// appendHashedKeys derives the keys of an auto-ID collection from the file name, the row number and the
// row, so that a repeated import writes the same keys. journal/bulk-import.md has the alternatives.
func appendHashedKeys(rows column.Batch, fileName string, rowNumbers []int64) {
	var digest xxhash.Digest
	var encoded [8]byte
	seed := xxhash.Sum64String(fileName)
	writeInteger := func(value int64) {
		binary.LittleEndian.PutUint64(encoded[:], uint64(value))
		_, _ = digest.Write(encoded[:])
	}
	for row, rowNumber := range rowNumbers {
		digest.ResetWithSeed(seed)
		writeInteger(rowNumber)
		for index := 1; index < len(rows); index++ {
			writeInteger(int64(len(rows[index].Bytes(row))))
			_, _ = digest.Write(rows[index].Bytes(row))
		}
		appendKey(rows.Keys(), int64(digest.Sum64()>>2|hashedKeyBit))
	}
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

// checkFirstKeyUnused refuses to number rows from 0 if the collection has rows of another file. The row
// with key 0 is written first, so it tells a repeated import from another one.
func (i *importer) checkFirstKeyUnused(ctx context.Context, rows column.Batch) error {
	stored, _, err := i.client.readPage(ctx, i.collection, keyRange{atLeast: getKey(rows.Keys(), 0)}, 1)
	if isRefusal(err, milvusapi.ErrCollectionNotLoaded) {
		return fmt.Errorf("%w, so its keys cannot be read; pass --first-key", err)
	}
	if err != nil || stored.Len() == 0 {
		return err
	}
	for index := range rows {
		if !bytes.Equal(stored[index].Bytes(0), rows[index].Bytes(0)) {
			return fmt.Errorf("the file has no column %q, and numbering its rows from 0 could replace other rows of the collection; pass --first-key", i.collection.key.GetName())
		}
	}
	return nil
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
