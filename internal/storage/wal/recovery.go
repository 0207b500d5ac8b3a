package wal

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
)

const (
	// recoveryWaitTimeout is below appendAttemptTimeout, so an attempt that waits in vain gets a definite refusal.
	recoveryWaitTimeout = 2 * time.Second
	// singleSenderHeader is gRPC metadata. It states that no other process has sent the request's ID, so that its
	// seen sequence holds for every attempt.
	singleSenderHeader = "segue-single-sender"
)

// waitForRequestIDs reports whether the term has loaded every ID that an earlier attempt of request can have left.
func (t *term) waitForRequestIDs(ctx context.Context, request *seguepb.AppendRequest) bool {
	if !request.Retry || syncutil.IsClosed(t.resendWindowLoaded) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryWaitTimeout)
	defer cancel()
	if len(metadata.ValueFromIncomingContext(ctx, singleSenderHeader)) > 0 {
		syncutil.SleepOrWake(ctx, recoveryWaitTimeout, t.recovered)
		t.mutex.Lock()
		start := t.requests.start
		t.mutex.Unlock()
		if request.SeenSequence >= t.fenceSequence || syncutil.IsClosed(t.recovered) && request.SeenSequence >= start {
			return true
		}
	}
	syncutil.SleepOrWake(ctx, recoveryWaitTimeout, t.resendWindowLoaded)
	return syncutil.IsClosed(t.resendWindowLoaded)
}

// recoverRequestIDs loads what earlier terms have logged. An incomplete table would admit a resend as a new
// request, so it ends early only with the term.
func (t *term) recoverRequestIDs() {
	checkpointEnd := t.fenceSequence - t.fenceSequence%checkpointChunkCount
	loader := &resendWindowLoader{term: t, end: checkpointEnd}
	var checkpoints sync.WaitGroup
	checkpoints.Go(func() { t.retryRecoveryStep(loader.loadCheckpoints) })
	// A resend of a request that the predecessor has not acknowledged needs a stored end too.
	if t.retryRecoveryStep(t.recoverRecentChunks) && t.waitForFenceEnd() {
		close(t.recovered)
	}
	checkpoints.Wait()
	if t.fenceSequence > firstSequence && t.ctx.Err() == nil {
		t.retryRecoveryStep(func() error { return loader.loadRemainingChunks(checkpointEnd) })
		// The archives come last, so they cover each chunk that is trimmed before it is read.
		t.retryRecoveryStep(loader.loadArchives)
	}
	if t.ctx.Err() != nil {
		return
	}
	slices.SortFunc(loader.chunks, func(left, right chunkRequests) int { return cmp.Compare(left.sequence, right.sequence) })
	t.mutex.Lock()
	t.requests.chunks = append(loader.chunks, t.requests.chunks...)
	t.mutex.Unlock()
	close(t.resendWindowLoaded)
}

// retryRecoveryStep returns false if the term ends before step succeeds.
func (t *term) retryRecoveryStep(step func() error) bool {
	for failureCount := 0; ; failureCount++ {
		err := step()
		if err == nil {
			return true
		}
		if failureCount == 0 && t.ctx.Err() == nil {
			t.logger.Warn("resendable writes wait for the request IDs of earlier owners", "error", err)
		}
		if !syncutil.Sleep(t.ctx, maxRetryDelay) {
			return false
		}
	}
}

// resendWindowLoader indexes the request IDs of earlier terms.
type resendWindowLoader struct {
	term *term
	// end bounds the checkpoints that it has yet to read.
	end          uint64
	trimPoint    uint64
	chunks       []chunkRequests
	requestCount int
}

// loadCheckpoints loads the untrimmed chunks below l.end, from the newest to the oldest.
func (l *resendWindowLoader) loadCheckpoints() error {
	t := l.term
	windowStart := t.fenceSequence - min(t.fenceSequence, resendWindowChunkCount)
	for l.end > windowStart && l.requestCount < resendWindowRequestCount {
		trimPoint, err := t.bucket.readTrimPoint(t.ctx)
		if err != nil || trimPoint >= l.end {
			return err
		}
		from := max(trimPoint, windowStart, l.end-min(l.end, readConcurrency*checkpointChunkCount))
		checkpoints, err := t.bucket.readCheckpoints(t.ctx, from, l.end)
		if err != nil {
			return err
		}
		for _, checkpoint := range checkpoints {
			l.indexArchive(checkpoint)
		}
		l.end = from - from%checkpointChunkCount
	}
	return nil
}

// loadRemainingChunks loads the chunks at or above from that precede a gap at which recoverRecentChunks has stopped.
func (l *resendWindowLoader) loadRemainingChunks(from uint64) (err error) {
	t := l.term
	t.mutex.Lock()
	end := min(t.requests.start, t.fenceSequence)
	t.mutex.Unlock()
	l.trimPoint, err = t.bucket.readTrimPoint(t.ctx)
	if from = max(from, l.trimPoint); err != nil || from >= end {
		return err
	}
	archive, _, err := t.bucket.readRequestIDs(t.ctx, from, end)
	if err != nil {
		return err
	}
	l.indexArchive(archive)
	l.trimPoint, err = t.bucket.readTrimPoint(t.ctx)
	return err
}

// loadArchives reads the listed archives. A listing can omit one, so it also follows the chain from the trim point.
func (l *resendWindowLoader) loadArchives() error {
	t := l.term
	ends, err := t.bucket.listArchiveEnds(t.ctx)
	if err != nil {
		return err
	}
	ends = append(ends, l.trimPoint)
	isRead := map[uint64]bool{firstSequence: true}
	for {
		ends = slices.DeleteFunc(ends, func(end uint64) bool { return isRead[end] })
		if len(ends) == 0 {
			return nil
		}
		slices.Sort(ends)
		ends = slices.Compact(ends)
		archives, err := l.readArchives(ends)
		if err != nil {
			return err
		}
		for _, end := range ends {
			isRead[end] = true
		}
		for _, archive := range slices.Backward(archives) {
			l.indexArchive(archive)
			ends = append(ends, archive.FirstSequence)
		}
	}
}

// readArchives omits the archives that are absent or corrupt.
func (l *resendWindowLoader) readArchives(ends []uint64) ([]*chunk.RequestArchive, error) {
	t := l.term
	archives := make([]*chunk.RequestArchive, len(ends))
	err := runParallel(t.ctx, len(ends), func(ctx context.Context, index int) (err error) {
		key := formatArchiveKey(t.bucket.log, ends[index])
		archives[index], err = t.bucket.readArchive(ctx, key)
		if errors.Is(err, format.ErrCorrupt) {
			t.logger.Error("the resends of a corrupt archive's requests cannot be recognized", "key", key, "error", err)
		}
		return ignoreDamage(err)
	})
	return slices.DeleteFunc(archives, func(archive *chunk.RequestArchive) bool { return archive == nil }), err
}

// indexArchive holds term.mutex for one chunk at a time, so reads and new writes continue.
func (l *resendWindowLoader) indexArchive(archive *chunk.RequestArchive) {
	t := l.term
	for offset, ids := range slices.Backward(archive.RequestIDs) {
		requests := chunkRequests{archive.FirstSequence + uint64(offset), ids, t.config.Clock()}
		t.mutex.Lock()
		t.requests.indexRequests(requests)
		t.mutex.Unlock()
		l.chunks = append(l.chunks, requests)
		l.requestCount += len(ids)
		t.loadedChunkCount.Add(1)
	}
}
