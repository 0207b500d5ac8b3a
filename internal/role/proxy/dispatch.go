package proxy

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/filter"
	"github.com/segue-db/segue/internal/schema"
)

const (
	// fallbackCost is added for a node that is loading or draining. A silent preferred node soon costs more.
	fallbackCost = 100 * time.Millisecond
	// maxSharedKeyCount is the longest key list that is sent whole to every shard that owns a key of it.
	maxSharedKeyCount = 16
)

// dispatchCalls starts a call for each unanswered shard that has none in progress, or only slow ones.
// It returns the time at which it must run again even if no response arrives.
func (r *read) dispatchCalls(now time.Duration) (wakeTime time.Duration, err error) {
	if r.retryTime != 0 && now >= r.retryTime {
		r.retryTime = 0
		r.calls = slices.DeleteFunc(r.calls, func(c *call) bool { return c.state == callFailed })
	}
	hedgeDelay := r.route.latencies[r.class].getDelay(r.class)
	wakeTime = math.MaxInt64
	for index := range r.shards {
		shard := &r.shards[index]
		if !shard.isOpen() {
			continue
		}
		latest := r.findLatestCall(index)
		if latest != nil && now < latest.startTime+hedgeDelay {
			wakeTime = min(wakeTime, latest.startTime+hedgeDelay)
			continue
		}
		switch node := r.chooseNode(index, now); {
		case node == nil && latest == nil:
			if r.isOverloaded(index) {
				return 0, r.newUnavailableError("overload", index)
			}
			if r.blockedTime == 0 {
				r.blockedTime = now
			} else if now-r.blockedTime > r.reader.config.RetryTimeout {
				return 0, r.newUnavailableError("retry timeout", index)
			}
			wakeTime = min(wakeTime, r.scheduleRetry(now))
		case node == nil:
			wakeTime = min(wakeTime, r.scheduleRetry(now))
		case latest == nil:
			shard.chosenNode = node
			// Without another replica, only newer routing could allow a hedge.
			if len(r.route.shards[index].nodes) == 1 {
				wakeTime = min(wakeTime, now+max(hedgeDelay, maxReadRetryDelay))
			} else {
				wakeTime = min(wakeTime, now+hedgeDelay)
			}
		default:
			if latest.node.getSilence(now) > max(minSilence, 2*hedgeDelay) || r.reader.hedges.trySpend() {
				shard.chosenNode = node
				r.reader.metrics.hedges.Inc()
			}
			wakeTime = min(wakeTime, now+hedgeDelay)
		}
	}
	r.startCalls(now)
	return wakeTime, nil
}

// scheduleRetry returns the time at which the failed nodes become candidates again.
func (r *read) scheduleRetry(now time.Duration) time.Duration {
	if r.retryTime == 0 {
		r.retryDelay = min(max(2*r.retryDelay, minReadRetryDelay), maxReadRetryDelay)
		r.retryTime = now + r.retryDelay
	}
	return r.retryTime
}

// findLatestCall returns the newest call in progress whose response could be accepted for a shard.
func (r *read) findLatestCall(shardIndex int) *call {
	for _, c := range slices.Backward(r.calls) {
		if c.state == callPending && c.hasShard(shardIndex) &&
			!slices.ContainsFunc(c.shardIndexes, func(index uint32) bool { return !c.containsShardsOf(r.shards[index].answer) }) {
			return c
		}
	}
	return nil
}

// isOverloaded reports whether a node has refused a shard for overload. The read then fails once it has
// no other node to try, because waiting would add to the overload.
func (r *read) isOverloaded(shardIndex int) bool {
	return slices.ContainsFunc(r.calls, func(c *call) bool {
		return c.state == callFailed && c.hasShard(shardIndex) && c.response.Load().GetError() == seguepb.ReadError_READ_ERROR_OVERLOADED
	})
}

// chooseNode returns the cheapest connected node that is not working on the shard and has not just
// failed it, or nil.
func (r *read) chooseNode(shardIndex int, now time.Duration) (best *queryNode) {
	shard := &r.route.shards[shardIndex]
	bestCost := time.Duration(math.MaxInt64)
	for nodeIndex, node := range shard.nodes {
		if !node.connected.Load() || slices.ContainsFunc(r.calls, func(c *call) bool {
			return c.node == node && (c.state == callPending || c.state == callFailed) && c.hasShard(shardIndex)
		}) {
			continue
		}
		// A random factor in [1, 1.5) spreads the load over nodes of similar cost.
		cost := node.estimateCost(now)
		cost += cost / 512 * time.Duration(rand.Uint32()&255)
		if slices.ContainsFunc(r.shards[:shardIndex], func(other shardState) bool { return other.chosenNode == node }) {
			cost /= 2 // One call for several shards shares its overhead and its top-k bound.
		}
		if nodeIndex >= shard.preferredCount {
			cost += fallbackCost
		}
		if cost < bestCost {
			best, bestCost = node, cost
		}
	}
	return best
}

// startCalls starts one call for each chosen node.
func (r *read) startCalls(now time.Duration) {
	var nodeStorage [16]*queryNode
	nodes, shardCount := nodeStorage[:0], 0
	for index := range r.shards {
		if node := r.shards[index].chosenNode; node != nil {
			shardCount++
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	if shardCount == 0 {
		return
	}
	if len(r.calls) == 0 && r.lastFailure == "" {
		r.awaitedCount.Store(int32(len(nodes)))
		r.reader.hedges.earnTokens(shardCount)
	}
	calls, numbers := make([]call, len(nodes)), make([]uint32, 2*shardCount)
	shardIndexes, shardIDs := numbers[:0:shardCount], numbers[shardCount:shardCount]
	r.calls = slices.Grow(r.calls, len(nodes))
	for callIndex, node := range nodes {
		first := len(shardIndexes)
		for index := range r.shards {
			if r.shards[index].chosenNode == node {
				r.shards[index].chosenNode = nil
				shardIndexes, shardIDs = append(shardIndexes, uint32(index)), append(shardIDs, r.route.shards[index].GetId())
			}
		}
		c := &calls[callIndex]
		c.read, c.node, c.startTime, c.shardIndexes = r, node, now, shardIndexes[first:]
		r.fillRequest(c, shardIDs[first:])
		r.calls = append(r.calls, c)
		node.startCall(c)
	}
}

func (r *read) fillRequest(c *call, shardIDs []uint32) {
	record := r.route.collection.GetCollection()
	request := &c.request
	request.CollectionId, request.ShardIds = record.GetId(), shardIDs
	request.Strong, request.Filter, request.Count = r.options.Strong, r.options.Filter, r.isCount
	request.OutputFieldIds, request.Limit = r.options.OutputFieldIDs, uint32(r.options.Offset+r.options.Limit)
	request.TimeoutMs = uint32(min((r.deadline-c.startTime).Milliseconds()+1, math.MaxUint32))
	if r.keys.Len() > maxSharedKeyCount && len(shardIDs) < len(r.shards) {
		var keyRows []uint32
		for _, index := range c.shardIndexes {
			keyRows = append(keyRows, r.shards[index].keyRows...)
		}
		slices.Sort(keyRows)
		keys := r.keys.Select(keyRows)
		request.Filter = filter.And(filter.MatchValues(schema.FindPrimaryKey(record.GetSchema()), &keys), r.keyRemainder)
	}
	if r.search == nil {
		return
	}
	search := &c.search
	search.FieldId, search.Metric, search.Vectors, search.Exact = r.search.FieldId, r.search.Metric, r.search.Vectors, r.search.Exact
	search.CodebookId, search.Probes, search.ProbeCount = r.search.CodebookId, r.search.Probes, r.search.ProbeCount
	search.MinDistance, search.MaxDistance = r.search.MinDistance, r.search.MaxDistance
	var hashCount uint64
	for _, index := range c.shardIndexes {
		hashRange := r.route.shards[index].GetRange()
		hashCount += hashRange.GetEnd() - hashRange.GetStart()
	}
	// A list of keys need not be spread evenly over the hash space.
	if search.HashFraction = float32(hashCount) / schema.HashSpace; r.hasKeys {
		search.HashFraction = 1
	}
	request.Search = search
}
