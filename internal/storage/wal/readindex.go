package wal

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// ownerHedgeDelay is how long a read index waits for the owner alone.
	ownerHedgeDelay = 50 * time.Millisecond
	// backgroundHedgeDelay applies instead while no read waits. Otherwise a busy owner would send all of its
	// followers to the bucket at once.
	backgroundHedgeDelay = 700 * time.Millisecond
	// readIndexTimeout bounds one round; it is short, because the next round waits for it.
	readIndexTimeout = 2 * time.Second
	// pollInterval is the period at which a followed log requests a read index.
	pollInterval = time.Second
	// sampleInterval is the least distance between retained samples.
	sampleInterval = 200 * time.Millisecond
	// maxLag is the age of an unapplied read index at which a replica asks for backpressure.
	maxLag = time.Second
)

// readIndexSample states that every write acknowledged before requestedAt is below end.
type readIndexSample struct {
	requestedAt time.Duration
	end         uint64
	receivedAt  time.Duration
}

// ReadIndex returns a sequence that is above every write acknowledged before the call. Concurrent
// callers share one request to the owner; if it is slow or fails, the bucket answers.
func (c *Client) ReadIndex(ctx context.Context, log uint32) (end uint64, err error) {
	state := c.getLog(log)
	state.waitingReadCount.Add(1)
	defer state.waitingReadCount.Add(-1)
	syncutil.Notify(state.readArrived)
	return state.readIndexRequests.getResult(ctx)
}

// AnnounceEnd takes a read index that another process has received, so that Follow reads the chunks below it.
func (c *Client) AnnounceEnd(log uint32, end uint64) { c.getLog(log).feed.announceEnd(end) }

// IsFresh reports whether a replica that has applied the log up to appliedEnd has applied a read
// index that was requested less than MaxStaleness ago. It does not block. Read indexes are
// requested in the background while a Follow of the log runs.
func (c *Client) IsFresh(log uint32, appliedEnd uint64) bool {
	samples := *c.getLog(log).readIndexSamples.Load()
	for i := len(samples) - 1; i >= 0; i-- {
		if samples[i].end <= appliedEnd {
			return c.config.Clock()-samples[i].requestedAt < MaxStaleness
		}
	}
	return false
}

// CountUnappliedChunks returns how far appliedEnd is below the latest read index of the log. It does not block.
func (c *Client) CountUnappliedChunks(log uint32, appliedEnd uint64) uint64 {
	end := appliedEnd
	for _, sample := range *c.getLog(log).readIndexSamples.Load() {
		end = max(end, sample.end)
	}
	return end - appliedEnd
}

// IsLagging reports whether a replica that has applied the log up to appliedEnd has not applied a read
// index that arrived at least a second ago. It is false while no read index arrives. It does not block.
func (c *Client) IsLagging(log uint32, appliedEnd uint64) bool {
	now := c.config.Clock()
	return slices.ContainsFunc(*c.getLog(log).readIndexSamples.Load(), func(sample readIndexSample) bool {
		return sample.end > appliedEnd && now-sample.receivedAt >= maxLag && now-sample.requestedAt < MaxStaleness
	})
}

func (l *logClient) fetchReadIndex() (uint64, error) {
	requestedAt := l.config.Clock()
	ctx, cancel := context.WithTimeout(l.ctx, readIndexTimeout)
	defer cancel()
	type answer struct {
		end        uint64
		fromBucket bool
		// These are as in seguepb.LogEnd.
		damagedSequence, fenceSequence uint64
	}
	route := l.route.Load()
	request := &seguepb.LogRequest{Log: l.bucket.log, KnownDirectory: l.getKnownDirectory()}
	askOwner := func(ctx context.Context) (answer, error) {
		response, err := l.callForReadIndex(ctx, request)
		l.applyNames(response.GetDirectory())
		return answer{
			end: response.GetEndSequence(), damagedSequence: response.GetDamagedSequence(),
			fenceSequence: response.GetTermFenceSequence(),
		}, err
	}
	askBucket := func(ctx context.Context) (answer, error) {
		// Without a known end the bucket must be listed, and any caller but a proxy is loading, not answering a read.
		isLoading := request.KnownDirectory == nil && l.feed.getKnownEnd() == 0
		for (l.waitingReadCount.Load() == 0 || isLoading) && l.config.Clock()-requestedAt < backgroundHedgeDelay {
			if !syncutil.SleepOrWake(ctx, requestedAt+backgroundHedgeDelay-l.config.Clock(), l.readArrived) {
				return answer{}, ctx.Err()
			}
		}
		end, err := l.readFromBucket(ctx, request.KnownDirectory != nil)
		return answer{end: end, fromBucket: true}, err
	}
	// The owner is asked again while the bucket is pending, because the bucket may be down.
	askOwnerOrBucket := func(ctx context.Context) (answer, error) {
		return runHedged(ctx, maxRetryDelay, askBucket, func(ctx context.Context) (answer, error) {
			for {
				if result, err := askOwner(ctx); err == nil || !syncutil.Sleep(ctx, maxRetryDelay) {
					return result, err
				}
			}
		})
	}
	delay := ownerHedgeDelay
	if route.unresponsive.Load() {
		delay = minRetryDelay
	}
	result, err := runHedged(ctx, delay, askOwner, askOwnerOrBucket)
	if err != nil {
		return 0, fmt.Errorf("get the read index of log %d: %w", l.bucket.log, err)
	}
	route.unresponsive.Store(result.fromBucket)
	if err := l.feed.setDamagedSequence(result.damagedSequence); err != nil {
		return 0, err
	}
	l.feed.announceFence(result.fenceSequence)
	l.recordSample(readIndexSample{requestedAt, result.end, l.config.Clock()})
	l.feed.announceEnd(result.end)
	if request.KnownDirectory != nil {
		// A slower round of another log may lower this, which only causes an earlier read index.
		l.namesExpiry.Store(int64(requestedAt + MaxStaleness))
	}
	return result.end, nil
}

// callForReadIndex also asks the previous owner during a handover. That one stops answering only when its
// successor can.
func (l *logClient) callForReadIndex(ctx context.Context, request *seguepb.LogRequest) (*seguepb.LogEnd, error) {
	call := func(target *route) func(context.Context) (*seguepb.LogEnd, error) {
		return func(ctx context.Context) (*seguepb.LogEnd, error) {
			return callOwner(ctx, l, target, readIndexTimeout, seguepb.LogClient.GetReadIndex, request)
		}
	}
	current := l.route.Load()
	if previous := current.predecessor.Load(); previous != nil && previous.address != "" {
		askCurrent := func(ctx context.Context) (*seguepb.LogEnd, error) {
			response, err := call(current)(ctx)
			if err == nil {
				current.predecessor.Store(nil)
				previous.cancel()
			}
			return response, err
		}
		return runHedged(ctx, 0, askCurrent, call(previous))
	}
	return call(current)(ctx)
}

// readFromBucket returns the log's end, and updates the name cache if needsNames is set.
func (l *logClient) readFromBucket(ctx context.Context, needsNames bool) (end uint64, err error) {
	steps := []func(context.Context) error{func(ctx context.Context) (err error) {
		end, err = l.findEnd(ctx)
		return err
	}}
	if needsNames {
		steps = append(steps, l.ReadNames)
	}
	err = runAll(ctx, steps...)
	return end, err
}

func (l *logClient) recordSample(sample readIndexSample) {
	previous := *l.readIndexSamples.Load()
	if count := len(
		previous,
	); count >= 2 &&
		previous[count-1].requestedAt-previous[count-2].requestedAt < sampleInterval {
		previous = previous[:count-1]
	}
	for len(previous) > 0 && sample.requestedAt-previous[0].requestedAt >= MaxStaleness {
		previous = previous[1:]
	}
	samples := append(previous[:len(previous):len(previous)], sample)
	l.readIndexSamples.Store(&samples)
}

// pollReadIndex requests a read index at each pollInterval, unless a read has just requested one, until
// ctx ends. While the log is not written, it skips every second request.
func (l *logClient) pollReadIndex(ctx context.Context) {
	failing := false
	for delay := time.Duration(0); syncutil.Sleep(ctx, delay); {
		if samples := *l.readIndexSamples.Load(); len(samples) > 0 {
			last, minAge := samples[len(samples)-1], pollInterval/4
			if len(samples) > 1 && samples[0].end == l.feed.getKnownEnd() && !l.route.Load().unresponsive.Load() {
				minAge += pollInterval
			}
			if delay = syncutil.GetTickDelay(pollInterval); l.config.Clock()-last.requestedAt < minAge {
				continue
			}
		}
		_, err := l.readIndexRequests.getResult(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			l.config.Logger.Warn(
				"neither the log owner nor the bucket returned a read index",
				"log",
				l.bucket.log,
				"error",
				err,
			)
		}
		failing, delay = err != nil, 0
		if failing {
			delay = maxRetryDelay
		}
	}
}
