// Package maintenance runs the background work of a cluster inside the leading coordinator: flushes,
// log trimming, compaction and conversion, codebook training, splits, snapshots and garbage collection.
// Packages compaction, throttle and gc decide; this package does their I/O. All progress is derived
// from the bucket, so a new leader needs nothing from its predecessor.
package maintenance

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// A step runs after each event, but at most every minStepInterval, and at least every maxStepInterval.
	minStepInterval = 10 * time.Millisecond
	maxStepInterval = 250 * time.Millisecond
	// recordTimeout bounds the update of a record.
	recordTimeout = 30 * time.Second
)

// logClient is the part of wal.Client that maintenance uses.
type logClient interface {
	ReadIndex(ctx context.Context, log uint32) (endSequence uint64, err error)
	Trim(ctx context.Context, log uint32, sequence uint64) error
}

type connectFunc = func(address string) (grpc.ClientConnInterface, error)

// Manager is the maintenance loop of one leadership term. Its methods are safe for concurrent use.
type Manager struct {
	env                 *node.Env
	mirror              *catalog.Mirror
	host                Host
	config              Config
	logger              *slog.Logger
	logClient           logClient
	values              valueStore
	connect             connectFunc
	budget              *budget
	inbox               inbox
	wake                chan struct{}
	trimWake, sweepWake chan struct{}
	// ctx ends when Run returns.
	ctx    context.Context
	cancel context.CancelFunc
	jobs   sync.WaitGroup
	// inheritedCollectionID is the last ID that an earlier coordinator allocated.
	inheritedCollectionID uint64

	// mutex guards the following fields and the states that they point to. Methods with the suffix
	// Locked require it. It is never held during I/O.
	mutex sync.Mutex
	// stepped is closed and replaced after each step.
	stepped     chan struct{}
	cluster     *seguepb.ClusterRecord
	collections map[uint64]*collectionState
	shardCount  int
	logs        []logState
	pool        workerPool
	conversion  conversionState
	// nextFlushTime is the earliest start of the next deferrable flush.
	nextFlushTime time.Time
	// compactionStartTime is when the last compaction task started.
	compactionStartTime time.Time
	// The numbers of running jobs that use no worker.
	advanceCount, collectionPassCount int
	// graceTimes is nil until those of the previous leader have been read. Its values are never modified.
	graceTimes map[uint64]*seguepb.CollectionGraceTimes
	// deletedCollectionIDs can still get a file from an abandoned task.
	deletedCollectionIDs map[uint64]bool
	// snapshotUseCounts counts the running creations and restores by snapshot ID.
	snapshotUseCounts map[string]int
}

// New returns the maintenance loop for the term of mirror. Call it before the term creates a collection.
func New(env *node.Env, mirror *catalog.Mirror, host Host, config Config) (*Manager, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("maintenance: %w", err)
	}
	connect := func(address string) (grpc.ClientConnInterface, error) {
		return env.Peers.GetTransientConnection(address), nil
	}
	return newManager(env, mirror, host, config, env.Log, env.Membership, connect), nil
}

func newManager(env *node.Env, mirror *catalog.Mirror, host Host, config Config, client logClient, values valueStore, connect connectFunc) *Manager {
	m := &Manager{
		env: env, mirror: mirror, host: host, config: config.applyDefaults(), logClient: client, values: values, connect: connect,
		logger: env.Logger.With("component", "maintenance"),
		budget: newBudget(config.DisableThrottle, env.Logger.With("component", "throttle")),
		wake:   make(chan struct{}, 1), trimWake: make(chan struct{}, 1), sweepWake: make(chan struct{}, 1), stepped: make(chan struct{}),
		inheritedCollectionID: mirror.GetDirectory().GetLastCollectionId(),
		cluster:               env.Gate.GetCluster(),
		collections:           map[uint64]*collectionState{},
		logs:                  make([]logState, env.Gate.GetCluster().GetLogCount()),
		pool:                  newWorkerPool(),
		deletedCollectionIDs:  map[uint64]bool{}, snapshotUseCounts: map[string]int{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.inbox.takeEvents()
	m.inbox.addChange(directoryID)
	mirror.Subscribe(func(collectionID uint64) {
		m.inbox.addChange(collectionID)
		syncutil.Notify(m.wake)
	})
	return m
}

// Run works until ctx ends, or returns catalog.ErrFenced when a later coordinator has taken over.
// It cancels every task and pending call before it returns.
func (m *Manager) Run(ctx context.Context) error {
	defer m.jobs.Wait()
	defer m.cancel()
	m.jobs.Go(func() { m.budget.run(m.ctx) })
	m.jobs.Go(m.runTrimmer)
	m.jobs.Go(m.runSweeper)
	m.jobs.Go(m.persistGraceTimes)
	for {
		m.step(time.Now())
		syncutil.Sleep(ctx, minStepInterval)
		syncutil.SleepOrWake(ctx, maxStepInterval-minStepInterval, m.wake)
		select {
		case <-ctx.Done():
			return nil
		case <-m.mirror.GetFencedSignal():
			return catalog.ErrFenced
		default:
		}
	}
}

// step starts the work that is due. Its cost for an unchanged shard is constant.
func (m *Manager) step(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster = m.env.Gate.GetCluster()
	m.budget.setLimit(m.cluster.GetConversionLimitBytesPerSecond())
	m.pool.refresh(m.host.ListNodes(), m.getTaskGenerationLocked(), now)
	m.applyInboxLocked(m.inbox.takeEvents(), now)
	for _, collection := range m.collections {
		m.replanLocked(collection, now)
	}
	m.scheduleConversionLocked(now)
	m.scheduleFlushesLocked(now)
	for _, collection := range m.collections {
		m.scheduleTrainingLocked(collection, now)
		m.scheduleSplitLocked(collection, now)
		m.scheduleCollectionPassLocked(collection, now)
	}
	m.scheduleCompactionsLocked(now)
	m.applyDebtLocked(now)
	close(m.stepped)
	m.stepped = make(chan struct{})
}

// getTaskGenerationLocked returns the generation that a task started now will write.
func (m *Manager) getTaskGenerationLocked() uint32 {
	if m.cluster.GetGate().GetState() == gate.Armed {
		return m.cluster.GetGate().GetTargetGeneration()
	}
	return gate.GetWriteGeneration(m.cluster.GetGate())
}

// startJob runs work in the background, then finish with the mutex held, then a step.
func (m *Manager) startJob(work func() error, finish func(err error)) {
	m.jobs.Go(func() {
		err := work()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		finish(err)
		syncutil.Notify(m.wake)
	})
}

// waitUntil calls isDone with the mutex held after each step, until it returns true or an error. The
// first step has seen every change from before the call.
func (m *Manager) waitUntil(ctx context.Context, isDone func() (bool, error)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	syncutil.Notify(m.wake)
	for {
		stepped := m.stepped
		m.mutex.Unlock()
		var err error
		select {
		case <-stepped:
		case <-ctx.Done():
			err = ctx.Err()
		case <-m.ctx.Done():
			err = errStopped
		}
		m.mutex.Lock()
		if err != nil {
			return err
		}
		if done, err := isDone(); done || err != nil {
			return err
		}
	}
}

// backoff delays the retry of failing work.
type backoff struct {
	failureCount int
	retryTime    time.Time
	lastError    error
}

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// record notes the outcome of an attempt.
func (b *backoff) record(err error) {
	if err == nil {
		*b = backoff{}
		return
	}
	b.retryTime = time.Now().Add(min(minRetryDelay<<min(b.failureCount, 16), maxRetryDelay))
	b.failureCount, b.lastError = b.failureCount+1, err
}

func (b *backoff) isWaiting(now time.Time) bool { return now.Before(b.retryTime) }

// appendBlocker reports work that has failed repeatedly.
func (b *backoff) appendBlocker(blockers []string, format string, arguments ...any) []string {
	if b.failureCount < 2 {
		return blockers
	}
	return append(blockers, fmt.Sprintf("%s has failed %d times: %v", fmt.Sprintf(format, arguments...), b.failureCount, b.lastError))
}
