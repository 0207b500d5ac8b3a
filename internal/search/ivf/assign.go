package ivf

import (
	"slices"
	"sync"

	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// assignBatchRows rows are scored against each tile of centers while it is in the cache.
	assignBatchRows = 16
	// A row goes to the nearest list of its assignGroupCount nearest groups.
	assignGroupCount = 12
)

// assignBatch is the scratch memory of Assign.
type assignBatch struct {
	scorers       [assignBatchRows]listScorer
	decodedVector []float32
	transformed   []float32
	codes         []int8
}

var assignBatchPool = sync.Pool{New: func() any { return new(assignBatch) }}

// Assign sets lists[i] to the list of row firstRow+i, on the calling goroutine.
func (c *Codebook) Assign(vectors column.Vectors, firstRow int, lists []uint32) {
	batch := assignBatchPool.Get().(*assignBatch)
	defer assignBatchPool.Put(batch)
	batch.transformed, batch.codes = resize(
		batch.transformed,
		c.CodeDimension,
	), resize(
		batch.codes,
		assignBatchRows*c.CodeDimension,
	)
	for part := range slices.Chunk(lists, assignBatchRows) {
		scorers := batch.scorers[:len(part)]
		for index := range scorers {
			rowCodes := batch.codes[index*c.CodeDimension:][:c.CodeDimension]
			c.TransformRow(vectors.DecodeRow(firstRow+index, &batch.decodedVector), batch.transformed)
			scorers[index].resetScorer(&c.groupTable, &c.nearest)
			scorers[index].setCodes(rowCodes, rabitq.QuantizeVector(batch.transformed, rowCodes))
		}
		c.scoreCenters(scorers)
		for index := range scorers {
			scorers[index].scoreGroups(assignGroupCount)
			part[index] = scorers[index].findBestList()
		}
		firstRow += len(part)
	}
}

func (c *Codebook) scoreCenters(scorers []listScorer) {
	for tile := range c.nearest.centerTiles {
		for index := range scorers {
			scorers[index].scoreCenterTile(tile)
		}
	}
}
