package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// releaseWaitTimeout is how long a successor waits for an answer of its predecessor. One that is still
	// releasing says so after releaseProgressDelay.
	releaseWaitTimeout   = 500 * time.Millisecond
	releaseProgressDelay = 200 * time.Millisecond
	// maxFenceConflicts is the number of occupied sequences after which a successor lists again.
	maxFenceConflicts = 4
	// recoveryChunkCount is the number of chunks before the fence whose indexes a successor loads.
	// At the default CommitInterval they cover at least 2.5 s of small chunks.
	recoveryChunkCount = 256
	recoveryTimeout    = 5 * time.Second
)

type validatedFence struct {
	sequence uint64
	// followsRelease is set if no earlier owner can still state the end.
	followsRelease bool
}

// writeFence writes a fence at the first free sequence, reads the directory, and establishes the term.
func (t *term) writeFence() (fence validatedFence, err error) {
	fence.sequence = t.waitForPredecessor()
	for mustList, conflictCount := fence.sequence == 0, 0; ; {
		if mustList {
			if fence.sequence, err = t.bucket.findEnd(t.ctx, fence.sequence); err != nil {
				return fence, err
			}
		}
		firstAttemptAt := t.config.Clock()
		err := t.bucket.createChunk(t.ctx, fence.sequence, chunk.EncodeFence(t.makeIdentity(fence.sequence)))
		if errors.Is(err, errFenced) {
			fence.sequence++
			conflictCount++
			mustList = conflictCount%maxFenceConflicts == 0
			continue
		}
		if err != nil {
			return fence, err
		}

		// A release at the previous sequence is valid even if it has been trimmed since: only the
		// owner that wrote it can create those bytes.
		var trimPoint uint64
		err = runAll(t.ctx,
			func(ctx context.Context) (err error) { trimPoint, err = t.bucket.readTrimPoint(ctx); return err },
			func(ctx context.Context) error { fence.followsRelease = t.isReleased(ctx, fence.sequence); return nil },
			func(ctx context.Context) error { return objstore.Retry(ctx, t.server.directory.refresh) },
		)
		if err != nil {
			return fence, err
		}
		if trimPoint > fence.sequence {
			// The key was free because it had been trimmed.
			fence.sequence, mustList = trimPoint, true
			continue
		}

		t.mutex.Lock()
		t.tail = tail{start: fence.sequence, knownStart: fence.sequence, evictedEnds: map[uint64]uint64{}}
		t.fenceSequence, t.requests.start, t.usage.firstKnown = fence.sequence, fence.sequence, fence.sequence
		t.advanceEndLocked(nil)
		t.extendLeaseLocked(firstAttemptAt)
		t.mutex.Unlock()
		close(t.established)
		return fence, nil
	}
}

// waitForPredecessor gives the node that the ownership key names time to release the log. It
// returns a lower bound of the log's end, or 0. Safety does not depend on it.
func (t *term) waitForPredecessor() uint64 {
	if t.owned.assignment.Load().GetPreviousOwnerDown() {
		return 0
	}
	ctx, cancel := context.WithTimeout(t.ctx, releaseWaitTimeout)
	defer cancel()
	value, err := t.config.Keys.GetValue(ctx, formatKeyName(t.bucket.log))
	if err != nil {
		// Without etcd, only a release lets this term become active, and a fence would prevent it.
		<-ctx.Done()
		return 0
	}
	address := parseKeyAddress(value)
	if address == "" || address == t.config.Address {
		return 0
	}
	connection, err := t.config.Connect(address)
	if err != nil {
		return 0
	}
	// A fence before the release costs the wait for the lease. A predecessor gives up after releaseTimeout.
	for {
		callContext, cancelCall := context.WithTimeout(t.ctx, releaseWaitTimeout)
		response, _ := seguepb.NewLogClient(connection).WaitForRelease(callContext, &seguepb.LogRequest{Log: t.bucket.log})
		if cancelCall(); !response.GetReleasing() {
			return response.GetEndSequence()
		}
	}
}

// isReleased reports whether the log is known to be empty or released below sequence.
func (t *term) isReleased(ctx context.Context, sequence uint64) bool {
	if sequence == firstSequence {
		return true
	}
	index, _, err := t.bucket.readIndex(ctx, sequence-1)
	return err == nil && index.Type == chunk.Release
}

// waitForPreviousLease changes the ownership key, which ends a predecessor's renewals through etcd,
// and then outlasts its lease.
func (t *term) waitForPreviousLease() error {
	for failureCount := 0; ; failureCount++ {
		err := t.writeKey(t.ctx)
		if err == nil {
			break
		}
		if failureCount == 0 && t.ctx.Err() == nil {
			t.logger.Warn("the takeover waits for etcd", "error", err)
		}
		if !syncutil.Sleep(t.ctx, maxRetryDelay) {
			return err
		}
	}
	syncutil.Sleep(t.ctx, leaseDuration+leaseMargin)
	return t.ctx.Err()
}

// recoverRecentChunks loads the request IDs and section sizes of the chunks before the fence. If it
// fails, the tables start at the fence, which is safe.
func (t *term) recoverRecentChunks(fenceSequence uint64) {
	defer close(t.recovered)
	ctx, cancel := context.WithTimeout(t.ctx, recoveryTimeout)
	defer cancel()
	indexes, err := t.bucket.readRecentIndexes(ctx, fenceSequence)
	if err != nil {
		if t.ctx.Err() == nil {
			t.logger.Warn("could not load the chunks before the fence", "error", err)
		}
		return
	}
	t.mutex.Lock()
	t.requests.prependChunks(indexes, t.config.Limits.RequestCount)
	t.usage.prependChunks(indexes)
	t.mutex.Unlock()
	t.pruneMemory()
	t.config.NotifyChange()
}

// readRecentIndexes returns the indexes of up to recoveryChunkCount consecutive untrimmed chunks
// that end at end.
func (b bucketLog) readRecentIndexes(ctx context.Context, end uint64) ([]*chunk.Index, error) {
	trimPoint, err := b.readTrimPoint(ctx)
	if err != nil || trimPoint >= end {
		return nil, err
	}
	indexes := make([]*chunk.Index, min(end-trimPoint, recoveryChunkCount))
	from := end - uint64(len(indexes))
	err = runParallel(ctx, len(indexes), func(ctx context.Context, i int) (err error) {
		if indexes[i], _, err = b.readIndex(ctx, from+uint64(i)); errors.Is(err, objstore.ErrNotFound) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if trimPoint, err = b.readTrimPoint(ctx); err != nil {
		return nil, err
	}
	for i, index := range slices.Backward(indexes) {
		if index == nil || index.Sequence < trimPoint {
			return indexes[i+1:], nil
		}
	}
	return indexes, nil
}
