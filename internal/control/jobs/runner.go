// Package jobs runs the leading coordinator's background work: it selects workers, runs tasks on them, delays
// retries and grants the budget. A job is a planner that a step calls, and a function that commits a result.
package jobs

import (
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
)

// ConnectFunc returns a connection to the node at address.
type ConnectFunc = func(address string) (grpc.ClientConnInterface, error)

// Runner runs the jobs of one term.
type Runner struct {
	Budget *Budget
	// The cluster's mutex guards Pool, attempts and prefetches.
	Pool Pool
	// attempts is indexed by collection ID and attempt ID.
	attempts map[uint64]map[string]*Attempt
	// prefetches has those that run.
	prefetches map[*prefetch]bool

	cluster *state.Cluster
	connect ConnectFunc
	running sync.WaitGroup
}

// NewRunner returns the runner for the term of cluster.
func NewRunner(cluster *state.Cluster, connect ConnectFunc, disableThrottle bool) *Runner {
	return &Runner{
		Budget: newBudget(
			cluster.Context.Done(),
			disableThrottle,
			cluster.Env.Logger.With("component", "throttle"),
		),
		Pool:       newPool(),
		attempts:   map[uint64]map[string]*Attempt{},
		prefetches: map[*prefetch]bool{},
		cluster:    cluster,
		connect:    connect,
	}
}

// StartLoop runs a function that returns when the term ends.
func (r *Runner) StartLoop(loop func()) { r.running.Go(loop) }

// StartJob runs work in the background, then finish with the mutex held, then a step.
func (r *Runner) StartJob(work func() error, finish func(err error)) {
	r.running.Go(func() {
		err := work()
		r.cluster.Mutex.Lock()
		defer r.cluster.Mutex.Unlock()
		finish(err)
		r.cluster.RequestStep()
	})
}

// WaitForJobs returns when every job and loop has ended.
func (r *Runner) WaitForJobs() { r.running.Wait() }

// RefreshLocked reads the nodes and the operator's limit, and cancels the attempts that can no longer commit.
func (r *Runner) RefreshLocked(now time.Time) {
	record := r.cluster.Record
	r.Pool.refresh(r.cluster.Host.ListNodes(), record.GetGate(), now)
	r.Budget.setLimits(record.GetConversionLimitBytesPerSecond(), len(r.Pool.ListWorkers(node.CapabilityCompact)))
	for _, attempts := range r.attempts {
		for _, attempt := range attempts {
			isConversion := attempt.Task.GetConversion() && attempt.Task.GetRehearsal() == nil
			if attempt.isObsolete() || isConversion && record.GetConversionPaused() {
				attempt.cancel(errCancelled)
			}
		}
	}
}

// ListAttemptsLocked returns the running attempts of a collection, by ID. The result must not be modified.
func (r *Runner) ListAttemptsLocked(collectionID uint64) map[string]*Attempt {
	return r.attempts[collectionID]
}
