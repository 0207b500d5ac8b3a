package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

const limitPollInterval = 250 * time.Millisecond

// MemoryResult compares the searches before and after the first query node gets the limit of Scenario.MemoryFraction.
type MemoryResult struct {
	FirstLimitSecond             float64 `json:"first_limit_second"`
	LimitedWindowP99Milliseconds float64 `json:"limited_window_p99_ms"`
	LimitedP99Ratio              float64 `json:"limited_p99_ratio"`
	// LimitedRSSFraction is the largest resident size of a query node at the end, divided by its limit.
	LimitedRSSFraction float64 `json:"limited_rss_fraction"`
}

// measureConvertedNodes returns the size of the shards of each node whose shards are all converted.
func measureConvertedNodes(status *seguepb.ClusterStatus) map[string]uint64 {
	// Before the conversion starts, no file counts as old.
	if status.GetStorage().GetBytesByVersion()[localcluster.NewGeneration] == 0 {
		return nil
	}
	sizes, unconvertedIDs := map[string]uint64{}, []string{}
	for _, collection := range status.GetCollections() {
		for _, shard := range collection.GetShards() {
			for _, nodeID := range slices.Concat(shard.GetServingNodeIds(), shard.GetOtherNodeIds()) {
				if sizes[nodeID] += shard.GetSizeBytes(); shard.GetOldBytes() > 0 {
					unconvertedIDs = append(unconvertedIDs, nodeID)
				}
			}
		}
	}
	for _, nodeID := range unconvertedIDs {
		delete(sizes, nodeID)
	}
	return sizes
}

// limitConvertedNodes lowers the memory limit of each query node as soon as its shards are converted, and returns when
// every one has its limit. A control group would need privileges, so only the nodes enforce the limits.
func (r *run) limitConvertedNodes(ctx context.Context) error {
	r.memoryLimits = map[string]uint64{}
	for {
		status, err := r.operator.GetDetailedStatus(ctx)
		if err != nil {
			return fmt.Errorf("read the state of the shards: %w", err)
		}
		for nodeID, sizeBytes := range measureConvertedNodes(status) {
			if r.memoryLimits[nodeID] > 0 {
				continue
			}
			if len(r.memoryLimits) == 0 {
				r.result.FirstLimitSecond = r.traffic.getTime().Seconds()
			}
			r.memoryLimits[nodeID] = uint64(r.scenario.MemoryFraction * float64(sizeBytes))
			r.addEvent(fmt.Sprintf("limit %s to %d MiB", nodeID, r.memoryLimits[nodeID]>>20))
			if err := r.cluster.LimitMemory(nodeID, r.memoryLimits[nodeID]); err != nil {
				return fmt.Errorf("limit the memory of %s: %w", nodeID, err)
			}
		}
		if len(r.memoryLimits) >= r.scenario.Cluster.QueryNodeCount {
			return nil
		}
		if err := syncutil.SleepOrError(ctx, limitPollInterval); err != nil {
			return fmt.Errorf("only %d query nodes have converted shards: %w", len(r.memoryLimits), err)
		}
	}
}

// runLimitedStage follows limitConvertedNodes, and then measures how much memory the nodes use.
func (r *run) runLimitedStage(ctx context.Context) error {
	r.beginStage(stageLimited)
	if err := syncutil.SleepOrError(ctx, r.scenario.BaselineDuration); err != nil {
		return err
	}
	state, err := r.cluster.ReadState()
	if err != nil {
		return err
	}
	for _, node := range state.ListRole(localcluster.RoleQuery) {
		current, isRunning := node.GetUsage()
		if !isRunning {
			return fmt.Errorf("%s has ended under its memory limit", node.ID)
		}
		fraction := divide(float64(current.ResidentBytes), float64(r.memoryLimits[node.ID]))
		r.result.LimitedRSSFraction = max(r.result.LimitedRSSFraction, fraction)
	}
	return nil
}

// summarizeMemoryLimits divides the worst window after the first limit by that before it.
func (r *run) summarizeMemoryLimits(whole interval) {
	result, limitTime := &r.result.MemoryResult, time.Duration(r.result.FirstLimitSecond*float64(time.Second))
	unlimitedP99, _ := r.traffic.searches.findWorstWindow(interval{whole.start, limitTime})
	result.LimitedWindowP99Milliseconds, _ = r.traffic.searches.findWorstWindow(interval{limitTime, whole.end})
	result.LimitedP99Ratio = divide(result.LimitedWindowP99Milliseconds, unlimitedP99)
}
