package verify

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// largeWriteRowCount makes a chunk of more than 16 MiB, which is uploaded in parts.
const largeWriteRowCount = 17 << 20 / largePayloadBytes

// baseConditions give the store enough latency for requests to overtake each other.
var baseConditions = emulator.Conditions{LatencyP50Milliseconds: 2, LatencyP99Milliseconds: 25}

// setConditions retries, because a concurrent fault may have paused or restarted the store.
func (r *run) setConditions(ctx context.Context, conditions emulator.Conditions) {
	err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
		return r.cluster.SetStoreConditions(ctx, conditions)
	})
	if err != nil {
		r.addViolation(history.RuleInjection, "set the store conditions %+v: %v", conditions, err)
	}
}

// applyConditions waits until no other fault has changed the store's conditions, and sets them until restore.
func (r *run) applyConditions(ctx context.Context, conditions emulator.Conditions) (restore func()) {
	r.conditionsMutex.Lock()
	r.setConditions(ctx, conditions)
	r.addEvent("store conditions %+v", conditions)
	return func() {
		defer r.conditionsMutex.Unlock()
		r.setConditions(ctx, baseConditions)
		r.addEvent("store conditions restored")
	}
}

func (r *run) injectStoreFault(ctx context.Context, random *rand.Rand) {
	conditions, duration := baseConditions, time.Second+drawFaultDuration(random)
	switch random.IntN(8) {
	case 0:
		drawElement(random, r.killNodes, r.pauseNodes)(ctx, []string{localcluster.ServiceStore}, duration)
		return
	case 1:
		conditions.Outage = true
	case 2, 3:
		conditions.LatencyP50Milliseconds, conditions.LatencyP99Milliseconds, conditions.MiBPerSecond = 60, 2000, 2
	case 4:
		conditions.ErrorFraction = drawElement(random, 0.2, 0.6)
	default:
		conditions.ErrorFraction, conditions.LostResponseFraction = 0.05, drawElement(random, 0.1, 0.5)
	}
	defer r.applyConditions(ctx, conditions)()
	syncutil.Sleep(ctx, duration)
}

// injectFlushStall refuses the uploads of data files while the logs grow. A trim point trails the end of its log by
// up to 10 s, so only in a longer stall is a flush sequence certain to be what limits it.
func (r *run) injectFlushStall(ctx context.Context, random *rand.Rand) {
	// A stage has one stall. Consecutive ones would be an outage of uploads, in which conversion need not progress.
	if r.hasStalledFlushes.Swap(true) {
		syncutil.Sleep(ctx, time.Second)
		return
	}
	conditions := baseConditions
	conditions.RefusedUploadKeyPart = "/data/"
	defer r.applyConditions(ctx, conditions)()
	syncutil.Sleep(ctx, drawDuration(random, 12*time.Second, 14*time.Second))
	if err := r.checkTrimPoints(ctx); err != nil {
		r.addEvent("check the trim points: %v", err)
	}
}

// listLogNodes returns the nodes that can own a log.
func (r *run) listLogNodes() []string {
	return getIDs(r.listNodes(localcluster.RoleData, localcluster.RoleStream))
}

// injectListingLag makes readers and new owners find the end of each log in a bucket whose listings lag.
func (r *run) injectListingLag(ctx context.Context, random *rand.Rand) {
	conditions := baseConditions
	conditions.ListingLagSeconds = drawElement(random, 1.0, 10.0)
	ids := r.listLogNodes()
	if random.IntN(2) == 0 && len(ids) > 0 {
		ids = []string{drawElement(random, ids...)}
	}
	restore := r.applyConditions(ctx, conditions)
	syncutil.Sleep(ctx, drawDuration(random, 0, 2*time.Second))
	r.addEvent("kill %v", ids)
	for _, id := range ids {
		_ = r.cluster.KillNode(ctx, id)
	}
	syncutil.Sleep(ctx, time.Second+drawFaultDuration(random))
	restore()
	// A node that starts while listings lag refuses the store.
	r.launchExitedNodes(ctx)
}

// injectUploadFaults damages uploads or answers them without a result. Sometimes a client meanwhile writes chunks
// that are uploaded in parts, and then the nodes that have those chunks in memory are killed.
func (r *run) injectUploadFaults(ctx context.Context, random *rand.Rand) {
	conditions := baseConditions
	conditions.EmptyResponseFraction = drawElement(random, 0.1, 0.4)
	conditions.CorruptUploadFraction = drawElement(random, 0, 0.2)
	if random.IntN(3) > 0 || r.writesPaused.Load() || r.restoresPaused.Load() {
		defer r.applyConditions(ctx, conditions)()
		syncutil.Sleep(ctx, time.Second+drawFaultDuration(random))
		return
	}
	// The name lacks r.prefix, so that dropUnused keeps the collection during this fault.
	large := table{name: "large_" + r.allocateName("rows"), hasLargeRows: true}
	defer r.abandonedNames.Store(large.name, true)
	if r.client.createCollection(ctx, large, 1) != nil {
		return
	}
	writeRows := func() {
		operation := r.newWrite(history.KindPut, large.name, listSlots(0, largeWriteRowCount))
		_ = r.sendPut(ctx, r.client, large, operation, true)
	}
	// A node uploads in parts only after its first large chunk.
	writeRows()
	restore := r.applyConditions(ctx, conditions)
	writeRows()
	writeRows()
	restore()
	r.killNodes(ctx, append(r.listLogNodes(), getIDs(r.listNodes(localcluster.RoleQuery))...), 0)
	_ = retryUntilSuccess(ctx, 2*requestTimeout, func(ctx context.Context) error {
		const slotCount = 8
		operation := newScan(large.name, true, 0, slotCount)
		return r.sendRead(ctx, r.client, large, operation, formatRangeFilter(0, slotCount), nil)
	})
}
