package executor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// MaxResponseBytes bounds the values in one response, unless it has one row: a write can store a larger one.
const MaxResponseBytes = 100 << 20

const (
	// outputBatchHits is the number of hits whose cache misses overlap.
	outputBatchHits = filecache.MaxColdValues
	// maxPrefetchedBytes is the part of a value that is prefetched. The processor streams the rest.
	maxPrefetchedBytes = 128
	// maxUnreservedBytes is the largest result that is copied without being measured and reserved first.
	maxUnreservedBytes = 128 << 10
)

// ResultReserver admits the memory of a large result before it is copied.
type ResultReserver interface {
	// ReserveResult must not block. If it returns false, the read fails.
	ReserveResult(resultBytes int) bool
}

// ResultReserverKey is the context key of an optional ResultReserver.
type ResultReserverKey struct{}

var errNoResultMemory = errors.New("no memory is free for the result")

// newTooLargeError has a text that proxies recognize, to repeat the read in parts.
func newTooLargeError(rowCount int) error {
	return newInvalidError("the result of %d rows exceeds the limit of %d bytes; "+
		"lower the limit or select fewer output fields", rowCount, MaxResponseBytes)
}

// storedRow is the location of a hit's values.
type storedRow struct {
	part *shard.Part
	row  int
}

// copyOutputs copies the output fields of hits into the response.
func (e *executor) copyOutputs(ctx context.Context) error {
	e.startColumns()
	rows, totalBytes := make([]storedRow, 0, outputBatchHits), 0
	for hits := range slices.Chunk(e.hits, outputBatchHits) {
		rows = e.locateHits(rows[:0], hits)
		byteCount := e.prefetchValues(rows)
		if totalBytes <= maxUnreservedBytes && totalBytes+byteCount > maxUnreservedBytes {
			if err := e.reserveColumns(ctx); err != nil {
				return err
			}
		}
		totalBytes += byteCount
		if e.checkpoint.ShouldStop(time.Duration(250*len(rows)*len(e.outputs) + byteCount/4)) {
			return e.checkpoint.Err()
		}
		for output, columnIndex := range e.outputs {
			if e.cold.ctx != nil && e.residency.columns&filter.GetColumnSet(columnIndex) == 0 {
				e.copyColdValues(output, rows)
				continue
			}
			for _, stored := range rows {
				stored.part.CopyValue(&e.columns[output], columnIndex, stored.row)
			}
		}
		if err := e.verifyRows(rows); err != nil {
			return err
		}
	}
	for output, values := range e.columns {
		data := e.response.Columns[output]
		data.FieldId, data.Width = values.FieldID, uint32(values.Width)
		data.Data, data.Offsets, data.Nulls = values.Data, values.Offsets, values.Nulls
	}
	return nil
}

// reserveColumns checks the size of the whole result, and gives the columns their final capacity.
func (e *executor) reserveColumns(ctx context.Context) error {
	columnBytes, totalBytes := make([]int, len(e.outputs)), 0
	for _, hit := range e.hits {
		part, row := e.locateHit(hit)
		for output, columnIndex := range e.outputs {
			byteCount := len(part.GetValue(columnIndex, row))
			columnBytes[output] += byteCount
			totalBytes += byteCount
			if e.columns[output].Width == 0 {
				totalBytes += 4
			}
		}
		if totalBytes > MaxResponseBytes && len(e.hits) > 1 {
			return newTooLargeError(len(e.hits))
		}
		if e.checkpoint.ShouldStop(rowTime * time.Duration(len(e.outputs))) {
			return e.checkpoint.Err()
		}
	}
	if reserver, isSet := ctx.Value(ResultReserverKey{}).(ResultReserver); isSet &&
		!reserver.ReserveResult(totalBytes) {
		return errNoResultMemory
	}
	for output := range e.columns {
		values := &e.columns[output]
		values.Data = slices.Grow(values.Data, max(columnBytes[output]-len(values.Data), 0))
	}
	return nil
}

// verifyRows checks each value of rows that the read has returned, filtered on or scored. It follows their use,
// because an evicted page is read from the disk again.
func (e *executor) verifyRows(rows []storedRow) error {
	selecting, returned := e.listUsedColumns()
	columns := (selecting | returned) &^ e.residency.getColumns()
	if columns == 0 {
		return nil
	}
	for columnIndex := range e.schema.GetFields() {
		if columns&filter.GetColumnSet(columnIndex) == 0 {
			continue
		}
		for _, stored := range rows {
			if err := e.cold.verifyValue(storedValue{stored, columnIndex}); err != nil {
				return err
			}
		}
	}
	return nil
}

// startColumns sets columns to empty ones, in the memory of the pooled response.
func (e *executor) startColumns() {
	e.response.Columns = slices.Grow(e.response.Columns, len(e.outputs))[:len(e.outputs)]
	for output, columnIndex := range e.outputs {
		layout := &e.views[0].GetUnflushedPart().Table.Columns[columnIndex]
		initialBytes := min(len(e.hits)*layout.Width, maxUnreservedBytes)
		if e.response.Columns[output] == nil {
			e.response.Columns[output] = &seguepb.ColumnData{}
		}
		data := e.response.Columns[output]
		e.columns = append(e.columns, column.Column{
			FieldID: layout.FieldID, Width: layout.Width,
			Data: slices.Grow(data.Data[:0], initialBytes), Offsets: data.Offsets[:0],
		})
	}
}

// locateHits appends the rows of hits, and prefetches their offsets and null flags.
func (e *executor) locateHits(rows []storedRow, hits []ivf.Hit) []storedRow {
	for _, hit := range hits {
		part, row := e.locateHit(hit)
		rows = append(rows, storedRow{part, row})
		for _, columnIndex := range e.outputs {
			values := &part.Table.Columns[columnIndex]
			if len(values.Offsets) > 0 {
				simd.PrefetchValue(&values.Offsets[values.GetStoredRow(row)])
			}
			if len(values.Nulls) > 0 {
				simd.PrefetchValue(&values.Nulls[values.GetStoredRow(row)])
			}
		}
	}
	return rows
}

// prefetchValues returns the size of the values of rows in the response.
func (e *executor) prefetchValues(rows []storedRow) (byteCount int) {
	for output, columnIndex := range e.outputs {
		for _, stored := range rows {
			value := stored.part.GetValue(columnIndex, stored.row)
			simd.Prefetch(value[:min(len(value), maxPrefetchedBytes)])
			byteCount += len(value)
		}
		if e.columns[output].Width == 0 {
			byteCount += 4 * len(rows)
		}
	}
	return byteCount
}
