package wal

import (
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
)

// The unflushed records of all logs of an owner may take 1/unflushedMemoryDivisor of its heap's limit, and its tails
// and its key tables as much each. The node that owns a log also flushes it, with about five copies of the records.
const unflushedMemoryDivisor = 12

func readOwnerLimitBytes() int64 {
	return int64(memory.GetUsableBytes(memoryMonitor.GetUsage().LimitBytes) / unflushedMemoryDivisor)
}

// GetFlushLimitBytes returns the size of the records that this process can flush at once. It is positive.
func GetFlushLimitBytes() int64 { return max(readOwnerLimitBytes(), 1) }

// publishOwnershipsLocked lets a term read the other logs' volumes without the server's mutex.
func (s *Server) publishOwnershipsLocked() {
	isReleased := func(owned *ownership) bool { return owned.ctx.Err() != nil }
	current := slices.DeleteFunc(slices.Collect(maps.Values(s.ownerships)), isReleased)
	s.currentOwnerships.Store(&current)
}

// getMemoryShareBytes returns an equal share of the owner's limit for each of its logs.
func (s *Server) getMemoryShareBytes() int64 {
	return s.memoryLimitBytes.Load() / int64(max(len(*s.currentOwnerships.Load()), 1))
}

// getTailLimitBytes lets a log that is alone in taking writes keep most of its unflushed records.
func (s *Server) getTailLimitBytes() int {
	return int(min(int64(s.config.Limits.TailBytes), s.memoryLimitBytes.Load(), 2*s.getMemoryShareBytes()))
}

// exceedsMemoryLocked reports whether the owner has reached its limit, and the log its share, both scaled to percent.
func (t *term) exceedsMemoryLocked(percent int) bool {
	unflushedBytes := int64(t.usage.totalBytes + t.pendingBytes)
	for _, written := range t.unacknowledged {
		// Both sums have this chunk.
		unflushedBytes -= int64(written.byteCount)
	}
	t.owned.unflushedBytes.Store(unflushedBytes)
	if unflushedBytes*100/int64(percent) < t.server.getMemoryShareBytes() {
		return false
	}
	var totalBytes int64
	for _, owned := range *t.server.currentOwnerships.Load() {
		totalBytes += owned.unflushedBytes.Load()
	}
	return totalBytes*100/int64(percent) >= t.server.memoryLimitBytes.Load()
}

// addKeysLocked records the keys of an admitted request. The caller holds t.keys.mutex.
func (t *term) addKeysLocked(table *keyTable, request *seguepb.AppendIfRequest, number uint64) {
	keyCount := table.countKeys()
	table.addKeys(request, number, t.config.Clock())
	t.keys.keyCount += table.countKeys() - keyCount
	t.limitKeysLocked()
}

// limitKeysLocked evicts keys if the owner's key tables exceed its limit, and those of the log its share. The caller
// holds t.keys.mutex.
func (t *term) limitKeysLocked() {
	defer func() { t.owned.keyCount.Store(int64(t.keys.keyCount)) }()
	maxKeyCount := t.server.getMemoryShareBytes() / keyEntryBytes
	if int64(t.keys.keyCount) <= maxKeyCount {
		return
	}
	freeKeyCount := t.server.memoryLimitBytes.Load() / keyEntryBytes
	for _, owned := range *t.server.currentOwnerships.Load() {
		if owned != t.owned {
			freeKeyCount -= owned.keyCount.Load()
		}
	}
	if maxKeyCount = max(maxKeyCount, freeKeyCount); int64(t.keys.keyCount) > maxKeyCount {
		// The margin spreads the cost of sorting the tables over many admissions.
		t.keys.evictKeysLocked(int(maxKeyCount-maxKeyCount/8), t.config.Clock())
	}
}

// evictOldKeys also returns the share of other logs that have become busy.
func (t *term) evictOldKeys() {
	t.keys.mutex.Lock()
	defer t.keys.mutex.Unlock()
	t.keys.evictOldKeysLocked(t.config.Clock())
	t.limitKeysLocked()
}
