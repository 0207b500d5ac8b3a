package wal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	maxBackfillChunkCount = 8192
	backfillConcurrency   = 64
	backfillTimeout       = 30 * time.Second
	// backfillWaitTimeout is how long a read waits before it is told to ask again.
	backfillWaitTimeout = time.Second
)

// waitForBackfill reports whether the unflushed chunks of earlier terms are in memory, as far as they fit.
// The first call starts to load them. Otherwise each restarted replica would read each of those chunks
// from the bucket; see journal/log-backfill.md.
func (t *term) waitForBackfill(ctx context.Context) bool {
	t.backfillOnce.Do(func() {
		go func() {
			defer close(t.backfilled)
			if err := t.backfillTail(); err != nil && t.ctx.Err() == nil {
				t.logger.Warn("could not load the unflushed chunks of earlier owners", "error", err)
			}
		}()
	})
	syncutil.SleepOrWake(ctx, backfillWaitTimeout, t.backfilled)
	return syncutil.IsClosed(t.backfilled)
}

// getInheritedStart returns the lowest flush sequence, or the fence if every shard is flushed up to it.
func (t *term) getInheritedStart() uint64 {
	start := t.fenceSequence
	for _, shard := range t.owned.assignment.Load().GetShards() {
		start = min(start, max(shard.GetFlushSequence(), firstSequence))
	}
	return start
}

func (t *term) backfillTail() error {
	ctx, cancel := context.WithTimeout(t.ctx, backfillTimeout)
	defer cancel()
	t.mutex.Lock()
	end, hasEvicted, freeBytes := t.fenceSequence, t.tail.start != t.fenceSequence, t.config.Limits.TailBytes-t.tail.byteCount
	t.mutex.Unlock()
	from := max(t.getInheritedStart(), end-min(end, maxBackfillChunkCount))
	if hasEvicted || from >= end {
		return nil
	}
	startTime := time.Now()
	chunks, err := t.bucket.readLastChunks(ctx, from, end, freeBytes)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tail.start == end {
		t.tail.prependChunks(chunks, t.config.Clock())
		t.logger.Info("loaded the chunks of earlier owners", "chunk_count", len(chunks), "duration", time.Since(startTime))
	}
	return nil
}

// readLastChunks returns the longest untrimmed suffix of [from, end) whose objects fit in maxBytes.
func (b bucketLog) readLastChunks(ctx context.Context, from, end uint64, maxBytes int) ([]tailChunk, error) {
	objects, err := objstore.List(ctx, b.store, catalog.FormatLogPrefix(b.log), catalog.FormatChunkKey(b.log, from-1), int(end-from))
	if err != nil {
		return nil, err
	}
	start := end
	for _, object := range slices.Backward(objects) {
		if object.Key != catalog.FormatChunkKey(b.log, start-1) {
			continue
		}
		if maxBytes -= int(object.SizeBytes); maxBytes < 0 {
			break
		}
		start--
	}
	chunks := make([]tailChunk, end-start)
	var group errgroup.Group
	group.SetLimit(backfillConcurrency)
	errs := make([]error, len(chunks))
	for i := range chunks {
		group.Go(func() error {
			chunks[i], errs[i] = b.readChunk(ctx, start+uint64(i))
			return nil
		})
	}
	_ = group.Wait()
	trimPoint, err := b.readTrimPoint(ctx)
	if err != nil {
		return nil, err
	}
	for i, err := range slices.Backward(errs) {
		// A reader meets the same error in the bucket, and reports it.
		if err != nil || start+uint64(i) < trimPoint {
			return chunks[i+1:], nil
		}
	}
	return chunks, nil
}

func (b bucketLog) readChunk(ctx context.Context, sequence uint64) (tailChunk, error) {
	object, _, err := objstore.Read(ctx, b.store, catalog.FormatChunkKey(b.log, sequence))
	if err != nil {
		return tailChunk{}, err
	}
	index, records, err := chunk.Decode(object)
	if err == nil && (index.Log != b.log || index.Sequence != sequence) {
		err = fmt.Errorf("chunk %d of log %d states log %d and sequence %d", sequence, b.log, index.Log, index.Sequence)
	}
	return tailChunk{records: records, byteCount: tailChunkOverheadBytes + getRecordsSize(records)}, err
}
