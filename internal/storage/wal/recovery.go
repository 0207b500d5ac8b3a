package wal

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

const (
	// recoveryWaitTimeout is below appendAttemptTimeout, so an attempt that waits in vain gets a definite refusal.
	recoveryWaitTimeout = 2 * time.Second
)

// waitForRequestIDs reports whether the term has loaded every ID that an earlier attempt of the same request can have left.
func (t *term) waitForRequestIDs(ctx context.Context, attempt *appendAttempt) bool {
	request := attempt.Append
	if !request.Retry || syncutil.IsClosed(t.resendWindowLoaded) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryWaitTimeout)
	defer cancel()
	if attempt.hasSingleSender {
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

// recoverEarlierTerms fills the request table and the usage table. transferred yields the result of
// receiveRequestTable.
func (t *term) recoverEarlierTerms(previous predecessor, transferred <-chan *requestTable) {
	startTime := time.Now()
	var older *requestTable
	// A chunk between the predecessor's end and the fence can have requests that its table lacks.
	if previous.end == t.fenceSequence {
		older = <-transferred
	}
	if older == nil {
		t.recoverRequestIDs(startTime)
		return
	}
	t.mutex.Lock()
	t.requests.prependTable(older, t.fenceSequence)
	t.mutex.Unlock()
	if t.waitForFenceEnd() {
		close(t.recovered)
		close(t.resendWindowComplete)
		t.markResendWindowLoaded("predecessor", startTime)
	}
	if t.retryRecoveryStep(func() error { return t.recoverRecentChunks(false) }) {
		t.retryRecoveryStep(t.estimateInheritedUsage)
	}
}

func (t *term) markResendWindowLoaded(source string, startTime time.Time) {
	close(t.resendWindowLoaded)
	t.mutex.Lock()
	idCount := t.requests.countIDs()
	t.mutex.Unlock()
	t.logger.Info("loaded the request IDs of earlier owners",
		"source", source, "id_count", idCount, "duration", time.Since(startTime))
}

// recoverRequestIDs loads what earlier terms have logged from the bucket. An incomplete table would admit a resend as
// a new request, so it ends early only with the term.
func (t *term) recoverRequestIDs(startTime time.Time) {
	checkpointEnd := t.fenceSequence - t.fenceSequence%checkpointChunkCount
	loader := &resendWindowLoader{term: t, end: checkpointEnd, isArchiveRead: map[uint64]bool{firstSequence: true}}
	var checkpoints sync.WaitGroup
	checkpoints.Go(func() { t.retryRecoveryStep(loader.loadCheckpoints) })
	// A resend of a request that the predecessor has not acknowledged needs a stored end too.
	if t.retryRecoveryStep(func() error { return t.recoverRecentChunks(true) }) && t.waitForFenceEnd() {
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
	isComplete := loader.publishChunks()
	if isComplete {
		close(t.resendWindowComplete)
	} else {
		loader.beginRefusal()
	}
	t.markResendWindowLoaded("bucket", startTime)
	var estimate sync.WaitGroup
	defer estimate.Wait()
	estimate.Go(func() { t.retryRecoveryStep(t.estimateInheritedUsage) })
	loader.waitForLostRequestIDs()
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
	// slot guards the other fields once the loader is the term's incompleteLoader. It is held during bucket requests.
	slot *semaphore.Weighted
	// end bounds the checkpoints that it has yet to read.
	end          uint64
	trimPoint    uint64
	chunks       []chunkRequests
	requestCount int
	// isArchiveRead has, by end, the archives that need no further read. archivedEnd is the highest intact one's end.
	isArchiveRead map[uint64]bool
	archivedEnd   uint64
	// previousEnds has the first sequence of each loaded archive.
	previousEnds []uint64
	// faultySequences and corruptArchiveEnds have the objects whose IDs it could not read.
	faultySequences, corruptArchiveEnds []uint64
}

// publishChunks passes the loaded chunks to the table's eviction, and reports whether no ID is lost.
func (l *resendWindowLoader) publishChunks() (isComplete bool) {
	// A trim archives its chunks in ascending order, before it raises the trim point, which can be outdated.
	l.faultySequences = slices.DeleteFunc(l.faultySequences, func(sequence uint64) bool {
		return sequence < max(l.trimPoint, l.archivedEnd)
	})
	slices.Sort(l.faultySequences)
	slices.SortFunc(l.chunks, func(left, right chunkRequests) int { return cmp.Compare(left.sequence, right.sequence) })
	t := l.term
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(l.chunks) > 0 {
		t.requests.chunks, l.chunks = append(l.chunks, t.requests.chunks...), nil
	}
	t.lostSequences = slices.Clone(l.faultySequences)
	return len(l.faultySequences)+len(l.corruptArchiveEnds) == 0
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
		checkpoints, faultySequences, err := t.bucket.readCheckpoints(t.ctx, from, l.end)
		if err != nil {
			return err
		}
		for _, checkpoint := range checkpoints {
			l.indexArchive(checkpoint)
		}
		l.faultySequences = append(l.faultySequences, faultySequences...)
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
	archive, faultySequences, err := t.bucket.readRequestIDs(t.ctx, from, end)
	if err != nil {
		return err
	}
	l.indexArchive(archive)
	l.faultySequences = append(l.faultySequences, faultySequences...)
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
	ends = slices.Concat(ends, l.corruptArchiveEnds, []uint64{l.trimPoint})
	for _, end := range l.corruptArchiveEnds {
		delete(l.isArchiveRead, end)
	}
	for {
		ends = slices.DeleteFunc(append(ends, l.previousEnds...), func(end uint64) bool { return l.isArchiveRead[end] })
		if len(ends) == 0 {
			return nil
		}
		slices.Sort(ends)
		ends = slices.Compact(ends)
		if err := l.loadArchiveBatch(ends); err != nil {
			return err
		}
	}
}

// loadArchiveBatch loads the archives with the ascending ends.
func (l *resendWindowLoader) loadArchiveBatch(ends []uint64) error {
	t := l.term
	archives, areCorrupt := make([]*chunk.RequestArchive, len(ends)), make([]bool, len(ends))
	err := runParallel(t.ctx, len(ends), func(ctx context.Context, index int) (err error) {
		archives[index], areCorrupt[index], err = t.bucket.readEitherArchive(ctx, ends[index])
		return err
	})
	if err != nil {
		return err
	}
	for index, end := range slices.Backward(ends) {
		l.isArchiveRead[end] = true
		l.corruptArchiveEnds = slices.DeleteFunc(l.corruptArchiveEnds, func(other uint64) bool { return other == end })
		if areCorrupt[index] {
			l.corruptArchiveEnds = append(l.corruptArchiveEnds, end)
		} else if archive := archives[index]; archive != nil {
			l.indexArchive(archive)
			l.archivedEnd, l.previousEnds = max(l.archivedEnd, end), append(l.previousEnds, archive.FirstSequence)
		}
	}
	return nil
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
