package scheduler

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// On a busy node, background work runs only in the first backgroundWindow of each backgroundPeriod.
	backgroundWindow = 2 * timeSlice
	backgroundPeriod = 8 * timeSlice
	// The turns alternate by the wall clock, so nodes need no message to agree on them.
	turnCount = 2
	// turnDuration is long enough for a proxy to move its calls to the replicas that have no turn.
	turnDuration = 100 * time.Millisecond
	// Background work takes no turns on a node that has finished no read for idleTimeout.
	idleTimeout = 100 * time.Millisecond
)

// Background paces the work of one replica that no read waits for, such as its loads, merges and index builds. That
// work holds no slot, so it may block and use any number of goroutines.
type Background struct {
	scheduler *Scheduler
	ordinal   atomic.Uint32
	isUrgent  atomic.Bool
}

// NewBackground returns a Background without a turn.
func (s *Scheduler) NewBackground() *Background { return &Background{scheduler: s} }

// SetOrdinal sets the replica's position, from 1, among those that take turns. With 0, the work takes no turns.
func (b *Background) SetOrdinal(ordinal uint32) { b.ordinal.Store(ordinal) }

// SetUrgent exempts the work from the pauses on a saturated host, while reads of its shard wait for it.
func (b *Background) SetUrgent(isUrgent bool) { b.isUrgent.Store(isUrgent) }

// WrapContext returns a context for which preempt.Yield calls b.Yield.
func (b *Background) WrapContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, preempt.YielderKey{}, b)
}

// Yield implements preempt.Yielder.
func (b *Background) Yield(ctx context.Context) error {
	s := b.scheduler
	now := s.ReadClock()
	if turnDelay := b.getTurnDelay(); turnDelay > 0 && s.hasRecentRead(now) {
		return syncutil.SleepOrError(ctx, turnDelay)
	}
	windowStart := (now + backgroundPeriod - backgroundWindow).Truncate(backgroundPeriod)
	for ; now < windowStart && s.isBusy(now); now = s.ReadClock() {
		time.Sleep(min(timeSlice, windowStart-now))
	}
	for ; !b.isUrgent.Load() && s.host.shouldPause(now) && ctx.Err() == nil; now = s.ReadClock() {
		time.Sleep(timeSlice)
	}
	// The work of many replicas can occupy every processor.
	if now-time.Duration(s.backgroundPollTime.Load()) >= timeSlice {
		s.backgroundPollTime.Store(int64(now))
		pollNetwork()
	}
	return ctx.Err()
}

// getTurnDelay returns the time until the next turn begins, or 0 if the work may run.
func (b *Background) getTurnDelay() time.Duration {
	const cycle = turnCount * turnDuration
	ordinal := time.Duration(b.ordinal.Load())
	if ordinal == 0 {
		return 0
	}
	elapsed := (time.Duration(time.Now().UnixNano()) - (ordinal-1)*turnDuration) % cycle
	if elapsed < turnDuration {
		return 0
	}
	return cycle - elapsed
}

// isBusy reports whether reads occupy at least half of the slots, or have a peak.
func (s *Scheduler) isBusy(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return 2*s.runningCount >= s.slotCount || s.load.isPeak(s.slotCount, now)
}

func (s *Scheduler) hasRecentRead(now time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return now < s.idleTime
}
