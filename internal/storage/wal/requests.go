package wal

import (
	"slices"

	"github.com/segue-db/segue/internal/format/chunk"
)

// RequestIDPrefixBytes is the part of a request ID that Request.MatchesIDPrefix compares.
const RequestIDPrefixBytes = 8

type requestIDPrefix [RequestIDPrefixBytes]byte

type loggedRequest struct {
	id       chunk.RequestID
	sequence uint64
}

type chunkRequests struct {
	sequence uint64
	ids      []chunk.RequestID
}

// requestTable deduplicates appends. It has the ID of every request logged at or after start.
type requestTable struct {
	start    uint64
	byPrefix map[requestIDPrefix]loggedRequest
	// chunks is in sequence order.
	chunks []chunkRequests
}

// findRequest returns the logged request with id, or with its prefix if matchesPrefix is set.
func (r *requestTable) findRequest(id chunk.RequestID, matchesPrefix bool) (loggedRequest, bool) {
	logged, exists := r.byPrefix[requestIDPrefix(id[:])]
	return logged, exists && (matchesPrefix || logged.id == id)
}

func (r *requestTable) indexRequests(index *chunk.Index) chunkRequests {
	if r.byPrefix == nil {
		r.byPrefix = map[requestIDPrefix]loggedRequest{}
	}
	for _, id := range index.RequestIDs {
		r.byPrefix[requestIDPrefix(id[:])] = loggedRequest{id, index.Sequence}
	}
	return chunkRequests{index.Sequence, index.RequestIDs}
}

// addChunk adds the newest chunk, and evicts the oldest ones while the table exceeds limit.
func (r *requestTable) addChunk(index *chunk.Index, limit int) {
	r.chunks = append(r.chunks, r.indexRequests(index))
	for len(r.byPrefix) > limit && len(r.chunks) > 1 {
		for _, id := range r.chunks[0].ids {
			delete(r.byPrefix, requestIDPrefix(id[:]))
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
		if index.Sequence+1 != r.start || len(r.byPrefix)+len(index.RequestIDs) > limit {
			break
		}
		older = append(older, r.indexRequests(index))
		r.start = index.Sequence
	}
	slices.Reverse(older)
	r.chunks = append(older, r.chunks...)
}
