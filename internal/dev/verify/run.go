// Package verify runs concurrent clients against a cluster's public port, injects seeded faults during
// an upgrade, and checks the recorded history. It relies only on the documented behavior of the servers.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	// recoveryTimeout is the time in which a cluster must serve again after its faults have ended.
	recoveryTimeout = 45 * time.Second
	// stageTimeout is the time in which a stage must finish, although faults continue.
	stageTimeout = 3 * time.Minute

	// HistoryFileName and EventsFileName are files in Config.Directory.
	HistoryFileName = "history.jsonl"
	EventsFileName  = "events.log"
)

// Config describes one run. A zero field selects its default.
type Config struct {
	// Seed selects the settings, the requests and the faults. Their timing also depends on the host.
	Seed uint64
	// Duration is the minimum time under load.
	Duration time.Duration
	// Directory receives the cluster, its logs and the history. It must be empty or absent.
	Directory string
	// Endpoints selects a running cluster, in which no fault is injected.
	Endpoints []string
	Token     string
	// CAFile, if set, selects TLS for Endpoints and holds the trusted authorities.
	CAFile string
	// Cluster is the topology of the cluster that is started if there are no Endpoints.
	Cluster localcluster.Config
	// OutageDuration, if positive, replaces the upgrade by an outage of the coordinators, of etcd and of the bucket.
	OutageDuration time.Duration
	// Downgrade follows the upgrade with a downgrade, and a restart on the old binaries.
	Downgrade bool
	// Features replaces the upgrade by a cluster of generation 3, whose collections use its features.
	Features bool
	// Faults restricts the faults to these names of ListFaults.
	Faults []string
	// FaultRoles restricts the faults that select nodes by role to these roles.
	FaultRoles []string
	// CollectionCount defaults to 4, and ShardCount to a random value from 1 to 3 for each collection.
	CollectionCount, ShardCount int
	// RowCount is the number of initial rows of each collection, at least and by default 1,000.
	RowCount int
	// WriteRate and ReadRate are requests per second, by default 40 and 80.
	WriteRate, ReadRate float64
	// BatchRowCount is the most rows of a write, by default 32. The mean is about a fifth of it.
	BatchRowCount int
	// Progress, if not nil, receives a line for each stage and fault.
	Progress io.Writer
}

func (c *Config) applyDefaults() error {
	c.CollectionCount, c.WriteRate, c.ReadRate = cmp.Or(
		c.CollectionCount,
		4,
	), cmp.Or(
		c.WriteRate,
		defaultWriteRate,
	), cmp.Or(
		c.ReadRate,
		80,
	)
	c.RowCount = cmp.Or(c.RowCount, minSlotCount)
	c.BatchRowCount = cmp.Or(c.BatchRowCount, defaultBatchRowCount)
	switch {
	case c.BatchRowCount < defaultBatchRowCount || c.BatchRowCount > scanSlotCount:
		return fmt.Errorf(
			"the batch has %d rows, expected %d to %d",
			c.BatchRowCount,
			defaultBatchRowCount,
			scanSlotCount,
		)
	case c.Duration < time.Second:
		return fmt.Errorf("the duration is %s, expected at least 1s", c.Duration)
	case c.CollectionCount < 2 || c.ShardCount < 0:
		return fmt.Errorf(
			"%d collections with %d shards, expected at least 2 collections and no negative shard count",
			c.CollectionCount,
			c.ShardCount,
		)
	case c.RowCount < minSlotCount:
		return fmt.Errorf("the row count is %d, expected at least %d", c.RowCount, minSlotCount)
	case !(c.WriteRate > 0 && c.ReadRate > 0):
		return fmt.Errorf(
			"the write rate is %g and the read rate is %g, expected positive values",
			c.WriteRate,
			c.ReadRate,
		)
	case c.Downgrade && c.Features:
		return errors.New("generation 3, which the features need, has no downgrade")
	case c.Downgrade && (len(c.Endpoints) > 0 || c.OutageDuration > 0):
		return errors.New("a downgrade needs the upgrade of a local cluster, but an endpoint or an outage is given")
	case len(c.Endpoints) > 0 && (c.OutageDuration > 0 || len(c.Faults) > 0):
		return errors.New("outages and faults need a local cluster, but an endpoint is given")
	}
	for _, name := range c.Faults {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("the fault %q is unknown, expected one of %v", name, ListFaults())
		}
	}
	return nil
}

// getScale returns the size of the collections, relative to that of the default configuration.
func (c *Config) getScale() int {
	rowRateScale := c.WriteRate * float64(c.BatchRowCount) / (defaultWriteRate * defaultBatchRowCount)
	return max(c.RowCount/minSlotCount, int(rowRateScale))
}

// Result is the outcome of a run.
type Result struct {
	*history.Report
	Elapsed    time.Duration
	FaultCount int
	// ShardCount is the final number of shards, after the splits.
	ShardCount int
}

type run struct {
	*workload
	admin *admin.Client
	// cluster is nil if the run uses Config.Endpoints.
	cluster *localcluster.Cluster

	// snapshots belongs to exerciseSnapshots while that runs.
	snapshots []*snapshot
	// backups belongs to exerciseBackups while that runs.
	backups          []completedBackup
	haveBackupsEnded atomic.Bool
	faultCount       atomic.Int64
	stageCount       uint64
	// conditionsMutex is held while a fault has changed the store's conditions.
	conditionsMutex sync.Mutex
	// hasStalledFlushes is set once the current stage has had a flush stall.
	hasStalledFlushes atomic.Bool
	// restoresPaused is set while conversion must finish: each restore of an old snapshot creates old files.
	restoresPaused atomic.Bool
	// finalizeRequested is set before the first call of FinalizeUpgrade, and committed after a status reported that.
	finalizeRequested, committed atomic.Bool
	// downgradeRequested is set before the first request of a downgrade.
	downgradeRequested atomic.Bool
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// Run performs a run and stops its cluster. It leaves the history in config.Directory. An
// error means that the run could not start or was cancelled.
func Run(ctx context.Context, config Config) (*Result, error) {
	if err := errors.Join(config.applyDefaults(), os.MkdirAll(config.Directory, 0o755)); err != nil {
		return nil, err
	}
	events, err := os.Create(filepath.Join(config.Directory, EventsFileName))
	if err != nil {
		return nil, err
	}
	defer events.Close()
	r := &run{workload: &workload{
		config:   &config,
		recorder: &recorder{startTime: time.Now(), output: io.MultiWriter(events, cmp.Or(config.Progress, io.Discard))},
		prefix:   fmt.Sprintf("verify_%x", rand.Uint32()),
	}}
	shardCount, err := r.execute(ctx)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	operations := r.getOperations()
	result := &Result{
		Elapsed:    r.getTime(),
		Report:     history.Check(operations),
		FaultCount: int(r.faultCount.Load()),
		ShardCount: shardCount,
	}
	return result, history.WriteFile(filepath.Join(config.Directory, HistoryFileName), operations)
}

func (r *run) execute(ctx context.Context) (shardCount int, err error) {
	random := rand.New(rand.NewPCG(r.config.Seed, 0))
	endpoints, token, caFile := r.config.Endpoints, r.config.Token, r.config.CAFile
	if len(endpoints) == 0 {
		state, stopCluster, err := r.startCluster(ctx, random)
		if err != nil {
			return 0, err
		}
		defer stopCluster()
		// A client of a proxy's own port keeps calling it while it is partitioned or stale.
		endpoints, token, caFile = append([]string{state.Endpoint}, state.Proxies...), state.Token, state.CAFile
	}
	tlsConfig, err := security.TLSFiles{CAFile: caFile}.LoadClientConfig()
	if err != nil {
		return 0, err
	}
	clients := clientConfig{endpoints: endpoints, token: token, tls: tlsConfig}
	r.restClients = newRESTClients(clients)
	r.client, err = dialClient(clients)
	if err != nil {
		return 0, err
	}
	defer r.client.close()
	if r.admin, err = admin.Dial(admin.Config{Endpoint: endpoints[0], Token: token, TLS: tlsConfig}); err != nil {
		return 0, err
	}
	defer r.admin.Close()
	if err := r.loadCollections(ctx, random); err != nil {
		return 0, err
	}
	if err := r.runUnderLoad(ctx, random); err != nil {
		r.addViolation(history.RuleLiveness, "%v", err)
		r.saveDiagnostics(ctx)
	} else if err := r.checkFinalState(ctx); err != nil {
		r.addViolation(history.RuleLiveness, "final checks: %v", err)
		r.saveDiagnostics(ctx)
	} else {
		for _, c := range r.collections {
			count, _ := r.client.getShardCount(ctx, c.name)
			shardCount += count
		}
	}
	if r.cluster == nil {
		r.snapshots, r.collections = nil, nil
		for _, c := range r.modeledCollections {
			r.abandonedNames.Store(c.name, true)
		}
		if err := r.dropUnused(context.WithoutCancel(ctx)); err != nil {
			r.addEvent("drop the collections: %v", err)
		}
	}
	return shardCount, nil
}

// runUnderLoad returns an error if the cluster stopped making progress.
func (r *run) runUnderLoad(ctx context.Context, random *rand.Rand) error {
	defer r.startClients(ctx)()
	if r.config.OutageDuration > 0 {
		return r.runOutages(ctx, random)
	}
	err := retryUntilSuccess(
		ctx,
		recoveryTimeout,
		func(ctx context.Context) error { return r.createSnapshot(ctx, r.collections[1]) },
	)
	if err != nil {
		return fmt.Errorf("create the first snapshot: %w", err)
	}
	background, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { r.exerciseSnapshots(background, rand.New(rand.NewPCG(r.config.Seed, 1))) })
	if r.cluster == nil {
		syncutil.Sleep(ctx, r.config.Duration)
		return nil
	}
	group.Go(func() { r.watchGate(background) })
	group.Go(func() { r.exerciseBackups(background, rand.New(rand.NewPCG(r.config.Seed, 7001))) })
	if r.config.Features {
		return r.runStage(ctx, "generation 3", r.config.Duration, nil)
	}
	group.Go(func() { r.exerciseRehearsals(background, rand.New(rand.NewPCG(r.config.Seed, 7003))) })
	return r.runUpgrade(ctx, random)
}

func (r *run) checkFinalState(ctx context.Context) error {
	r.addEvent("final checks")
	r.checkScriptsSucceed(ctx, slices.Concat(r.listScripts(), []*script{
		{name: "reuse of a name", run: r.recreateCollection}, {name: "REST calls", run: r.sendRESTCalls},
	}, r.listChangeOrderScripts()))
	if r.canForceSplit() {
		if err := retryUntilSuccess(ctx, stageTimeout, r.writeAcrossSplit); err != nil {
			return fmt.Errorf("write across a split: %w", err)
		}
	}
	if err := errors.Join(r.scanCollections(ctx), r.checkSnapshots(ctx)); err != nil || r.cluster == nil {
		return err
	}
	if r.config.OutageDuration == 0 {
		r.checkBackups(ctx)
		r.checkBucket(ctx)
	}
	if r.config.Downgrade {
		if err := r.runDowngrade(ctx); err != nil {
			return err
		}
	}
	// What follows can come only from the bucket.
	r.addEvent("restart every process with an empty cache")
	if err := r.restartCluster(ctx, true); err != nil {
		return err
	}
	if err := r.scanCollections(ctx); err != nil {
		return err
	}
	return r.resendKeyedWrites(ctx)
}
