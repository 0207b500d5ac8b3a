package bulk

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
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
	// sampleRowCount rows identify a moved file, also if some of them were corrected or updated since.
	sampleRowCount = 16
)

// keyHasher derives the keys of an auto-ID collection from the file's path, the row number and the row, so that a
// repeated import writes the same keys. journal/bulk-import.md has the alternatives.
type keyHasher struct{ nameHash, directoryHash uint64 }

// newKeyHasher returns nil if the rows of file get no hashed keys.
func (i *importer) newKeyHasher(file *input) (*keyHasher, error) {
	if i.hasKeys(file) || !i.collection.key.GetAutoId() || i.options.FirstKey != nil {
		return nil, nil
	}
	// Symbolic links stay unresolved, so that the same command always writes the same keys.
	directory, err := filepath.Abs(filepath.Dir(file.file.Name()))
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

// hashFirstRows returns the first rows of file and their hashed keys, if they get any.
func (i *importer) hashFirstRows(file *input) (rows column.Batch, keys []int64, err error) {
	hasher, err := i.newKeyHasher(file)
	if hasher == nil || err != nil || !file.hasRows {
		return nil, nil, err
	}
	first, err := file.readChunk(i.options.chunkBytes)
	if err != nil {
		return nil, nil, err
	}
	builder := newRowBuilder(i.collection.schema, true)
	builder.partitions = file.partitions
	if err := first.decodeRows(builder); err != nil {
		return nil, nil, err
	}
	for row := range min(len(builder.rowNumbers), sampleRowCount) {
		keys = append(keys, hasher.hashRow(builder.rows, row, builder.rowNumbers[row]))
	}
	return builder.rows, keys, nil
}

// checkFilesNotMoved refuses a file if the collection has one of its first rows only from a directory outside this
// import. That is either a moved file, whose rows would be duplicated, or another file with an equal name and row.
func (i *importer) checkFilesNotMoved(ctx context.Context) error {
	isImported, pathsByFirstRange := map[int64]bool{}, map[int64][]string{}
	var hashedPaths []string
	err := i.visitInputs(i.options.Paths, func(file *input) error {
		_, keys, err := i.hashFirstRows(file)
		if len(keys) == 0 || isImported[keys[0]] {
			return err
		}
		for _, key := range keys {
			isImported[key] = true
		}
		path, firstRange := file.file.Name(), keys[0]&^directoryKeyMask
		for _, other := range pathsByFirstRange[firstRange] {
			if os.SameFile(i.surveyedFiles[path].info, i.surveyedFiles[other].info) {
				return fmt.Errorf("%s is the same file, whose rows would be duplicated; omit one path", other)
			}
		}
		pathsByFirstRange[firstRange] = append(pathsByFirstRange[firstRange], path)
		hashedPaths = append(hashedPaths, path)
		return nil
	})
	if err != nil {
		return err
	}
	return i.visitInputs(hashedPaths, func(file *input) error {
		rows, keys, err := i.hashFirstRows(file)
		for row, key := range keys {
			storedKeys, listError := i.listCopies(ctx, rows, row, key)
			if listError != nil || slices.Contains(storedKeys, key) {
				return listError
			}
			if slices.ContainsFunc(storedKeys, func(storedKey int64) bool { return !isImported[storedKey] }) {
				err = errors.New("the collection has some of these rows from an equally named file in another " +
					"directory, or from an earlier release of seguectl; to repeat that import, use that path and " +
					"release; to add the rows as new ones, rename the file or pass --first-key")
			}
		}
		return err
	})
}

// listCopies returns the keys under which the collection has a row, whose hashed key is key, from any directory.
func (i *importer) listCopies(ctx context.Context, rows column.Batch, row int, key int64) (storedKeys []int64, err error) {
	bounds := schema.NewColumn(i.collection.key)
	appendKey(&bounds, key&^directoryKeyMask)
	appendKey(&bounds, key|directoryKeyMask)
	keys := keyRange{atLeast: getKey(&bounds, 0), atMost: getKey(&bounds, 1)}
	err = i.visitStoredRows(ctx, keys, func(stored column.Batch, index int) {
		if hasEqualValues(stored, index, rows, row) {
			storedKeys = append(storedKeys, parseKey(stored.Keys(), index))
		}
	})
	return storedKeys, err
}

func (i *importer) visitStoredRows(ctx context.Context, keys keyRange, visit func(column.Batch, int)) error {
	for {
		stored, hasMore, err := i.readStoredRows(ctx, keys, lookupKeyCount+1)
		for index := range stored.Len() {
			visit(stored, index)
		}
		if !hasMore || err != nil {
			return err
		}
		keys.above = getKey(stored.Keys(), stored.Len()-1)
	}
}
