// Package query is the query capability: it holds the shard replicas that the coordinator assigns,
// keeps them current from the log, and answers reads.
package query

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/query/scheduler"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// Retained views may take 1/retainedViewsDivisor of the memory limit.
	retainedViewsDivisor = 8
	prefetchConcurrency  = 2
	// The first loads download one part of 4 MiB at a time for each memoryBytesPerLoadPart of the memory limit, and at
	// most maxLoadPartCount, which fill a link of 20 Gbit/s.
	memoryBytesPerLoadPart, maxLoadPartCount = 256 << 20, 32
	// prefetchRetention covers the time from a prefetch to the load that follows its commit.
	prefetchRetention = 30 * time.Second
)

// Config has the settings of a query node.
type Config struct {
	// IteratorPause is the time after a page for which a search iterator counts as running. The default is 1 minute.
	IteratorPause time.Duration
}

type replicaKey struct {
	collectionID uint64
	shardID      uint32
}

type component struct {
	seguepb.UnimplementedQueryServer
	env       *node.Env
	config    Config
	codebooks *shard.CodebookCache
	views     *shard.ViewCache
	// directiveMutex guards directive, indexes and the stores to replicas.
	directiveMutex sync.Mutex
	directive      *seguepb.NodeDirective
	// indexes is keyed by collection ID.
	indexes map[uint64]*collectionIndex
	// replicas is replaced, never modified.
	replicas atomic.Pointer[map[replicaKey]*replica]
	// ctx ends when Run's context does.
	ctx       context.Context
	cancel    context.CancelFunc
	scheduler *scheduler.Scheduler
	// loadPool has the goroutines of the replicas that are not complete.
	loadPool       *preempt.Pool
	processorCount int
	// caughtUpCount is the number of running replicas that have begun to serve.
	caughtUpCount atomic.Int32
	// strongReadCount is the number of reads that wait for a read index.
	strongReadCount atomic.Int64
	// resultBytes has maxNodeResultBytes.
	resultBytes *semaphore.Weighted
	requests    *requestMemory
	// spillCache is shard.Config.SpillCache.
	spillCache *filecache.Cache
	unflushed  *unflushedLimiter
	// budget admits the loads and the node indexes.
	budget                                   *memory.Budget
	isDroppingIndexes, isIndexRetryScheduled atomic.Bool
	// failedReadCounts is indexed by seguepb.ReadError.
	failedReadCounts [seguepb.ReadError_READ_ERROR_CANCELED + 1]atomic.Uint64
}

// New returns the query component.
func New(env *node.Env, config Config) node.Component {
	config.IteratorPause = cmp.Or(config.IteratorPause, time.Minute)
	c := &component{env: env, config: config, codebooks: shard.NewCodebookCache(), spillCache: env.Cache}
	// All replicas of a shard download a new file at the same time, so a hedge cannot avoid a node that
	// its downloads saturate. One download occupies about one core (journal/measurements/sixty-machines.md).
	env.Cache.LimitDownloads(runtime.GOMAXPROCS(0) / 2)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.scheduler = scheduler.New(c.ctx, runtime.GOMAXPROCS(0))
	c.processorCount = runtime.GOMAXPROCS(0)
	c.loadPool = preempt.NewPool(c.selectLoadConcurrency)
	c.scheduler.SetSaturationProbe(scheduler.NewSaturationProbe(c.countLoadThreads))
	c.scheduler.SetOversubscriptionProbe(scheduler.NewOversubscriptionProbe())
	c.replicas.Store(&map[replicaKey]*replica{})
	c.resultBytes = semaphore.NewWeighted(maxNodeResultBytes)
	c.budget = memory.NewBudget()
	// RLIMIT_DATA would count the buffers, which no budget covers.
	if !memory.HasMappingLimit() {
		env.Cache.LimitLoadDownloads(int(min(c.budget.GetLimitBytes()/memoryBytesPerLoadPart, maxLoadPartCount)))
	}
	c.budget.ObserveRefusal, c.budget.EvictDownTo = c.observeRefusal, env.Cache.GetResidency().EvictDownTo
	env.Cache.GetResidency().Enable(c.budget.ReadEvictableLimits)
	c.views = shard.NewViewCache(func() int { return int(c.budget.GetLimitBytes() / retainedViewsDivisor) })
	c.requests = newRequestMemory(func() int64 { return c.budget.GetLimitBytes() })
	c.unflushed = c.newUnflushedLimiter()
	if env.Metrics != nil {
		env.Metrics.MustRegister(prometheus.CollectorFunc(c.collectMetrics))
	}
	return c
}

func (c *component) Register(server grpc.ServiceRegistrar) {
	seguepb.RegisterQueryServer(server, c)
	seguepb.RegisterFileCacheServer(server, fileRestorer{env: c.env})
}

// Run needs no handover: the drain permit follows the proxies' switch to other replicas, and a proxy
// retries whatever a closed connection leaves unanswered.
func (c *component) Run(ctx context.Context) error {
	stopWatching := c.budget.WatchCollections()
	defer stopWatching()
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { c.env.Cache.GetResidency().Run(c.scheduler.NewBackground().WrapContext(ctx)) })
	background.Go(func() { paging.MaintainHugeHeap(c.scheduler.NewBackground().WrapContext(ctx)) })
	background.Go(func() { c.pollRepairMarks(ctx) })
	c.unflushed.run(ctx)
	c.cancel()
	return nil
}

func (c *component) ApplyDirective(directive *seguepb.NodeDirective) {
	c.directiveMutex.Lock()
	defer c.directiveMutex.Unlock()
	c.directive = directive
	c.updateReplicasLocked(nil)
}

// reloadReplica replaces discarded with a replica that loads its shard from the start.
func (c *component) reloadReplica(discarded *replica) {
	c.directiveMutex.Lock()
	defer c.directiveMutex.Unlock()
	c.updateReplicasLocked(discarded)
}

func (c *component) updateReplicasLocked(discarded *replica) {
	previous := *c.replicas.Load()
	replicas := make(map[replicaKey]*replica, len(c.directive.GetReplicas()))
	c.updateIndexesLocked()
	for index, assignment := range c.directive.GetReplicas() {
		key := replicaKey{assignment.GetCollection().GetId(), assignment.GetShardId()}
		held := previous[key]
		if held == nil || held == discarded {
			var err error
			background := c.scheduler.NewBackground()
			ctx := background.WrapContext(c.budget.WrapContext(c.ctx))
			config := shard.Config{Codebooks: c.codebooks, Views: c.views, Pool: c.loadPool, DefersOptionalWork: true}
			config.SpillCache = c.spillCache
			held, err = startReplica(
				ctx,
				c.env,
				config,
				c.indexes[key.collectionID].Index,
				newStartup(&c.caughtUpCount),
				c.unflushed,
				assignment,
				c.reloadReplica,
			)
			if err != nil {
				c.env.Logger.Error(
					"invalid replica assignment",
					"collection",
					key.collectionID,
					"shard",
					key.shardID,
					"error",
					err,
				)
				continue
			}
			held.background = background
		}
		var ordinal uint32
		if ordinals := c.directive.GetReplicaOrdinals(); index < len(ordinals) {
			ordinal = ordinals[index]
		}
		held.background.SetOrdinal(ordinal)
		held.setUrgent(assignment.GetIsUnserved() || assignment.GetIsOverloaded())
		held.shard.SetSharedUses(assignment.GetFilterUses())
		held.index.SetGroup(held.shard, assignment.GetGroupId())
		held.offerTarget(assignment.GetCollection(), assignment.GetManifest())
		replicas[key] = held
	}
	c.replicas.Store(&replicas)
	syncutil.Notify(c.unflushed.changes)
	for key, held := range previous {
		if replicas[key] != held {
			held.stop()
		}
	}
}

func (c *component) FillReport(report *seguepb.NodeReport) {
	c.reportFilterUses(report)
	c.reportLoadProgress(report)
	c.reportHeap(report)
	report.IsSaturated = c.scheduler.IsSaturated()
	iterations := c.views.ListRunningIterations(c.config.IteratorPause)
	for _, held := range *c.replicas.Load() {
		replicaReport := held.buildReport()
		replicaReport.RunningIterations = iterations[held.shard]
		report.Replicas = append(report.Replicas, replicaReport)
	}
}

// IsReady does not wait for replicas that were added later, or a new collection would make every
// node unready; the coordinator reads each replica's state from the report.
func (c *component) IsReady() bool {
	replicas := *c.replicas.Load()
	for _, held := range replicas {
		if held.caughtUp.Load() {
			return true
		}
	}
	return len(replicas) == 0 && c.env.GetDirective() != nil
}

// Prefetch implements seguepb.QueryServer. It returns DATA_LOSS if a file is damaged or absent in the bucket.
func (c *component) Prefetch(ctx context.Context, request *seguepb.PrefetchRequest) (*seguepb.PrefetchResponse, error) {
	pacer := c.env.NewPacer(request.GetConversion())
	group, ctx := errgroup.WithContext(c.scheduler.NewBackground().WrapContext(ctx))
	group.SetLimit(prefetchConcurrency)
	for _, file := range request.GetFiles() {
		group.Go(func() error { return c.env.Cache.Fetch(ctx, file, pacer, prefetchRetention) })
	}
	err := group.Wait()
	if errors.Is(err, format.ErrCorrupt) || errors.Is(err, objstore.ErrNotFound) {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return &seguepb.PrefetchResponse{}, err
}
