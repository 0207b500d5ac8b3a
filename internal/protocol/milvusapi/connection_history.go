package milvusapi

import (
	"context"
	"sync"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/transport/unary"
)

// maxHistorySetSize bounds the sets of a connection that is never renewed.
const maxHistorySetSize = 1 << 14

// connectionHistory is the state that the calls of one gRPC connection share.
type connectionHistory struct {
	mutex sync.Mutex
	// refusedHashes has the content hashes for which this connection has had ErrEqualWrite.
	refusedHashes map[uint64]bool
	// mismatchTimestamps has, by a hash of its rows, the lowest schema timestamp of a put that has had ErrSchemaMismatch.
	mismatchTimestamps map[uint64]uint64
	// refusedAttemptCounts has, by goAttempt.callHash, the attempts of a call so far, which have all had ErrUnavailable.
	refusedAttemptCounts map[uint64]int
	// revocations is keyed by collection ID.
	revocations map[uint64]*TokenRevocation

	// nodeCallKey is that of the latest write of the Node SDK. The next fields describe the writes that share it.
	nodeCallKey string
	// nodeCallCount counts those that are no resends.
	nodeCallCount int
	// nodeCallCountsAtSuccess has, by ResendID, nodeCallCount at the write's success, or 0 before that.
	nodeCallCountsAtSuccess map[chunk.RequestID]int
}

func getConnectionHistory(ctx context.Context) *connectionHistory {
	return unary.GetConnectionState[connectionHistory](ctx)
}

func (h *connectionHistory) hasRefusedHash(hash uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.refusedHashes[hash]
}

func (h *connectionHistory) recordRefusal(hash uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.refusedHashes = addHistoryEntry(h.refusedHashes, hash, true)
}

// recordMismatch reports whether a put with rowsHash has had ErrSchemaMismatch with a timestamp below this one.
func (h *connectionHistory) recordMismatch(rowsHash, timestamp uint64) (isRebuilt bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if earlier, isKnown := h.mismatchTimestamps[rowsHash]; isKnown && earlier < timestamp {
		return true
	}
	h.mismatchTimestamps = addHistoryEntry(h.mismatchTimestamps, rowsHash, timestamp)
	return false
}

// takeRefusedAttemptCount removes the count, so that it applies to no later call.
func (h *connectionHistory) takeRefusedAttemptCount(callHash uint64) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	count := h.refusedAttemptCounts[callHash]
	delete(h.refusedAttemptCounts, callHash)
	return count
}

func (h *connectionHistory) setRefusedAttemptCount(callHash uint64, count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.refusedAttemptCounts = addHistoryEntry(h.refusedAttemptCounts, callHash, count)
}

func (h *connectionHistory) getRevocation(collection *Collection) *TokenRevocation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	id := collection.GetCollection().GetId()
	if h.revocations[id] == nil {
		h.revocations = addHistoryEntry(h.revocations, id, NewTokenRevocation())
	}
	return h.revocations[id]
}

// addHistoryEntry returns entries with key. It replaces a full map, since a missing key only causes a lookup or a
// revocation.
func addHistoryEntry[Key comparable, Value any](entries map[Key]Value, key Key, value Value) map[Key]Value {
	if entries == nil || len(entries) >= maxHistorySetSize {
		entries = map[Key]Value{}
	}
	entries[key] = value
	return entries
}

// recordNodeWrite reports whether a write is a new call although an earlier one had its ID. That is so if the earlier
// one has succeeded, and another call has begun since under the same timestamp: the client's clock stands still.
func (h *connectionHistory) recordNodeWrite(callKey string, id chunk.RequestID) (reusesID bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.nodeCallKey != callKey {
		h.nodeCallKey, h.nodeCallCountsAtSuccess = callKey, map[chunk.RequestID]int{}
	}
	countAtSuccess, isKnown := h.nodeCallCountsAtSuccess[id]
	reusesID = countAtSuccess != 0 && countAtSuccess < h.nodeCallCount
	if !isKnown || reusesID {
		h.nodeCallCount++
	}
	h.nodeCallCountsAtSuccess[id] = countAtSuccess
	return reusesID
}

func (h *connectionHistory) recordNodeSuccess(id chunk.RequestID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if countAtSuccess, isKnown := h.nodeCallCountsAtSuccess[id]; isKnown && countAtSuccess == 0 {
		h.nodeCallCountsAtSuccess[id] = h.nodeCallCount
	}
}
