package bulk

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// hashedKeyBit is set in every hashed key, and in no ID that a cluster allocates.
	hashedKeyBit = 1 << 62
	// directoryKeyMask has the bits of a hashed key that depend on the file's directory. The keys that a row gets in
	// all directories therefore form one range.
	directoryKeyMask = 1<<32 - 1
)

// keyHasher derives the keys of an auto-ID collection from the file's path, the row number and the row, so that a
// repeated import writes the same keys. journal/bulk-import.md has the alternatives.
type keyHasher struct{ nameHash, directoryHash uint64 }

// newKeyHasher returns nil if the rows of file get no hashed keys.
func (i *importer) newKeyHasher(file *input) (*keyHasher, error) {
	if i.hasKeys(file) || !i.collection.key.GetAutoId() || i.options.FirstKey != nil {
		return nil, nil
	}
	directory, err := filepath.Abs(filepath.Dir(file.file.Name()))
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	return &keyHasher{xxhash.Sum64String(filepath.Base(file.file.Name())), xxhash.Sum64String(directory)}, err
}

func (h *keyHasher) hashRow(rows column.Batch, row int, rowNumber int64) int64 {
	var digest xxhash.Digest
	var encoded [8]byte
	writeInteger := func(value int64) {
		binary.LittleEndian.PutUint64(encoded[:], uint64(value))
		_, _ = digest.Write(encoded[:])
	}
	digest.ResetWithSeed(h.nameHash)
	writeInteger(rowNumber)
	for index := 1; index < len(rows); index++ {
		writeInteger(int64(len(rows[index].Bytes(row))))
		_, _ = digest.Write(rows[index].Bytes(row))
	}
	return int64(digest.Sum64()>>2 ^ h.directoryHash&directoryKeyMask | hashedKeyBit)
}

// hashFirstRow returns the first row of file with its hashed key, or nil if it gets none.
func (i *importer) hashFirstRow(file *input) (row column.Batch, key int64, err error) {
	hasher, err := i.newKeyHasher(file)
	if hasher == nil || err != nil || !file.hasRows {
		return nil, 0, err
	}
	first, err := file.readChunk(1)
	if err != nil {
		return nil, 0, err
	}
	builder := newRowBuilder(i.collection.schema, true)
	builder.partitions = file.partitions
	if err := first.decodeRows(builder); err != nil {
		return nil, 0, err
	}
	key = hasher.hashRow(builder.rows, 0, builder.rowNumbers[0])
	appendKey(builder.rows.Keys(), key)
	return builder.rows, key, nil
}

// checkFilesNotMoved refuses a file whose first row the collection has only from a directory outside this import.
// That is either a moved file, whose rows would be duplicated, or another file with an equal name and first row.
func (i *importer) checkFilesNotMoved(ctx context.Context) error {
	isFirstKey := map[string]bool{}
	var hashedPaths []string
	err := i.visitInputs(i.options.Paths, func(file *input) error {
		row, _, err := i.hashFirstRow(file)
		if row != nil {
			isFirstKey[string(row.Keys().Bytes(0))], hashedPaths = true, append(hashedPaths, file.file.Name())
		}
		return err
	})
	if err != nil {
		return err
	}
	return i.visitInputs(hashedPaths, func(file *input) error {
		row, key, err := i.hashFirstRow(file)
		if row == nil {
			return err
		}
		storedKeys, err := i.listCopies(ctx, row, key)
		isForeign := func(storedKey string) bool { return !isFirstKey[storedKey] }
		if !slices.ContainsFunc(storedKeys, isForeign) || slices.Contains(storedKeys, string(row.Keys().Bytes(0))) {
			return err
		}
		return errors.New("the collection has this first row from an equally named file in another directory, " +
			"or from an earlier release of seguectl; to repeat that import, use that directory and release; " +
			"to add the rows as new ones, rename the file or pass --first-key")
	})
}

// listCopies returns the keys under which the collection has row, whose hashed key is key, from any directory.
func (i *importer) listCopies(ctx context.Context, row column.Batch, key int64) (storedKeys []string, err error) {
	bounds := schema.NewColumn(i.collection.key)
	appendKey(&bounds, key&^directoryKeyMask)
	appendKey(&bounds, key|directoryKeyMask)
	keys := keyRange{atLeast: getKey(&bounds, 0), atMost: getKey(&bounds, 1)}
	for {
		stored, hasMore, err := i.readStoredRows(ctx, keys, firstPageRows)
		for index := range stored.Len() {
			isEqual := func(left, right column.Column) bool { return bytes.Equal(left.Bytes(index), right.Bytes(0)) }
			if slices.EqualFunc(stored[1:], row[1:], isEqual) {
				storedKeys = append(storedKeys, string(stored.Keys().Bytes(index)))
			}
		}
		if !hasMore || err != nil {
			return storedKeys, err
		}
		keys.above = getKey(stored.Keys(), stored.Len()-1)
	}
}
