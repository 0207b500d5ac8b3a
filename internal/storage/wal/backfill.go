package wal

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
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
// from the bucket; see journal/log/log-backfill.md.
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
	return t.getUnflushedStart(t.fenceSequence)
}

// getUnflushedStart returns the lowest flush sequence, and at most end.
func (t *term) getUnflushedStart(end uint64) uint64 {
	for _, shard := range t.owned.assignment.Load().GetShards() {
		end = min(end, max(shard.GetFlushSequence(), firstSequence))
	}
	return end
}

func (t *term) backfillTail() error {
	ctx, cancel := context.WithTimeout(t.ctx, backfillTimeout)
	defer cancel()
	t.mutex.Lock()
	end, hasEvicted, freeBytes := t.fenceSequence, t.tail.start != t.fenceSequence, t.server.getTailLimitBytes()-t.tail.byteCount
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
		t.tail.prependChunks(chunks)
		t.logger.Info(
			"loaded the chunks of earlier owners",
			"chunk_count",
			len(chunks),
			"duration",
			time.Since(startTime),
		)
	}
	return nil
}

// readLastChunks returns the longest untrimmed suffix of [from, end) whose objects fit in maxBytes.
// The listing only supplies the sizes: a chunk that it omits shortens the suffix.
func (b bucketLog) readLastChunks(ctx context.Context, from, end uint64, maxBytes int) ([]tailChunk, error) {
	objects, err := b.catalog.ListChunks(ctx, b.log, from, int(end-from))
	if err != nil {
		return nil, err
	}
	start := end
	for _, object := range slices.Backward(objects) {
		if object.Sequence != start-1 {
			continue
		}
		if maxBytes -= int(object.SizeBytes); maxBytes < 0 {
			break
		}
		start--
	}
	stored, errs := make([]storedChunk, end-start), make([]error, end-start)
	var group errgroup.Group
	group.SetLimit(backfillConcurrency)
	for i := range stored {
		group.Go(func() error {
			stored[i], errs[i] = b.readChunk(ctx, start+uint64(i))
			return nil
		})
	}
	_ = group.Wait()
	trimPoint, err := b.readTrimPoint(ctx)
	if err != nil {
		return nil, err
	}
	chunks := make([]tailChunk, len(stored))
	var successor *chunk.Index
	for i, loaded := range slices.Backward(stored) {
		// A reader meets the same error in the bucket, and reports it.
		if errs[i] != nil || loaded.index.Sequence < trimPoint || checkSuccessor(loaded.index, successor) != nil {
			return chunks[i+1:], nil
		}
		successor = loaded.index
		chunks[i] = tailChunk{
			records: loaded.records, byteCount: tailChunkOverheadBytes + getRecordsSize(loaded.records),
			inheritedNonce: loaded.index.OwnerNonce,
		}
	}
	return chunks, nil
}
