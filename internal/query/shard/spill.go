package shard

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// A tail that lacks heap is spilled: its large vector columns and columns of variable width then grow in files of the
// cache disk. The keys stay on the heap, because the key index compares them without a verification.
// See journal/search/memory-per-row.md.

const (
	// minSpilledBytes is the size from which a column of a spilled tail has a file.
	minSpilledBytes = 256 << 10
	// spilledPageShift gives a vector column one page.
	spilledPageShift = 31
)

// ErrSpillFailed reports that the cache disk cannot hold the unflushed rows. The replica is unchanged.
var ErrSpillFailed = errors.New("the cache disk cannot hold the unflushed rows")

// spillFiles is the files of one tail. The fileSet of each state with that tail holds a reference. Only the writer of the
// tail uses the other fields before the last release.
type spillFiles struct {
	references atomic.Int32
	// createFile is nil until the tail is spilled.
	createFile func() (*filecache.GrowingFile, error)
	// byColumn is keyed by column index.
	byColumn map[int]*filecache.GrowingFile
	// unused has the files of the columns that have returned to the heap. Earlier views read them, and the next spill
	// extends them.
	unused map[int]unusedFile
}

// unusedFile has the first sizeBytes of its column.
type unusedFile struct {
	*filecache.GrowingFile
	sizeBytes int
}

// release accepts nil.
func (s *spillFiles) release() {
	if s != nil && s.references.Add(-1) == 0 {
		for _, file := range s.byColumn {
			file.Close()
		}
		for _, file := range s.unused {
			file.Close()
		}
	}
}

// spilledRows describes the columns of one snapshot that are in files.
type spilledRows struct {
	verifier filecache.BlockVerifier
	// isInFile is indexed by column, and may be shorter than the columns. columns is its ColumnSet.
	isInFile []bool
	columns  filter.ColumnSet
}

// hasColumn accepts nil.
func (s *spilledRows) hasColumn(columnIndex int) bool {
	return s != nil && columnIndex < len(s.isInFile) && s.isInFile[columnIndex]
}

// IsSpilled reports whether SpillUnflushedRows is in effect. A load or RestoreSpilledRows can end that.
func (r *Replica) IsSpilled() bool {
	view := r.view.Load()
	return view != nil && view.GetUnflushedPart().spilled != nil
}

// SpillUnflushedRows moves the large unflushed columns, and their later rows, from the heap to the cache disk.
func (r *Replica) SpillUnflushedRows() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == nil {
		return ErrNotLoaded
	}
	return r.runGuarded(func() error {
		err := r.spillTail(r.state.tail)
		r.publishLocked()
		return err
	})
}

// spillTail leaves a tail without files unspilled if it fails.
func (r *Replica) spillTail(t *tail) error {
	if r.config.SpillCache == nil {
		return ErrSpillFailed
	}
	t.files.createFile = func() (*filecache.GrowingFile, error) { return r.config.SpillCache.CreateGrowingFile(r.files) }
	err := t.reserveColumns(func(int) int { return 0 })
	if t.snapshot = nil; err != nil && len(t.files.byColumn) == 0 {
		t.files.createFile = nil
	}
	return err
}

// RestoreSpilledRows reverses SpillUnflushedRows. It returns memory.ErrExhausted, and does nothing, unless the budget of
// ctx has the capacity for the spilled rows and extraBytes.
func (r *Replica) RestoreSpilledRows(ctx context.Context, extraBytes int64) error {
	view := r.view.Load()
	if view == nil {
		return ErrNotLoaded
	}
	return runRestoration(ctx, memory.Required, view.GetUnflushedPart(), int(extraBytes), func() error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.state == nil {
			return ErrNotLoaded
		}
		return r.runGuarded(func() error {
			r.state.tail.restoreColumns()
			r.publishLocked()
			return nil
		})
	})
}

// runRestoration calls restore if the heap has the capacity for the spilled columns of part and extraBytes.
func runRestoration(
	ctx context.Context, priority memory.Priority, part *Part, extraBytes int, restore func() error,
) error {
	var contiguousBytes, pagedBytes int
	for index := range part.Table.Columns {
		if part.spilled.hasColumn(index) {
			contiguousBytes += len(part.Table.Columns[index].Data)
			pagedBytes += part.RowCount * int(part.Vectors[index].Vectors.RowBytes)
		}
	}
	if err := memory.CheckContiguousCapacity(ctx, contiguousBytes); err != nil {
		return err
	}
	return memory.RunAllocation(ctx, priority, contiguousBytes+pagedBytes+extraBytes, restore)
}

// restoreColumns copies the columns that are in files to the heap, and ends the spill.
func (t *tail) restoreColumns() {
	spilled := t.takeSnapshot()
	for columnIndex := range t.files.byColumn {
		values, vectors := &t.Table.Columns[columnIndex], &t.Vectors[columnIndex].Vectors
		if vectors.Dimension == 0 {
			values.Data = append(make([]byte, 0, len(values.Data)), values.Data...)
			continue
		}
		restored := newTailVectors(vectors.Encoding, int(vectors.RowBytes))
		for row := range t.rowCount {
			reserveVector(&restored, row)
			copy(restored.Bytes(row), vectors.Bytes(row))
		}
		*vectors = restored
	}
	for columnIndex, file := range t.files.byColumn {
		t.files.unused[columnIndex] = unusedFile{file, t.countColumnBytes(columnIndex)}
	}
	clear(t.files.byColumn)
	t.files.createFile, t.snapshot = nil, nil
	spilled.verifySpilledRows(0, t.rowCount)
}

// canSpill reports whether a column may be in a file.
func (s *RowSet) canSpill(columnIndex int) bool {
	return columnIndex > 0 && (s.Table.Columns[columnIndex].Width == 0 || s.Vectors[columnIndex].Vectors.Dimension > 0)
}

// countColumnBytes returns the size of the stored values of a column.
func (t *tail) countColumnBytes(columnIndex int) int {
	return len(t.Table.Columns[columnIndex].Data) + t.rowCount*int(t.Vectors[columnIndex].Vectors.RowBytes)
}

// needsFile reports whether a column is in a file once it has requiredBytes.
func (t *tail) needsFile(columnIndex, requiredBytes int) bool {
	return t.files.createFile != nil && requiredBytes >= minSpilledBytes && t.canSpill(columnIndex)
}

// reserveFile gives a column a file with the capacity for requiredBytes, and copies its rows there if it is new.
func (t *tail) reserveFile(columnIndex, requiredBytes int) (err error) {
	file, isInFile := t.files.byColumn[columnIndex]
	unused, isReused := t.files.unused[columnIndex]
	if isReused {
		file = unused.GrowingFile
	} else if !isInFile {
		if file, err = t.files.createFile(); err != nil {
			return fmt.Errorf("%w: %w", ErrSpillFailed, err)
		}
	}
	data, err := file.Reserve(requiredBytes)
	if err != nil {
		if !isInFile && !isReused {
			file.Close()
		}
		return fmt.Errorf("%w: %w", ErrSpillFailed, err)
	}
	delete(t.files.unused, columnIndex)
	t.files.byColumn[columnIndex], t.snapshot = file, nil
	values, vectors := &t.Table.Columns[columnIndex], &t.Vectors[columnIndex].Vectors
	parts, sizeBytes := append([][]byte{values.Data}, vectors.Pages...), t.countColumnBytes(columnIndex)
	for offset := 0; !isInFile && offset < sizeBytes; parts = parts[1:] {
		storedBytes := min(max(unused.sizeBytes-offset, 0), len(parts[0]))
		offset += storedBytes + copy(data[offset+storedBytes:sizeBytes], parts[0][storedBytes:])
	}
	if vectors.Dimension == 0 {
		values.Data = data[:sizeBytes]
	} else {
		*vectors = column.NewPagedVectors(vectors.Encoding, int(vectors.RowBytes), spilledPageShift)
		vectors.Pages = [][]byte{data}
	}
	return nil
}

// sealFiles returns nil unless the tail is spilled.
func (t *tail) sealFiles() *spilledRows {
	if t.files.createFile == nil {
		return nil
	}
	sealed := &spilledRows{isInFile: make([]bool, len(t.Table.Columns))}
	for columnIndex, file := range t.files.byColumn {
		sealed.verifier = file.Seal(t.countColumnBytes(columnIndex), sealed.verifier)
		sealed.isInFile[columnIndex] = true
		sealed.columns |= filter.GetColumnSet(columnIndex)
	}
	return sealed
}

// verifySpilledRows checks the values of the rows [first, end) that are in files.
func (s *RowSet) verifySpilledRows(first, end int) {
	for columnIndex := 0; s.spilled != nil && first < end && columnIndex < len(s.Table.Columns); columnIndex++ {
		if s.spilled.hasColumn(columnIndex) {
			_ = s.verifyValues(columnIndex, first, end)
		}
	}
}
