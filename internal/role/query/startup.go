package query

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// maxCountedAttempts bounds the attempts of a step of a replica's start that count as its progress.
const maxCountedAttempts = 3

// milestone is a point that the start of a replica reaches once.
type milestone struct {
	once sync.Once
	// time is valid once reached is closed.
	reached chan struct{}
	time    time.Time
}

func newMilestone() *milestone { return &milestone{reached: make(chan struct{})} }

func (m *milestone) markReached() {
	m.once.Do(func() {
		m.time = time.Now()
		close(m.reached)
	})
}

func (m *milestone) isReached() bool { return syncutil.IsClosed(m.reached) }

// startup is the progress of a new replica. See docs/internals/replicas.md#readiness.
type startup struct {
	startTime time.Time
	// caughtUpCount is that of the component.
	caughtUpCount *atomic.Int32
	// An opened replica has a view. An indexed one has its merged and scalar indexes, and a complete one also the
	// structures that only make its reads cheaper. Meanwhile it replays the log.
	opened, indexed, complete, replayed *milestone
	// isUrgent is set while the reads of the shard wait for this replica. urgencyChanges follows its stores.
	isUrgent       atomic.Bool
	urgencyChanges chan struct{}
	// progress is the replica's part of RequestCounts.load_progress.
	progress atomic.Uint64
}

func newStartup(caughtUpCount *atomic.Int32) *startup {
	return &startup{
		startTime: time.Now(), caughtUpCount: caughtUpCount, urgencyChanges: make(chan struct{}, 1),
		opened: newMilestone(), indexed: newMilestone(), complete: newMilestone(), replayed: newMilestone(),
	}
}

// countProgress returns attempt, whose work in the file cache adds to progress until it has succeeded, or has failed
// maxCountedAttempts times. Later calls would keep progress rising on a replica that never serves. The result must not
// be called concurrently.
func (s *startup) countProgress(attempt func(context.Context) error) func(context.Context) error {
	remainingCount := maxCountedAttempts
	return func(ctx context.Context) error {
		if remainingCount == 0 {
			return attempt(ctx)
		}
		err := attempt(filecache.WithProgress(ctx, &s.progress))
		if remainingCount--; err == nil {
			remainingCount = 0
		}
		return err
	}
}

// recordReplay counts an applied batch, up to the first read index.
func (s *startup) recordReplay() {
	if !s.replayed.isReached() {
		s.progress.Add(1)
	}
}

// reportLoadProgress sets RequestCounts.load_progress, unless the node is ready.
func (c *component) reportLoadProgress(report *seguepb.NodeReport) {
	if c.IsReady() {
		return
	}
	var progress uint64
	for _, held := range *c.replicas.Load() {
		progress += held.startup.progress.Load()
	}
	report.RequestCounts = cmp.Or(report.RequestCounts, &seguepb.RequestCounts{})
	report.RequestCounts.LoadProgress = &progress
}

// waitUntilUsable returns when the replica is complete, or indexed and urgent.
func (s *startup) waitUntilUsable(ctx context.Context) error {
	for {
		awaited := s.complete
		if s.isUrgent.Load() {
			awaited = s.indexed
		}
		select {
		case <-awaited.reached:
			return nil
		case <-s.urgencyChanges:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *replica) setUrgent(isUrgent bool) {
	r.background.SetUrgent(isUrgent)
	if r.startup.isUrgent.Swap(isUrgent) != isUrgent {
		syncutil.Notify(r.startup.urgencyChanges)
	}
}

// waitForFirstView returns false if ctx ends first.
func (r *replica) waitForFirstView(ctx context.Context) bool {
	select {
	case <-r.shard.GetFirstViewSignal():
		r.startup.opened.markReached()
		return true
	case <-ctx.Done():
		return false
	}
}

// completeStructures follows the first load. It omits what does not fit into memory.
func (r *replica) completeStructures(ctx context.Context) error {
	// The compact rows are built from the resident copies, which need no verification.
	if err := r.shard.PrepareSegments(ctx); err != nil {
		return err
	}
	if err := r.index.Update(ctx, r.shard); err != nil {
		return err
	}
	r.startup.complete.markReached()
	return nil
}

// catchUp returns when the replica is fresh and usable. Unless it is urgent, it then also has the indexes that its peers
// have reported meanwhile.
func (r *replica) catchUp(ctx context.Context) error {
	s := r.startup
	// A long catch-up ends behind the log, and must be repeated.
	for isFresh := false; !isFresh; isFresh = r.isFresh() {
		if err := r.waitForReadIndex(ctx); err != nil {
			return err
		}
		s.replayed.markReached()
		if err := s.waitUntilUsable(ctx); err != nil {
			return err
		}
		if s.complete.isReached() {
			if err := r.index.Update(ctx, r.shard); err != nil {
				return err
			}
		}
	}
	r.caughtUp.Store(true)
	s.caughtUpCount.Add(1)
	context.AfterFunc(ctx, func() { s.caughtUpCount.Add(-1) })
	r.logger.Info("the replica serves", "is_complete", s.complete.isReached(), "duration", time.Since(s.startTime),
		"opened_after", s.opened.time.Sub(s.startTime), "indexed_after", s.indexed.time.Sub(s.startTime),
		"replayed_after", s.replayed.time.Sub(s.startTime))
	return nil
}

// isIncomplete reports whether the replica has begun to serve before it was complete, and still is not.
func (r *replica) isIncomplete() bool { return r.caughtUp.Load() && !r.startup.complete.isReached() }

// selectLoadConcurrency gives the first loads every processor while no read can arrive and no other process needs
// them, and otherwise half of them.
func (c *component) selectLoadConcurrency() int {
	if c.caughtUpCount.Load() > 0 || c.scheduler.IsHostContended() {
		return max(c.processorCount/2, 1)
	}
	return c.processorCount
}

// countLoadThreads returns about how many threads the first loads occupy on a node that answers no reads, or else 0.
func (c *component) countLoadThreads() int {
	if c.caughtUpCount.Load() > 0 {
		return 0
	}
	threadCount := c.loadPool.CountHelpers()
	for _, held := range *c.replicas.Load() {
		// The opening of files has goroutines of its own.
		if threadCount++; threadCount >= c.processorCount || !held.startup.opened.isReached() {
			return c.processorCount
		}
	}
	return threadCount
}
