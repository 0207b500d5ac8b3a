package executor

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

// MaxResponseBytes bounds the values in one response.
const MaxResponseBytes = 100 << 20

const maxPrefetchedHits = 128

func newTooLargeError(rowCount int) error {
	return newInvalidError("the result of %d rows exceeds the limit of %d bytes; lower the limit or select fewer output fields", rowCount, MaxResponseBytes)
}

// copyOutputs copies the output fields of hits into the response.
func (e *executor) copyOutputs() error {
	totalBytes := 0
	for output, index := range e.outputs {
		layout := &e.views[0].GetUnflushedPart().Table.Columns[index]
		values := column.Column{FieldID: layout.FieldID, Width: layout.Width}
		size := len(e.hits) * values.Width
		for _, hit := range e.hits[:min(len(e.hits), maxPrefetchedHits)] {
			value := e.getValue(hit, index)
			simd.Prefetch(value[:min(len(value), 1)])
		}
		if values.Width == 0 {
			for _, hit := range e.hits {
				size += len(e.getValue(hit, index))
			}
			values.Offsets = make([]uint32, 0, len(e.hits)+1)
		}
		if totalBytes += size + 4*cap(values.Offsets); totalBytes > MaxResponseBytes {
			return newTooLargeError(len(e.hits))
		}
		if e.response.Columns = slices.Grow(e.response.Columns, 1)[:output+1]; e.response.Columns[output] == nil {
			e.response.Columns[output] = &seguepb.ColumnData{}
		}
		data := e.response.Columns[output]
		values.Data = slices.Grow(data.Data[:0], size)
		for _, hit := range e.hits {
			if e.checkpoint.ShouldStop(time.Duration(100 + size/len(e.hits)/4)) {
				return e.checkpoint.Err()
			}
			part, row := e.locateHit(hit)
			part.CopyValue(&values, index, row)
		}
		data.FieldId, data.Width, data.Data, data.Offsets, data.Nulls = values.FieldID, uint32(values.Width), values.Data, values.Offsets, values.Nulls
	}
	return nil
}
