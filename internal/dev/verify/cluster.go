package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/bench"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/inspect"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// cleanupTimeout is the time in which an idle cluster must delete its old and unreferenced files.
const cleanupTimeout = 90 * time.Second

// maxSplitRowCount, times the scale, is the highest split threshold that a seed selects.
const maxSplitRowCount = 1200

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|unexpected fault address).*`)

// drawCoordinatorFlags returns thresholds at which the small collections flush, compact, train and split all the time.
// Segments and shards grow with scale.
func drawCoordinatorFlags(random *rand.Rand, scale int) []string {
	return []string{
		"--flush-interval=" + drawElement(random, "1s", "2s", "4s", "10s"),
		"--flush-bytes=" + drawElement(random, "8192", "32768", "1048576"),
		fmt.Sprint("--segment-bytes=", scale*drawElement(random, 32768, 131072, 1048576)),
		"--min-training-rows=" + drawElement(random, "256", "512", "2048"),
		fmt.Sprint("--split-rows=", scale*drawElement(random, 400, 700, maxSplitRowCount)),
		"--gc-grace-period=" + drawElement(random, "-1s", "-1s", "1s", "10s"),
		"--crash-grace-period=" + drawElement(random, "1s", "3s", "15s"),
	}
}

func (r *run) startCluster(ctx context.Context, random *rand.Rand) (state *localcluster.State, stop func(), err error) {
	config := r.config.Cluster
	config.Generation, config.Relayed, config.Store = localcluster.OldGeneration, true, baseConditions
	config.ZoneCount = cmp.Or(config.ZoneCount, defaultZoneCount)
	if r.config.OutageDuration > 0 {
		config.Generation += uint32(r.config.Seed % 2)
	}
	if r.config.Features {
		config.Generation = localcluster.LatestGeneration
		r.finalizeRequested.Store(true)
	}
	if logCount := 1 + random.IntN(4); config.LogCount == 0 {
		config.LogCount = logCount
	}
	flags := append(
		drawCoordinatorFlags(random, r.config.getScale()),
		config.ServerFlags[localcluster.RoleCoordinator]...)
	config.ServerFlags = map[string][]string{}
	maps.Copy(config.ServerFlags, r.config.Cluster.ServerFlags)
	config.ServerFlags[localcluster.RoleCoordinator] = flags
	environment := []string{"GOMAXPROCS=2"}
	if !r.config.Features {
		// An iterator that a fault has ended would delay each wave of a rollout by a minute, and exceed stageTimeout.
		environment = append(environment, "SEGUE_ITERATOR_PAUSE=1s")
	}
	config.Environment = append(environment, config.Environment...)
	r.addEvent(
		"seed %d: generation %d, %d logs, coordinator flags %v",
		r.config.Seed,
		config.Generation,
		config.LogCount,
		flags,
	)

	var stopCluster func() error
	if r.cluster, stopCluster, err = createCluster(r.config.Directory, config); err != nil {
		return nil, nil, err
	}
	stop = func() {
		if err := stopCluster(); err != nil {
			r.addEvent("stop the cluster: %v", err)
		}
		r.checkLogs()
	}
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	if err = r.cluster.Up(ctx); err == nil {
		state, err = r.cluster.ReadState()
	}
	if err != nil {
		stop()
	}
	return state, stop, err
}

// listNodes returns the servers of the given roles, or of all roles if none is given.
func (r *run) listNodes(roles ...string) []*localcluster.Node {
	state, err := r.cluster.ReadState()
	if err != nil {
		r.addEvent("read the cluster's state: %v", err)
		return nil
	}
	return slices.DeleteFunc(
		state.Nodes,
		func(node *localcluster.Node) bool { return len(roles) > 0 && !slices.Contains(roles, node.Role) },
	)
}

// launchNode starts a node unless it is running. A concurrent rollout may have removed it.
func (r *run) launchNode(ctx context.Context, id string, options localcluster.NodeOptions) {
	err := retryUntilSuccess(ctx, 5*time.Second, func(ctx context.Context) error {
		if err := r.cluster.LaunchNode(ctx, id, options); !errors.Is(err, localcluster.ErrUnknownNode) {
			return err
		}
		return nil
	})
	if err != nil {
		r.addEvent("launch %s: %v", id, err)
	}
}

// launchExitedNodes does the job of a process supervisor.
func (r *run) launchExitedNodes(ctx context.Context) {
	for _, node := range r.listNodes() {
		if !node.IsRunning() && !node.Stopped {
			if exit := r.cluster.GetExitError(node); exit.ExitCode > 0 {
				r.addEvent("%s had exited with status %d", node.ID, exit.ExitCode)
			}
			r.launchNode(ctx, node.ID, localcluster.NodeOptions{})
		}
	}
}

// restartCluster kills every process, the store and etcd included, and launches them again.
func (r *run) restartCluster(ctx context.Context, wipeCaches bool) error {
	if err := r.cluster.Down(); err != nil {
		return err
	}
	for _, id := range []string{localcluster.ServiceRelay, localcluster.ServiceStore, localcluster.ServiceBalancer} {
		r.launchNode(ctx, id, localcluster.NodeOptions{})
	}
	r.launchNode(ctx, localcluster.ServiceEtcd, localcluster.NodeOptions{Wipe: true})
	for _, node := range r.listNodes() {
		r.launchNode(ctx, node.ID, localcluster.NodeOptions{Wipe: wipeCaches})
	}
	return nil
}

// waitForRecovery returns when every collection accepts writes and answers strong reads.
func (r *run) waitForRecovery(ctx context.Context) error {
	start := r.getTime()
	err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
		err := r.probeCollections(ctx)
		if err != nil && r.getTime()-start > 2*time.Second {
			r.launchExitedNodes(ctx)
			// A rollout may have removed a killed log owner while etcd was replaced. The next attempt repeats this.
			_ = r.cluster.DeclareExitedNodesDead(ctx)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the cluster did not recover: %w", err)
	}
	r.addEvent("recovered in %.1f s", (r.getTime() - start).Seconds())
	return nil
}

func (r *run) connectStore() (objstore.Store, error) {
	state, err := r.cluster.ReadState()
	if err != nil {
		return nil, err
	}
	return state.ObjectStore.Connect()
}

// checkManifests calls checkManifest concurrently for each shard of r.collections, and returns the first error.
func (r *run) checkManifests(
	ctx context.Context, records *catalog.Catalog, checkManifest func(string, *seguepb.Shard, *seguepb.Manifest) error,
) error {
	directory, err := records.ReadDirectory(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, c := range r.collections {
		group.Go(func() error {
			record, err := records.ReadCollection(ctx, directory.GetCollections()[c.name])
			for _, shard := range record.GetShards() {
				group.Go(func() error {
					manifest, err := records.ReadManifest(ctx, record.GetId(), shard.GetId())
					if err != nil {
						return err
					}
					return checkManifest(c.name, shard, manifest)
				})
			}
			return err
		})
	}
	return group.Wait()
}

// checkCollectionsConverted returns an error if a manifest of r.collections lists an old-format file.
func (r *run) checkCollectionsConverted(ctx context.Context, records *catalog.Catalog) error {
	return r.checkManifests(ctx, records, func(name string, _ *seguepb.Shard, manifest *seguepb.Manifest) error {
		for _, file := range catalog.ListFiles(manifest.GetContents()) {
			if file.GetVersion() < format.GetVersion(localcluster.NewGeneration, format.Kind(file.GetKind())) {
				return fmt.Errorf("collection %s still has %s, while restores continue", name, file.GetKey())
			}
		}
		return nil
	})
}

// checkTrimPoints adds a violation for each shard whose log is trimmed past its flush sequence. The trim points are
// read first, and a flush sequence never decreases. An error means that the bucket could not be read.
func (r *run) checkTrimPoints(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	store, err := r.connectStore()
	if err != nil {
		return err
	}
	records := catalog.New(store)
	cluster, err := records.ReadCluster(ctx)
	if err != nil {
		return err
	}
	trimPoints := make([]uint64, cluster.GetLogCount())
	for log := range cluster.GetLogCount() {
		trimPoints[log], err = records.ReadTrimPoint(ctx, log)
		if err != nil {
			return err
		}
	}
	return r.checkManifests(ctx, records, func(name string, shard *seguepb.Shard, manifest *seguepb.Manifest) error {
		flushSequence := max(manifest.GetContents().GetFlushSequence(), 1)
		if trimPoint := trimPoints[shard.GetLog()]; trimPoint > flushSequence {
			r.addViolation(history.RuleTrimPoint, "the trim point of log %d is %d, but shard %d of %s is flushed to %d",
				shard.GetLog(), trimPoint, shard.GetId(), name, flushSequence)
		}
		return nil
	})
}

// checkBucket requires that nothing is missing or corrupt, and that old and unreferenced files disappear.
func (r *run) checkBucket(ctx context.Context) {
	err := retryUntilSuccess(ctx, cleanupTimeout, func(ctx context.Context) error {
		// A restore that a fault interrupted may complete late.
		if err := r.dropUnused(ctx); err != nil {
			return err
		}
		store, err := r.connectStore()
		if err != nil {
			return err
		}
		syncutil.Sleep(ctx, time.Second)
		result, err := inspect.CheckBucket(ctx, store)
		if err != nil {
			return err
		}
		if len(result.Problems) > 0 {
			r.addViolation(
				history.RuleBucket,
				"%d objects are missing or corrupt, such as %+v",
				len(result.Problems),
				result.Problems[0],
			)
			return nil
		}
		if keys := result.UnreferencedKeys; len(keys) > 0 {
			return fmt.Errorf("%d objects are unreferenced, such as %s", len(keys), keys[0])
		}
		keys, err := bench.FindOldFiles(ctx, store, localcluster.NewGeneration)
		if len(keys) > 0 {
			return fmt.Errorf("%d objects have an old format, such as %s", len(keys), keys[0])
		}
		return err
	})
	if err != nil {
		r.addViolation(history.RuleBucket, "%v", err)
		r.saveDiagnostics(ctx)
	}
}

// checkLogs reports each process that panicked, or in which the race detector found a race.
func (r *run) checkLogs() {
	paths, _ := filepath.Glob(r.cluster.GetLogPath("*"))
	for _, path := range paths {
		output, _ := os.ReadFile(path)
		if line := crashPattern.Find(output); line != nil {
			r.addViolation(history.RuleCrash, "%s contains %q", path, line)
		}
	}
}

// saveDiagnostics stores the status of a cluster that makes no progress, and ends its servers with
// SIGQUIT, so that their logs end with the stack of each goroutine.
func (r *run) saveDiagnostics(ctx context.Context) {
	if ctx.Err() != nil {
		return
	}
	callContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if status, err := r.admin.GetStatus(callContext); err == nil {
		_ = os.WriteFile(filepath.Join(r.config.Directory, "status.json"), []byte(protojson.Format(status)), 0o644)
	}
	if r.cluster != nil {
		for _, node := range r.listNodes() {
			_ = node.Signal(syscall.SIGQUIT)
		}
		syncutil.Sleep(ctx, time.Second)
	}
}
