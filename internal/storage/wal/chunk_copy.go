package wal

import (
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A small chunk is written together with a copy, so that its acknowledgement needs no later PUT of the stored end.
// A copy without its chunk is either a loss or an unfinished write. Creating the chunk from the copy is right for
// both, since it equals a late arrival of the owner's PUT. See journal/log/chunk-copies.md.

const (
	// maxCopiedChunkBytes bounds the bandwidth that copies take. A larger chunk waits for the stored end,
	// or for a late copy.
	maxCopiedChunkBytes = 512 << 10
	// maxCopiedChunkCount bounds the acknowledged chunks at or above the stored end. Every release must use this value.
	maxCopiedChunkCount = 512
)

// chunkCopy is the PUT of a copy. The term's mutex guards isPending, isStored and cancel.
type chunkCopy struct {
	isPending, isStored bool
	// isAbsent is set if no PUT was sent, or the bucket has rejected it for its size. It is valid after finished.
	isAbsent bool
	cancel   context.CancelFunc
	// finished is closed when isPending has become false.
	finished chan struct{}
}

// startCopy makes at most one attempt, because the stored end replaces a copy that is slow or has failed.
func (t *term) startCopy(sequence uint64, object []byte) *chunkCopy {
	ctx, cancel := context.WithTimeout(t.ctx, putAttemptTimeout)
	started := &chunkCopy{isPending: len(object) <= maxCopiedChunkBytes, cancel: cancel, finished: make(chan struct{})}
	if !started.isPending {
		started.isAbsent = true
		close(started.finished)
		return started
	}
	go func() {
		defer close(started.finished)
		err := t.bucket.createCopy(ctx, sequence, object)
		started.isAbsent = errors.Is(err, objstore.ErrTooLarge)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		started.isPending, started.isStored = false, err == nil
		t.acknowledgeChunksLocked()
		syncutil.Notify(t.chunkWritten)
	}()
	return started
}

// createCopy fails if the key has a claim.
func (b bucketLog) createCopy(ctx context.Context, sequence uint64, object []byte) error {
	_, err := b.store.Put(ctx, catalog.FormatChunkCopyKey(b.log, sequence), object, objstore.PutOptions{})
	return err
}

// discardCopy deletes the copy of a chunk that the bucket has rejected. Readers could not create that chunk either.
func (t *term) discardCopy(sequence uint64, started *chunkCopy) {
	<-started.finished
	if started.isStored {
		ctx, cancel := context.WithTimeout(t.ctx, releaseTimeout)
		defer cancel()
		_ = objstore.Delete(ctx, t.bucket.store, catalog.FormatChunkCopyKey(t.bucket.log, sequence))
	}
}

// restoreLastChunks creates the missing chunks from end on that have a copy, and returns the sequence after the last
// copy. end must be at least the stored end: a fenced owner can leave a copy at the sequence of its successor's fence.
func (b bucketLog) restoreLastChunks(ctx context.Context, end uint64) (uint64, error) {
	// The probes widen, so that they overtake an owner that keeps writing.
	for maxEnd, probeCount := end+maxCopiedChunkCount, 1; end < maxEnd; probeCount = min(4*probeCount, readConcurrency) {
		hasCopy, hasChunk := make([]bool, probeCount), make([]bool, probeCount)
		err := runParallel(ctx, probeCount, func(ctx context.Context, i int) (err error) {
			if hasCopy[i], err = b.catalog.HasChunkCopy(ctx, b.log, end+uint64(i)); hasCopy[i] {
				_, hasChunk[i], err = b.probeChunk(ctx, end+uint64(i))
			}
			return err
		})
		for i := 0; err == nil && i < probeCount; i++ {
			if hasCopy[i] && !hasChunk[i] {
				hasChunk[i], err = b.restoreChunk(ctx, end)
			}
			if !hasChunk[i] {
				return end, err
			}
			end++
		}
		if err != nil {
			return 0, err
		}
	}
	return end, nil
}

// readCopy returns a nil object for a copy that is absent or corrupt, and for one whose owner did not write the
// previous chunk, which a successor of a release without copies can have replaced.
func (b bucketLog) readCopy(ctx context.Context, sequence uint64) (object []byte, _ storedChunk, _ error) {
	object, stored, err := b.readChunkObject(ctx, catalog.FormatChunkCopyKey(b.log, sequence), sequence)
	if err != nil {
		return nil, storedChunk{}, ignoreDamage(err)
	}
	previous, err := b.readOptionalIndex(ctx, sequence-1)
	if err != nil || previous != nil && previous.OwnerNonce != stored.index.OwnerNonce {
		return nil, storedChunk{}, err
	}
	return object, stored, nil
}

// readConfirmedCopyIndex returns the index of a copy whose chunk was logged, or nil. An owner sends a chunk or its copy
// only after it has created the previous chunk, so either one is the proof. Without it, the key may have held a fence.
func (b bucketLog) readConfirmedCopyIndex(ctx context.Context, sequence uint64) (*chunk.Index, error) {
	object, copied, err := b.readCopy(ctx, sequence)
	if object == nil {
		return nil, err
	}
	successor, err := b.readOptionalIndex(ctx, sequence+1)
	if err == nil && successor == nil {
		var next storedChunk
		_, next, err = b.readCopy(ctx, sequence+1)
		successor = next.index
	}
	if successor == nil || successor.OwnerNonce != copied.index.OwnerNonce {
		return nil, err
	}
	return copied.index, nil
}

// planCopy returns a replacement without data unless the faulty chunk has a copy that fits its neighbors.
func (b bucketLog) planCopy(ctx context.Context, fault Fault, successor *chunk.Index) (replacement, error) {
	object, copied, err := b.readCopy(ctx, fault.Sequence)
	if object == nil || checkSuccessor(copied.index, successor) != nil {
		return replacement{}, err
	}
	planned := replacement{fault: fault, data: object}
	planned.remedy = fmt.Sprintf("all of its %d rows are saved from its copy", countRows(copied.records))
	// Only a later chunk of the same owner proves that no fence has taken the key. Replicas must otherwise reload.
	if planned.losesData = successor.OwnerNonce != copied.index.OwnerNonce; planned.losesData {
		planned.remedy += "; if the lost object was a fence instead, this applies writes whose outcome was unknown"
	}
	return planned, nil
}

// restoreChunk reports whether the key of sequence is occupied afterwards.
func (b bucketLog) restoreChunk(ctx context.Context, sequence uint64) (bool, error) {
	object, _, err := b.readCopy(ctx, sequence)
	if object == nil {
		return false, err
	}
	err = objstore.Create(ctx, b.store, catalog.FormatChunkKey(b.log, sequence), object, nil)
	if err != nil && !errors.Is(err, objstore.ErrPreconditionFailed) {
		return false, fmt.Errorf("create chunk %d of log %d from its copy: %w", sequence, b.log, err)
	}
	return true, nil
}

// deleteCopies deletes the listed copies of the chunks in [from, end).
func (b bucketLog) deleteCopies(ctx context.Context, from, end uint64) error {
	for from < end {
		objects, err := listWithTimeout(ctx, func(ctx context.Context) ([]catalog.ListedChunk, error) {
			return b.catalog.ListChunkCopies(ctx, b.log, from, listPageSize)
		})
		if err != nil || len(objects) == 0 {
			return err
		}
		err = runParallel(ctx, len(objects), func(ctx context.Context, i int) error {
			if objects[i].Sequence >= end {
				return nil
			}
			return objstore.Delete(ctx, b.store, catalog.FormatChunkCopyKey(b.log, objects[i].Sequence))
		})
		if err != nil || len(objects) < listPageSize {
			return err
		}
		from = objects[len(objects)-1].Sequence + 1
	}
	return nil
}
