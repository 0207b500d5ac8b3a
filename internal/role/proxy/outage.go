package proxy

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

// While no replica serves a shard, one read, the prober, repeats its calls. The other reads of the shard are parked:
// they send no call to any shard, and return to the readQueue when the prober has an answer
// (journal/bugs/bug-2323-unserved-shard-multiplies-calls.md).

// maxProbeDuration is the time after which an unanswered probe releases the parked reads. A node refuses a call before
// it queues it, so that node is executing the probe, or is silent.
const maxProbeDuration = 250 * time.Millisecond

// errMustPark is the result of dispatchCalls for a read whose caller must call waitForShard.
var errMustPark = errors.New("another read probes a shard of this read")

// outageKey separates the reads that a replica can answer differently: a stale one still answers strong reads.
type outageKey struct {
	shardID  uint32
	isStrong bool
	features feature.Set
}

// outage exists while it has a prober, so no outdated one delays a later read.
type outage struct {
	prober *read
	// lastFailure is that of the prober.
	lastFailure string
	// parked has the channel that wakes each parked read.
	parked map[*read]chan struct{}
}

// outageTable has the outages of one readQueue. The zero value is empty.
type outageTable struct {
	// count is len(outages). It is written under mutex.
	count   atomic.Int32
	mutex   sync.Mutex
	outages map[outageKey]*outage
}

// outageState is the part of a read that concerns outages.
type outageState struct {
	// parkTime is when the read was first parked, or 0.
	parkTime time.Duration
	// probedKeys has the outages whose prober the read is.
	probedKeys []outageKey
}

func (r *read) getOutageKey(shardIndex int) outageKey {
	return outageKey{r.route.shards[shardIndex].GetId(), r.options.Strong, r.requiredFeatures}
}

// isShardUnserved reports whether each node of a shard is disconnected, or has just refused the shard itself.
func (r *read) isShardUnserved(shardIndex int) bool {
	for _, node := range r.route.shards[shardIndex].nodes {
		if node.canAnswer(r.requiredFeatures) && !slices.ContainsFunc(r.calls, func(c *call) bool {
			return c.node == node && c.state == callFailed && len(c.shardIndexes) == 1 && c.hasShard(shardIndex) &&
				readcodec.IsShardUnserved(c.getResponse())
		}) {
			return false
		}
	}
	return true
}

// recordBlockedShard follows the failure of each node of a shard. It starts an outage if the shard is unserved and has
// none. It ends the read's own outage after any other failure, which can be specific to the read.
func (r *read) recordBlockedShard(shardIndex int) {
	key, table := r.getOutageKey(shardIndex), &r.getQueue().outages
	if !r.isShardUnserved(shardIndex) {
		r.endOutages(func(probed outageKey) bool { return probed == key })
		return
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.outages[key] == nil {
		if table.outages == nil {
			table.outages = map[outageKey]*outage{}
		}
		table.outages[key] = &outage{prober: r, parked: map[*read]chan struct{}{}}
		table.count.Add(1)
		r.probedKeys = append(r.probedKeys, key)
	}
	if current := table.outages[key]; current.prober == r && r.lastFailure != "" {
		current.lastFailure = r.lastFailure
	}
}

// endOutages wakes the parked reads of each of the read's outages for which hasEnded.
func (r *read) endOutages(hasEnded func(outageKey) bool) {
	table := &r.getQueue().outages
	r.probedKeys = slices.DeleteFunc(r.probedKeys, func(key outageKey) bool {
		if !hasEnded(key) {
			return false
		}
		table.mutex.Lock()
		parked := table.outages[key].parked
		delete(table.outages, key)
		table.count.Add(-1)
		for _, wake := range parked {
			syncutil.Notify(wake)
		}
		table.mutex.Unlock()
		return true
	})
}

// endAnsweredOutages ends the read's outages of the shards that it no longer needs, or whose probe is slow.
func (r *read) endAnsweredOutages(now time.Duration) {
	r.endOutages(func(key outageKey) bool {
		for index := range r.shards {
			if r.getOutageKey(index) == key && r.shards[index].isOpen() {
				latest := r.findLatestCall(index)
				return latest != nil && now-latest.startTime >= maxProbeDuration
			}
		}
		return true
	})
}

// stopProbing passes each outage of the read that has not ended to a parked read.
func (r *read) stopProbing() {
	if len(r.probedKeys) == 0 {
		return
	}
	r.endAnsweredOutages(readClock())
	table := &r.getQueue().outages
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, key := range r.probedKeys {
		current := table.outages[key]
		current.prober = nil
		for successor, wake := range current.parked {
			current.prober = successor
			delete(current.parked, successor)
			syncutil.Notify(wake)
			break
		}
		if current.prober == nil {
			delete(table.outages, key)
			table.count.Add(-1)
		}
	}
	r.probedKeys = nil
}

// findOutageLocked returns an open shard that has an outage, or -1. The rank spreads the reads over the outages, so that
// each has a successor for its prober, and so that a read is parked again only about ln(shard count) times.
func (r *read) findOutageLocked(table *outageTable) (shardIndex int) {
	for offset := range r.shards {
		index := (int(r.rank>>1) + offset) % len(r.shards)
		if r.shards[index].isOpen() && table.outages[r.getOutageKey(index)] != nil {
			return index
		}
	}
	return -1
}

// mustPark reports whether the read probes no shard, and needs one that another read probes. For a prober, it updates
// shardState.hasOtherProber.
func (r *read) mustPark(now time.Duration) bool {
	table := &r.getQueue().outages
	if table.count.Load() == 0 {
		return false
	}
	r.endAnsweredOutages(now)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(r.probedKeys) == 0 {
		return r.findOutageLocked(table) >= 0
	}
	for index := range r.shards {
		current := table.outages[r.getOutageKey(index)]
		r.shards[index].hasOtherProber = current != nil && current.prober != r
	}
	return false
}

// waitForShard parks the read until it is a prober, or until none of its shards has an outage and it has a turn.
func (r *read) waitForShard(ctx context.Context) error {
	r.leaveQueue()
	if r.parkTime == 0 {
		r.parkTime = readClock()
	}
	wake := make(chan struct{}, 1)
	for {
		wasParked, err := r.parkOnce(ctx, wake)
		if err != nil || len(r.probedKeys) > 0 {
			return err
		}
		if !wasParked {
			break
		}
	}
	// A read with answers can hold result memory, for which the running reads would wait.
	if r.hasStarted {
		return nil
	}
	if err := r.reenterQueue(ctx, wake); err != nil || r.search == nil || r.compound != nil {
		return err
	}
	// Without a connected replica or an earlier answer, the features, effort and level factor were costlier defaults.
	r.search.Effort, r.search.DifficultEfforts, r.search.CodebookId, r.search.Probes = 0, nil, 0, nil
	r.prepareCalls(ctx)
	return nil
}

// parkOnce waits for the end of one outage, or until the read is its prober.
func (r *read) parkOnce(ctx context.Context, wake chan struct{}) (wasParked bool, err error) {
	table := &r.getQueue().outages
	table.mutex.Lock()
	shardIndex := r.findOutageLocked(table)
	if shardIndex < 0 {
		table.mutex.Unlock()
		return false, nil
	}
	key := r.getOutageKey(shardIndex)
	current := table.outages[key]
	current.parked[r] = wake
	table.mutex.Unlock()

	var reason error
	retryDeadline := r.getRetryDeadline()
	r.timer.Reset(min(r.deadline, retryDeadline) - readClock())
	select {
	case <-wake:
	case <-r.timer.C:
		if reason = errReadTimeout; retryDeadline < r.deadline {
			reason = errRetryTimeout
		}
	case <-ctx.Done():
		err = ctx.Err()
	}
	r.timer.Stop()

	table.mutex.Lock()
	defer table.mutex.Unlock()
	delete(current.parked, r)
	if current.prober == r && table.outages[key] == current {
		// The refusal of a call for a group would not tell which of its shards is unserved.
		r.probedKeys, r.blockedTime = append(r.probedKeys, key), cmp.Or(r.blockedTime, r.parkTime)
	}
	r.lastFailure = cmp.Or(current.lastFailure, r.lastFailure)
	if reason != nil {
		err = r.newUnavailableError(reason, shardIndex)
	}
	return true, err
}

// getRetryDeadline requires that the read has been blocked or parked.
func (r *read) getRetryDeadline() time.Duration {
	startTime := r.parkTime
	if startTime == 0 || r.blockedTime != 0 && r.blockedTime < startTime {
		startTime = r.blockedTime
	}
	return startTime + r.reader.config.RetryTimeout
}
