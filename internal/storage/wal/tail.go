package wal

import (
	"cmp"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// tailChunkOverheadBytes approximates the memory of a tailChunk without its records.
	tailChunkOverheadBytes = 64
	// flushedRetention keeps a chunk in memory after its flush, for followers that are behind or loading.
	flushedRetention = 5 * time.Second
	// One batch spans at most tailBatchChunkCount chunks, and exceeds tailBatchBytes by less than one.
	tailBatchChunkCount = 1024
	tailBatchBytes      = 4 << 20
)

// selectorSet groups selectors by collection ID.
type selectorSet map[uint64][]*seguepb.LogSelector

func groupSelectors(selectors ...*seguepb.LogSelector) selectorSet {
	set := selectorSet{}
	for _, selector := range selectors {
		set[selector.GetCollectionId()] = append(set[selector.GetCollectionId()], selector)
	}
	return set
}

type tailChunk struct {
	// records is immutable, and in position order.
	records   []*seguepb.LogRecord
	byteCount int
	// evictionTime is 0 until the chunk is known to be flushed.
	evictionTime time.Duration
	// inheritedNonce is the owner nonce of a chunk of an earlier term.
	inheritedNonce uint64
}

// tail holds the most recent committed chunks: chunks[i] is at sequence start+i.
type tail struct {
	start     uint64
	chunks    []tailChunk
	byteCount int
	// The chunks in [knownStart, start) were evicted. evictedEnds bounds the records of each collection
	// in them, so that an idle collection's reader skips them without the bucket.
	knownStart  uint64
	evictedEnds map[uint64]uint64
}

func (t *tail) getEnd() uint64 { return t.start + uint64(len(t.chunks)) }

// addChunk appends a chunk, and evicts older ones while the tail exceeds limitBytes.
func (t *tail) addChunk(records []*seguepb.LogRecord, limitBytes int) {
	added := tailChunk{records: records, byteCount: tailChunkOverheadBytes + getRecordsSize(records)}
	t.chunks = append(t.chunks, added)
	t.byteCount += added.byteCount
	for t.byteCount > limitBytes && len(t.chunks) > 1 {
		t.evictFirst()
	}
}

// prependChunks adds chunks that end at start. No chunk may have been evicted.
func (t *tail) prependChunks(chunks []tailChunk) {
	for i := range chunks {
		t.byteCount += chunks[i].byteCount
	}
	t.chunks = slices.Concat(chunks, t.chunks)
	t.start -= uint64(len(chunks))
	t.knownStart = t.start
}

// canSkipEvicted reports whether the chunks in [from, start) have no record of a collection.
func (t *tail) canSkipEvicted(collectionID, from uint64) bool {
	return from >= t.knownStart && from >= t.evictedEnds[collectionID]
}

func (t *tail) evictFlushed(firstUnflushed uint64, now time.Duration) {
	for index := 0; index < len(t.chunks) && t.start+uint64(index) < firstUnflushed; index++ {
		t.chunks[index].evictionTime = cmp.Or(t.chunks[index].evictionTime, now+flushedRetention)
	}
	for len(t.chunks) > 0 && t.start < firstUnflushed && now > t.chunks[0].evictionTime {
		t.evictFirst()
	}
}

func (t *tail) evictFirst() {
	for _, record := range t.chunks[0].records {
		t.evictedEnds[record.CollectionId] = t.start + 1
	}
	t.byteCount -= t.chunks[0].byteCount
	t.chunks[0] = tailChunk{}
	t.chunks = t.chunks[1:]
	t.start++
}

func (t *tail) readRecords(selectors selectorSet, from, end uint64) *seguepb.LogBatch {
	from = min(max(from, t.start), t.getEnd())
	end = min(end, t.getEnd(), from+tailBatchChunkCount)
	batch := &seguepb.LogBatch{FromSequence: from, EndSequence: from}
	for byteCount := 0; batch.EndSequence < end && byteCount < tailBatchBytes; batch.EndSequence++ {
		for _, record := range t.chunks[batch.EndSequence-t.start].records {
			if slices.ContainsFunc(selectors[record.CollectionId], func(selector *seguepb.LogSelector) bool {
				return isSelected(selector, record.CollectionId, record.Range)
			}) {
				batch.Records = append(batch.Records, record)
				byteCount += recordOverheadBytes + len(record.Data)
			}
		}
	}
	return batch
}
