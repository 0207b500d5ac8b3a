package executor

import (
	"context"
	"slices"

	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// coldReader reads the wide values of a request's best rows in batches, on a node whose files exceed its memory.
type coldReader struct {
	// ctx is nil on other nodes.
	ctx   context.Context
	batch filecache.ColdBatch
	// copied has the values that the request has used only through verified copies.
	copied map[storedValue]struct{}
}

type storedValue struct {
	storedRow
	columnIndex int
}

var _ ivf.VectorLoader = (*executor)(nil)

// The conversion fails to compile unless a batch holds the vectors of one call.
const _ = uint(filecache.MaxColdValues - ivf.MaxLoadedVectors)

func (e *executor) startColdReads(ctx context.Context) {
	if slices.ContainsFunc(e.views, func(view *shard.View) bool { return view.GetFiles().HasColdValues() }) {
		e.cold.ctx = ctx
	}
}

func (c *coldReader) reset() {
	if c.ctx == nil {
		return
	}
	c.ctx = nil
	c.batch.Reset()
	if len(c.copied) > maxPooledRows {
		c.copied = nil
	}
	clear(c.copied)
}

func (c *coldReader) markCopied(value storedValue) {
	if c.copied == nil {
		c.copied = map[storedValue]struct{}{}
	}
	c.copied[value] = struct{}{}
}

// verifyValue must not read the mapped bytes of a copied value, which would load them from the disk again.
func (c *coldReader) verifyValue(value storedValue) error {
	if _, isCopied := c.copied[value]; isCopied {
		return value.part.VerifyLocation(value.columnIndex, value.row)
	}
	return value.part.VerifyValue(value.columnIndex, value.row)
}

// LoadVectors implements ivf.VectorLoader.
func (e *executor) LoadVectors(hits []ivf.Hit, vectors [][]byte) {
	columnIndex := filter.GetColumnIndex(e.schema, e.request.GetSearch().GetFieldId())
	e.cold.batch.Reset()
	for _, hit := range hits {
		if part, row := e.locateHit(hit); part != nil {
			part.AddColdValue(&e.cold.batch, columnIndex, row)
		} else {
			e.cold.batch.AddValue(nil, nil, 0)
		}
	}
	for index, data := range e.cold.batch.ReadValues(e.cold.ctx) {
		if data == nil {
			continue
		}
		vectors[index] = data
		// The output can read the mapped bytes.
		if part, row := e.locateHit(hits[index]); !slices.Contains(e.outputs, columnIndex) {
			e.cold.markCopied(storedValue{storedRow{part, row}, columnIndex})
		}
	}
}

// copyColdValues appends the values of rows to the column at index output of the response.
func (e *executor) copyColdValues(output int, rows []storedRow) {
	columnIndex := e.outputs[output]
	e.cold.batch.Reset()
	for _, stored := range rows {
		stored.part.AddColdValue(&e.cold.batch, columnIndex, stored.row)
	}
	for index, data := range e.cold.batch.ReadValues(e.cold.ctx) {
		stored := rows[index]
		if data == nil {
			stored.part.CopyValue(&e.columns[output], columnIndex, stored.row)
			continue
		}
		e.columns[output].Append(data)
		// The key and the filter have used the mapped bytes.
		if columnIndex != 0 && e.program.GetColumns()&filter.GetColumnSet(columnIndex) == 0 {
			e.cold.markCopied(storedValue{stored, columnIndex})
		}
	}
}
