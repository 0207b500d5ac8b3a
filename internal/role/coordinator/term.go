package coordinator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	assignmentValueName = "assignment"
	// An elected coordinator resigns if the bucket answers no request for epochTimeout, so that another one can try.
	epochTimeout      = 10 * time.Second
	mirrorLoadTimeout = 5 * time.Minute
	// The leader reads the cluster record at this interval, to see the gate, the epoch and an outage.
	clusterPollInterval = time.Second
	clusterPollTimeout  = 5 * time.Second
	// The leader lists etcd at the longer interval, and at the shorter one while nodes start or stop.
	registrationPollInterval    = 2 * time.Second
	minRegistrationPollInterval = 200 * time.Millisecond
	minAssignmentStoreInterval  = 20 * time.Millisecond
	assignmentRetryInterval     = 250 * time.Millisecond
)

var errLeadershipHandover = errors.New("leadership was handed over for a drain")

// term is one period of leadership under one epoch.
type term struct {
	*coordinator
	// ctx ends with the term.
	ctx     context.Context
	end     context.CancelCauseFunc
	running sync.WaitGroup

	mirror      *catalog.Mirror
	scheduler   *scheduler
	maintainer  maintainer
	upgrader    *upgrader
	editor      *catalogEditor
	leaderClock leaderClock
	// gateHints asks for an early read of the cluster record.
	gateHints          chan struct{}
	collectionProgress *collectionProgress
}

// startTerm acquires an epoch, stores it in every record, and starts the term's loops.
func (c *coordinator) startTerm(ctx context.Context) (*term, error) {
	epochContext, cancelEpoch := objstore.WithProgressTimeout(ctx, epochTimeout)
	defer cancelEpoch()
	// The previous leader's registration can expire while the catalog loads.
	electionRegistrations, err := c.registry.ListNodes(epochContext)
	if err != nil {
		return nil, err
	}
	// This precedes the load of the catalog, so the bucket has had each of these revisions.
	progress, err := c.readBucketProgress(epochContext)
	if err != nil {
		return nil, err
	}
	// A writer may have committed an armed gate after the shadow was stored.
	wasRolledBack, err := c.catalog.UndoClusterRollback(epochContext, func(cluster *seguepb.ClusterRecord) {
		gate.Commit(cluster.GetGate())
	})
	if err != nil {
		return nil, fmt.Errorf("compare the cluster record with its shadow: %w", err)
	}
	if wasRolledBack {
		c.logger.Warn("the cluster record was rolled back; continuing from its shadow")
	}
	// An old binary that was elected while it was paused must not fence the coordinators that may run.
	if err := c.keeper.Check(epochContext); err != nil {
		return nil, err
	}
	cluster, err := c.catalog.AcquireEpoch(epochContext)
	if err != nil {
		return nil, fmt.Errorf("acquire an epoch: %w", err)
	}
	c.keeper.Observe(cluster)
	loadContext, cancelLoad := context.WithTimeout(ctx, mirrorLoadTimeout)
	defer cancelLoad()
	mirror, err := catalog.LoadMirrorWithMinRevisions(
		loadContext, c.catalog, cluster.GetHeader().GetEpoch(), newMinRevisions(c.registry, progress))
	if err != nil {
		return nil, fmt.Errorf("load the catalog: %w", err)
	}
	t := &term{
		coordinator: c,
		mirror:      mirror,
		scheduler:   newScheduler(c.config, c.logger, c.registration.GetId(), mirror, cluster),
		gateHints:   make(chan struct{}, 1),
	}
	t.scheduler.readManifest = func(key placement.ShardKey) *seguepb.Manifest { return c.readParentManifest(ctx, key) }
	t.scheduler.restoreReportedEnds(progress.GetLogEndSequences())
	t.restoreState(loadContext)
	t.restoreSearchHints(loadContext)
	t.startClock(loadContext)
	t.scheduler.expectCoordinators(electionRegistrations)
	if t.maintainer, err = c.newMaintainer(mirror, t.scheduler); err != nil {
		return nil, err
	}
	t.upgrader = &upgrader{keeper: c.keeper, scheduler: t.scheduler, listRegistrations: c.registry.ListNodes}
	t.editor = newCatalogEditor(mirror, t.scheduler, c.runLogBarrier)
	t.collectionProgress = newCollectionProgress(c.registry, mirror, progress)
	t.editor.keeper, t.editor.storeSchemaChange = c.keeper, t.collectionProgress.storeSchemaChange
	t.editor.expiry.clock, t.editor.expiry.hasUnsynchronizedProxy = c.clock, t.hasUnsynchronizedProxy
	mirror.SetLossMarkListener(t.editor.tryConfirmLossMarks)
	t.ctx, t.end = context.WithCancelCause(ctx)
	c.logger.Info("leading", "epoch", mirror.Epoch())
	t.running.Go(func() { t.scheduler.runPasses(t.ctx) })
	t.running.Go(func() { t.end(t.maintainer.Run(t.ctx)) })
	t.running.Go(func() { t.end(t.waitForSuccessor()) })
	t.running.Go(func() { t.end(t.waitForHandover()) })
	t.running.Go(func() { t.editor.runPurges(t.ctx) })
	t.running.Go(func() { t.editor.runMissingBarriers(t.ctx) })
	t.running.Go(func() { t.editor.runCreationCompletions(t.ctx) })
	t.running.Go(func() { t.editor.runExpiry(t.ctx) })
	t.running.Go(func() { t.end(t.waitForLeaderFault()) })
	t.running.Go(t.updateClock)
	t.running.Go(t.storeClusterTime)
	t.running.Go(t.probeWrites)
	t.running.Go(t.probePorts)
	t.running.Go(t.probeLatencies)
	t.running.Go(t.pollCluster)
	t.running.Go(t.pollRegistrations)
	t.running.Go(t.storeAssignments)
	t.running.Go(t.storeSearchHints)
	t.running.Go(t.recordBucketProgress)
	t.running.Go(t.publishOutdatedProxies)
	return t, nil
}

// restoreState loads what etcd has. Without it, the scheduler rebuilds the assignment from reports.
func (t *term) restoreState(ctx context.Context) {
	registrations, err := t.registry.ListNodes(ctx)
	var data []byte
	if err == nil {
		t.scheduler.setRegistrations(registrations)
		data, err = t.registry.GetValue(ctx, assignmentValueName)
	}
	stored := &seguepb.Assignment{}
	if err == nil {
		err = proto.Unmarshal(data, stored)
	}
	if err != nil {
		t.logger.Warn("cannot read the assignment from etcd; rebuilding it from reports", "error", err)
	} else if len(data) > 0 {
		t.scheduler.restoreAssignment(stored)
	}
}

// waitForSuccessor passes each cluster record to the scheduler until the term must end.
func (t *term) waitForSuccessor() error {
	for {
		cluster := t.keeper.GetCluster()
		if epoch := cluster.GetHeader().GetEpoch(); epoch > t.mirror.Epoch() {
			return fmt.Errorf("%w: the cluster record has epoch %d", catalog.ErrFenced, epoch)
		}
		t.scheduler.setCluster(cluster)
		select {
		case <-t.clusterChanges:
		case <-t.mirror.GetFencedSignal():
			return catalog.ErrFenced
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}
}

// waitForHandover returns when the term ends, or when the leader has a drain permit and the bucket has a copy of each
// of its records.
func (t *term) waitForHandover() error {
	select {
	case <-t.scheduler.handoverRequested:
	case <-t.ctx.Done():
	}
	for t.ctx.Err() == nil {
		err := t.mirror.RestoreShadows(t.ctx)
		if err == nil {
			return errLeadershipHandover
		}
		t.logger.Warn("cannot verify the shadows of the records before the handover; retrying", "error", err)
		syncutil.Sleep(t.ctx, clusterPollInterval)
	}
	return t.ctx.Err()
}

// waitForHint returns after interval or a hint, and returns false if the term has ended.
func (t *term) waitForHint(hints <-chan struct{}, interval time.Duration) bool {
	timer := time.NewTimer(interval)
	defer timer.Stop()
	select {
	case <-hints:
	case <-timer.C:
	case <-t.ctx.Done():
	}
	return t.ctx.Err() == nil
}

func (t *term) pollCluster() {
	for t.waitForHint(t.gateHints, clusterPollInterval) {
		ctx, cancel := context.WithTimeout(t.ctx, clusterPollTimeout)
		err := t.keeper.Check(ctx)
		cancel()
		if errors.Is(err, gate.ErrRefused) {
			t.end(err)
		}
		if catalog.IsUnreadable(err) {
			t.maintainer.RequestSweep()
		}
		t.scheduler.setBucketReachable(err == nil)
	}
}

func (t *term) pollRegistrations() {
	failed := false
	for t.waitForHint(t.scheduler.listingRequested, registrationPollInterval) {
		registrations, err := t.registry.ListNodes(t.ctx)
		if err == nil {
			t.scheduler.setRegistrations(registrations)
		}
		if failed && err == nil {
			// etcd may have come back empty.
			syncutil.Notify(t.scheduler.assignmentChanged)
		}
		if failed = err != nil; failed {
			// Logs wait for the end of the outage.
			syncutil.Notify(t.scheduler.listingRequested)
		}
		t.scheduler.recordListing(failed)
		syncutil.Sleep(t.ctx, minRegistrationPollInterval)
	}
}

func (t *term) storeAssignments() {
	for {
		select {
		case <-t.scheduler.assignmentChanged:
		case <-t.ctx.Done():
			return
		}
		assignment, revision := t.scheduler.getAssignment()
		if assignment == nil {
			continue
		}
		data, err := encodeAssignment(assignment, maxAssignmentBytes)
		if err == nil {
			err = t.registry.PutValue(t.ctx, assignmentValueName, data)
		}
		if t.scheduler.recordStoreResult(revision, err) && t.ctx.Err() == nil {
			t.logger.Warn("cannot store the assignment in etcd; drain permits are suspended", "error", err)
		}
		// etcd keeps every revision until it compacts, so the rate of writes is limited to about 1 MB/s.
		delay := max(minAssignmentStoreInterval, time.Duration(len(data))*time.Microsecond)
		if err != nil {
			delay = max(delay, assignmentRetryInterval)
			syncutil.Notify(t.scheduler.assignmentChanged)
		}
		syncutil.Sleep(t.ctx, delay)
	}
}
