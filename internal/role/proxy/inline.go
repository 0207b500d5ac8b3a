package proxy

import (
	"context"
	"errors"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/unary"
)

const (
	// An inline search has at most maxInlineQueryCount vectors. Responses of more than maxInlineResponseBytes are
	// merged on a goroutine.
	maxInlineQueryCount    = 4
	maxInlineResponseBytes = 256 << 10
	// A search whose calls have taken maxInlineDuration continues on a goroutine, which notices a cancellation at once.
	maxInlineDuration = 250 * time.Millisecond
)

// inlineSearch is the part of a read that has no goroutine. The thread that has read the request starts the calls,
// and the one that reads the last response answers the client. slotLoop.runnable continues it after a wait for
// its turn or for a timer.
type inlineSearch struct {
	// loop is nil for any other read.
	loop   *slotLoop
	caller milvusapi.SearchCaller
	// firstCallTime is 0 until the search has its turn.
	firstCallTime time.Duration
	// The loop's mutex guards these. waitingPosition is 1 more than the index in slotLoop.waiting, or 0.
	wakeTime        time.Duration
	waitingPosition int
}

// StartSearch implements milvusapi.InlineBackend.
func (b backend) StartSearch(
	collection *milvusapi.Collection, request *milvusapi.SearchRequest, caller milvusapi.SearchCaller,
) (isStarted bool) {
	plan := planSearch(collection, request)
	if plan.class != lightRead || plan.queryCount > maxInlineQueryCount {
		return false
	}
	r, err := b.admitRead(collection, &plan, &b.metrics.search, caller.GetDeadline())
	if err != nil {
		caller.FinishSearch(milvusapi.SearchResult{}, err)
		return true
	}
	r.loop, r.caller, r.connection = b.slots, caller, caller
	switch isWaiting, err := r.enterQueue(); {
	case err != nil:
		r.finishSearch(err)
	case !isWaiting:
		// The caller of StartSearch flushes.
		r.startInlineCalls()
	}
	return true
}

// continueSearches does not block. The answers for one client connection share a packet.
func continueSearches(searches []*read) {
	var storage [maxHeldReads]milvusapi.SearchCaller
	callers := storage[:0]
	for _, search := range searches {
		if caller := search.continueInline(); caller != nil {
			callers = append(callers, caller)
		}
	}
	for _, caller := range callers {
		caller.Flush()
	}
}

// continueInline runs an inline search until it must wait, without blocking. The caller must own r. It returns the
// SearchCaller that must be flushed, or nil.
func (r *read) continueInline() milvusapi.SearchCaller {
	if r.firstCallTime != 0 {
		return r.advanceSearch()
	}
	if r.caller.IsCanceled() {
		return r.finishSearch(context.Canceled)
	}
	if err := r.acceptTurn(r.ticket.state); err != nil {
		return r.finishSearch(err)
	}
	return r.startInlineCalls()
}

func (r *read) startInlineCalls() milvusapi.SearchCaller {
	r.prepareCalls(context.Background())
	r.firstCallTime = readClock()
	return r.dispatchInline(r.firstCallTime)
}

// dispatchInline starts the calls that are due, and suspends the search until the next response or hedge.
func (r *read) dispatchInline(now time.Duration) milvusapi.SearchCaller {
	wakeTime, err := r.dispatchCalls(now)
	if errors.Is(err, errMustPark) {
		go r.continueSearch()
		return nil
	}
	if err != nil {
		return r.finishSearch(err)
	}
	if !r.loop.suspendSearch(r, min(wakeTime, r.deadline, r.firstCallTime+maxInlineDuration)) {
		r.loop.runnable.AddJob(r)
	}
	return nil
}

// advanceSearch handles the responses that have arrived.
func (r *read) advanceSearch() milvusapi.SearchCaller {
	r.clearWakeup()
	err := r.processWakeup()
	isComplete := r.findOpenShard() < 0
	if err != nil || isComplete && r.getAnswerBytes() <= maxInlineResponseBytes {
		return r.finishSearch(err)
	}
	if now := readClock(); !isComplete && r.awaitedBytes == 0 &&
		now < min(r.deadline, r.firstCallTime+maxInlineDuration) {
		return r.dispatchInline(now)
	}
	go r.continueSearch()
	return nil
}

func (r *read) getAnswerBytes() (byteCount int) {
	for _, c := range r.calls {
		if c.state == callAccepted {
			byteCount += c.decoder.GetRetainedBytes()
		}
	}
	return byteCount
}

// continueSearch completes an inline search on the calling goroutine.
func (r *read) continueSearch() {
	syncutil.GrowStack()
	err := r.processWakeup()
	if err == nil {
		err = r.waitForAnswers(r.caller.GetContext())
	}
	r.finishSearch(err).Flush()
}

// finishSearch releases r, and returns the caller that must be flushed.
func (r *read) finishSearch(err error) milvusapi.SearchCaller {
	var result milvusapi.SearchResult
	caller, results := r.caller, r.reader.results
	recordedError := err
	if err != nil {
		recordedError = r.markAbandoned(caller.GetContext(), err)
	}
	unitCount := r.finishRead(recordedError, func(answers []*call) {
		defer unary.RecoverPanic(&err)
		result = mergeAnswers(&r.readPlan, answers)
	})
	caller.FinishSearch(result, err)
	if unitCount > 0 {
		results.units.Release(unitCount)
	}
	return caller
}
