package wal

import (
	"slices"
	"time"

	"github.com/segue-db/segue/internal/format/chunk"
)

const (
	// RequestIDPrefixBytes is the part of a request ID that Request.MatchesIDPrefix compares.
	RequestIDPrefixBytes = 8
	// ResendWindow is the least time for which a log remembers a request ID. The SDKs retry for 210 s.
	ResendWindow = 5 * time.Minute
	// maxEvictionCount bounds the work of one eviction, which holds term.mutex.
	maxEvictionCount = 4 * maxChunkRequestCount
)

type requestIDPrefix [RequestIDPrefixBytes]byte

type loggedRequest struct {
	id       chunk.RequestID
	sequence uint64
}

type chunkRequests struct {
	sequence uint64
	ids      []chunk.RequestID
	// addedAt is the clock value at which an owner wrote the chunk, or loaded it from the bucket.
	addedAt time.Duration
}

// requestTable deduplicates appends. It has the ID of every request logged at or after start, and can have older ones.
type requestTable struct {
	start uint64
	// byPrefix has the latest request of each prefix, and displaced the sequences of the others.
	byPrefix  map[requestIDPrefix]loggedRequest
	displaced map[chunk.RequestID]uint64
	// undelivered has, by prefix, the IDs in displaced that lack a delivery notice.
	undelivered map[requestIDPrefix]map[chunk.RequestID]bool
	// chunks is in the order of eviction.
	chunks []chunkRequests
}

func (r *requestTable) countIDs() int { return len(r.byPrefix) + len(r.displaced) }

// findRequest returns the logged request with id, or else the latest with its prefix if matchesPrefix is set.
func (r *requestTable) findRequest(id chunk.RequestID, matchesPrefix bool) (loggedRequest, bool) {
	if sequence, isDisplaced := r.displaced[id]; isDisplaced {
		return loggedRequest{id, sequence}, true
	}
	logged, exists := r.byPrefix[requestIDPrefix(id[:])]
	return logged, exists && (matchesPrefix || logged.id == id)
}

func (r *requestTable) allocateMaps(idCount int) {
	r.byPrefix, r.displaced = make(map[requestIDPrefix]loggedRequest, idCount), map[chunk.RequestID]uint64{}
	r.undelivered = map[requestIDPrefix]map[chunk.RequestID]bool{}
}

// indexChunks builds the maps from r.chunks.
func (r *requestTable) indexChunks() {
	idCount := 0
	for _, requests := range r.chunks {
		idCount += len(requests.ids)
	}
	r.allocateMaps(idCount)
	for _, requests := range r.chunks {
		r.indexRequests(requests)
	}
}

// indexRequests accepts chunks in any order, and repeatedly. The caller adds them to r.chunks.
func (r *requestTable) indexRequests(requests chunkRequests) {
	if r.byPrefix == nil {
		r.allocateMaps(0)
	}
	for _, id := range requests.ids {
		latest := loggedRequest{id, requests.sequence}
		other, exists := r.byPrefix[requestIDPrefix(id[:])]
		if other.sequence > latest.sequence {
			latest, other = other, latest
		}
		r.byPrefix[requestIDPrefix(id[:])] = latest
		if exists && other.id != latest.id {
			r.displaced[other.id] = max(r.displaced[other.id], other.sequence)
			r.addUndelivered(other.id)
			// A marker can be logged again.
			delete(r.displaced, latest.id)
			r.removeUndelivered(latest.id)
		}
		// The halves of a notice, swapped again, are the ID of its request.
		r.removeUndelivered(makeNoticeID(id))
	}
}

// addUndelivered has no effect if id has a delivery notice.
func (r *requestTable) addUndelivered(id chunk.RequestID) {
	if _, isDelivered := r.findRequest(makeNoticeID(id), false); isDelivered {
		return
	}
	prefix := requestIDPrefix(id[:])
	if r.undelivered[prefix] == nil {
		r.undelivered[prefix] = map[chunk.RequestID]bool{}
	}
	r.undelivered[prefix][id] = true
}

func (r *requestTable) removeUndelivered(id chunk.RequestID) {
	prefix := requestIDPrefix(id[:])
	if delete(r.undelivered[prefix], id); len(r.undelivered[prefix]) == 0 {
		delete(r.undelivered, prefix)
	}
}

// findUndelivered returns the oldest request with the prefix of id and no delivery notice, or else the latest.
func (r *requestTable) findUndelivered(id chunk.RequestID) (loggedRequest, bool) {
	oldest, exists := r.byPrefix[requestIDPrefix(id[:])]
	for other := range r.undelivered[requestIDPrefix(id[:])] {
		if sequence := r.displaced[other]; sequence <= oldest.sequence {
			oldest = loggedRequest{other, sequence}
		}
	}
	return oldest, exists
}

// findChunkIDs returns the request IDs of the chunk at sequence, or nil if the table lacks it.
func (r *requestTable) findChunkIDs(sequence uint64) []chunk.RequestID {
	for _, requests := range slices.Backward(r.chunks) {
		if requests.sequence == sequence {
			return requests.ids
		}
	}
	return nil
}

// addChunk adds the newest chunk.
func (r *requestTable) addChunk(index *chunk.Index, now time.Duration) {
	requests := chunkRequests{index.Sequence, index.RequestIDs, now}
	r.indexRequests(requests)
	r.chunks = append(r.chunks, requests)
}

// evictExpired removes chunks that are older than ResendWindow, while the table has more than requestCount IDs.
func (r *requestTable) evictExpired(requestCount int, now time.Duration) {
	for evictedCount := 0; evictedCount < maxEvictionCount && len(r.chunks) > 1; {
		oldest := r.chunks[0]
		if r.countIDs() <= requestCount || now-oldest.addedAt < ResendWindow {
			return
		}
		for _, id := range oldest.ids {
			if r.byPrefix[requestIDPrefix(id[:])] == (loggedRequest{id, oldest.sequence}) {
				delete(r.byPrefix, requestIDPrefix(id[:]))
			}
			if r.displaced[id] == oldest.sequence {
				delete(r.displaced, id)
				r.removeUndelivered(id)
			}
		}
		evictedCount += len(oldest.ids)
		r.start = max(r.start, oldest.sequence+1)
		r.chunks[0] = chunkRequests{}
		r.chunks = r.chunks[1:]
	}
}

// prependChunks adds consecutive older chunks, and lowers start if they adjoin it.
func (r *requestTable) prependChunks(indexes []*chunk.Index, now time.Duration) {
	older := make([]chunkRequests, len(indexes))
	for i, index := range slices.Backward(indexes) {
		older[i] = chunkRequests{index.Sequence, index.RequestIDs, now}
		r.indexRequests(older[i])
		if index.Sequence+1 == r.start {
			r.start = index.Sequence
		}
	}
	r.chunks = append(older, r.chunks...)
}

// prependTable takes ownership of older, which has the chunks below end. Its duration depends only on the size of r.
func (r *requestTable) prependTable(older *requestTable, end uint64) {
	// The maps also have the notices that are in no chunk yet.
	for id, sequence := range r.displaced {
		older.indexRequests(chunkRequests{sequence: sequence, ids: []chunk.RequestID{id}})
	}
	for _, logged := range r.byPrefix {
		older.indexRequests(chunkRequests{sequence: logged.sequence, ids: []chunk.RequestID{logged.id}})
	}
	older.chunks = append(older.chunks, r.chunks...)
	if r.start > end {
		older.start = r.start
	}
	*r = *older
}
