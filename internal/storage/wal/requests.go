package wal

import (
	"slices"

	"github.com/segue-db/segue/internal/format/chunk"
)

type chunkRequests struct {
	sequence uint64
	ids      []chunk.RequestID
}

// requestTable deduplicates appends. It has the ID of every request logged at or after start.
type requestTable struct {
	start     uint64
	sequences map[chunk.RequestID]uint64
	// chunks is in sequence order.
	chunks []chunkRequests
}

func (r *requestTable) indexRequests(index *chunk.Index) chunkRequests {
	if r.sequences == nil {
		r.sequences = map[chunk.RequestID]uint64{}
	}
	for _, id := range index.RequestIDs {
		r.sequences[id] = index.Sequence
	}
	return chunkRequests{index.Sequence, index.RequestIDs}
}

// addChunk adds the newest chunk, and evicts the oldest ones while the table exceeds limit.
func (r *requestTable) addChunk(index *chunk.Index, limit int) {
	r.chunks = append(r.chunks, r.indexRequests(index))
	for len(r.sequences) > limit && len(r.chunks) > 1 {
		for _, id := range r.chunks[0].ids {
			delete(r.sequences, id)
		}
		r.start = r.chunks[0].sequence + 1
		r.chunks[0] = chunkRequests{}
		r.chunks = r.chunks[1:]
	}
}

// prependChunks lowers start with consecutive older chunks, as far as they adjoin it and fit.
func (r *requestTable) prependChunks(indexes []*chunk.Index, limit int) {
	var older []chunkRequests
	for _, index := range slices.Backward(indexes) {
		if index.Sequence+1 != r.start || len(r.sequences)+len(index.RequestIDs) > limit {
			break
		}
		older = append(older, r.indexRequests(index))
		r.start = index.Sequence
	}
	slices.Reverse(older)
	r.chunks = append(older, r.chunks...)
}
