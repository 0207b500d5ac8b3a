package executor

import (
	"math/rand/v2"
	"slices"

	"github.com/segue-db/segue/internal/search/ivf"
)

const (
	maxSampleSize = 64
	// drawsPerSampledRow bounds the work in a shard whose rows are mostly dead or large.
	drawsPerSampledRow = 4
)

// sampleRows sets hits to at most ReadRequest.sample_size distinct random live rows. All their values together fit into
// maxUnreservedBytes, so a lookup of their keys is a small read.
func (e *executor) sampleRows() {
	rowCount, totalBytes := 0, 0
	for index := range e.sources {
		rowCount += e.sources[index].rowCount
	}
	sampleSize := int(min(e.request.GetSampleSize(), maxSampleSize))
	for range drawsPerSampledRow * sampleSize {
		if rowCount == 0 || len(e.hits) == sampleSize {
			return
		}
		sourceIndex, row := 0, rand.IntN(rowCount)
		for ; row >= e.sources[sourceIndex].rowCount; sourceIndex++ {
			row -= e.sources[sourceIndex].rowCount
		}
		hit := ivf.Hit{Source: uint32(sourceIndex), Row: uint32(row)}
		if !e.sources[sourceIndex].isLive(hit.Row) || slices.Contains(e.hits, hit) {
			continue
		}
		part, partRow := e.locateHit(hit)
		rowBytes := 0
		for columnIndex := range e.schema.GetFields() {
			rowBytes += len(part.GetValue(columnIndex, partRow))
		}
		if totalBytes+rowBytes <= maxUnreservedBytes {
			e.hits, totalBytes = append(e.hits, hit), totalBytes+rowBytes
		}
	}
}
