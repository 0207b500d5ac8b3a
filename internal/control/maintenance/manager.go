// Package maintenance runs the background work of a cluster inside the leading coordinator. It flushes, trims,
// compacts, converts, trains and splits as package compaction decides, and its step also drives packages jobs,
// audit and gc. All progress is derived from the bucket, so a new leader needs nothing from its predecessor.
package maintenance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/audit"
	"github.com/segue-db/segue/internal/control/gc"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/snapshot"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// A step runs after each event, but at most every minStepInterval, and at least every maxStepInterval.
	minStepInterval = 10 * time.Millisecond
	maxStepInterval = 250 * time.Millisecond
	// shadowRestorationTimeout is below the time for which a stopping node waits for its components.
	shadowRestorationTimeout = 5 * time.Second
)

// Manager is the maintenance loop of one leadership term. Its methods are safe for concurrent use.
type Manager struct {
	*snapshot.Service
	config   Config
	cluster  *state.Cluster
	runner   *jobs.Runner
	garbage  *gc.Service
	auditor  *audit.Auditor
	trimWake chan struct{}
	// trimRequests is unbuffered. The trimmer receives from it between two rounds.
	trimRequests chan struct{}
	// trimFailures is guarded by cluster.Mutex.
	trimFailures jobs.Backoff

	// The cluster's mutex guards the following fields.
	collections map[uint64]*collectionState
	conversion  conversionState
	headroom    headroom
	// nextFlushTime is the earliest start of the next deferrable flush.
	nextFlushTime time.Time
	// compactionStartTime is when the last compaction task started.
	compactionStartTime time.Time
	// advanceCount is the number of running advances of a flush sequence.
	advanceCount int
	rehearsals   rehearsalHistory
	order        conversionOrder
}

// New returns the maintenance loop for the term of mirror.
func New(env *node.Env, mirror *catalog.Mirror, host state.Host, config Config) (*Manager, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("maintenance: %w", err)
	}
	connect := func(address string) (grpc.ClientConnInterface, error) {
		return env.Peers.GetTransientConnection(address), nil
	}
	return newManager(
		state.New(env, mirror, host, env.Log),
		config,
		env.Membership,
		env.Membership.ListNodes,
		connect,
	), nil
}

func newManager(
	cluster *state.Cluster, config Config, values gc.ValueStore, listRegistrations snapshot.ListRegistrationsFunc,
	connect jobs.ConnectFunc,
) *Manager {
	config = config.applyDefaults()
	runner := jobs.NewRunner(cluster, connect, config.DisableThrottle)
	auditor := audit.New(cluster, runner, config.SegmentBytes)
	return &Manager{
		Service: snapshot.NewService(cluster, runner, listRegistrations, config.SegmentBytes),
		garbage: gc.NewService(cluster, runner, auditor, values, config.GracePeriod),
		config:  config, cluster: cluster, runner: runner, auditor: auditor,
		trimWake: make(chan struct{}, 1), trimRequests: make(chan struct{}),
		collections: map[uint64]*collectionState{},
	}
}

// Run works until ctx ends, or returns catalog.ErrFenced when a later coordinator has taken over.
// It cancels every task and pending call before it returns.
func (m *Manager) Run(ctx context.Context) error {
	defer m.runner.WaitForJobs()
	defer m.cluster.EndTerm()
	m.runner.StartLoop(func() { m.runner.Budget.Run(m.cluster.Context) })
	m.runner.StartLoop(m.runTrimmer)
	m.runner.StartLoop(func() { m.auditor.RunSweeps(m.DropIncompleteSnapshots) })
	m.runner.StartLoop(func() { m.cluster.Mirror.RunShadowWriter(m.cluster.Context, m.cluster.Logger) })
	m.runner.StartLoop(m.auditor.RunScrubs)
	m.runner.StartLoop(m.garbage.PersistGraceTimes)
	for {
		m.cluster.RunStep(m.scheduleLocked)
		syncutil.Sleep(ctx, minStepInterval)
		m.cluster.WaitForStepRequest(ctx, maxStepInterval-minStepInterval)
		select {
		case <-ctx.Done():
			m.cluster.EndTerm()
			m.restoreShadows(context.WithoutCancel(ctx))
			return nil
		case <-m.cluster.Mirror.GetFencedSignal():
			return catalog.ErrFenced
		default:
		}
	}
}

// restoreShadows covers a leader that stops without a handover, such as a standalone node.
func (m *Manager) restoreShadows(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shadowRestorationTimeout)
	defer cancel()
	if err := m.cluster.Mirror.RestoreShadows(ctx); err != nil && !errors.Is(err, catalog.ErrFenced) {
		m.cluster.Logger.Warn("cannot verify the shadows of the records at the end of the term", "error", err)
	}
}

// scheduleLocked starts the work that is due. Its cost for an unchanged shard is constant.
func (m *Manager) scheduleLocked() {
	now := time.Now()
	m.auditor.ScheduleAuditsLocked(now)
	m.runner.RefreshLocked(now)
	m.garbage.RefreshLocked()
	m.refreshPlansLocked(now)
	m.refreshOrderLocked()
	m.headroom.startStep(m.runner.Pool.Nodes)
	m.scheduleConversionLocked(now)
	m.scheduleFlushesLocked(now)
	for _, collection := range m.collections {
		m.scheduleTrainingLocked(collection, now)
		m.scheduleSplitLocked(collection, now)
	}
	m.garbage.SchedulePassesLocked(now)
	m.scheduleCompactionsLocked(now)
	m.applyDebtLocked(now)
}

// ObserveReport takes a node's report, which must not be modified afterwards. It does not block.
func (m *Manager) ObserveReport(report *seguepb.NodeReport) {
	m.runner.Budget.ObserveReport(report)
	m.cluster.ObserveReport(report)
}

// AcquireBudget returns when the caller may transfer the bytes to or from the bucket.
func (m *Manager) AcquireBudget(ctx context.Context, request *seguepb.BudgetRequest) (*seguepb.BudgetResponse, error) {
	return m.runner.Budget.AcquireBudget(ctx, request)
}

// ListDamages returns the known damage of the catalog and of the files.
func (m *Manager) ListDamages() []*seguepb.Damage { return m.auditor.ListDamages() }

// RepairCatalog is audit.Auditor.Repair. A final result without damage also covers the trim points.
func (m *Manager) RepairCatalog(
	ctx context.Context, apply, verifyFiles bool, approval *seguepb.RepairApproval,
) (*seguepb.RepairResult, error) {
	result, err := m.auditor.Repair(ctx, apply, verifyFiles, approval)
	if err == nil && len(result.Remaining) == 0 && (apply || verifyFiles) {
		m.waitForTrimPoints(ctx)
	}
	return result, err
}

// RequestSweep requests an audit of the objects outside collections.
func (m *Manager) RequestSweep() { m.auditor.RequestSweep() }
