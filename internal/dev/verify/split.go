package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/history"
)

const (
	splitSlotCount = 64
	// Under splitConditions, the writes that follow each other by splitWriteInterval share a chunk.
	splitWriteInterval = 100 * time.Millisecond
)

var splitConditions = emulator.Conditions{LatencyP50Milliseconds: 500, LatencyP99Milliseconds: 500}

// canForceSplit reports whether the split threshold is the one that the seed has selected.
func (r *run) canForceSplit() bool {
	for _, flags := range r.config.Cluster.ServerFlags {
		if slices.ContainsFunc(flags, func(flag string) bool { return strings.HasPrefix(flag, "--split-rows") }) {
			return false
		}
	}
	return r.cluster != nil
}

// writeAcrossSplit puts writes of the same keys into one chunk, with the ranges of a shard and of its children.
// A delete by filter starts before the split, and waits for its client. It continues after the split, between a
// write of other keys and an upsert that moves its rows out of the filter.
func (r *run) writeAcrossSplit(ctx context.Context) error {
	// The last endpoint is a proxy, so the writes use the shards that it has described.
	proxyIndex := len(r.client.connections) - 1
	proxy := r.client.selectEndpoint(proxyIndex)
	c := &collection{table: table{name: r.allocateName("split")}}
	upsertRows := func(rows []history.Row) error {
		return r.sendPut(ctx, proxy, c.table, r.newUncountedWrite(history.KindPut, c.table, rows, ""), true)
	}
	if err := proxy.createCollection(ctx, c.table, 1); err != nil {
		return err
	}
	rows := c.allocateSlots(splitSlotCount)
	if err := upsertRows(rows); err != nil {
		return err
	}
	deleter, err := r.client.dialSlowClient(ctx, proxyIndex, 0)
	if err != nil {
		return err
	}
	defer deleter.close()
	var group sync.WaitGroup
	defer group.Wait()
	deleter.receiveMutex.Lock()
	resumeDelete := sync.OnceFunc(deleter.receiveMutex.Unlock)
	defer resumeDelete()
	deletion := r.newUncountedWrite(history.KindDelete, c.table, rows, "by filter across a split")
	filter := r.formatVersionFilter(rows)
	group.Go(func() { _ = r.sendDelete(ctx, deleter, c.table, deletion, filter) })

	for range r.config.getScale() {
		if err := upsertRows(c.allocateSlots(maxSplitRowCount)); err != nil {
			return err
		}
	}
	if err := waitForSplit(ctx, proxy, c.name); err != nil {
		return err
	}

	restore := r.applyConditions(ctx, splitConditions)
	// The first write occupies the log with a PUT, and the second begins the next chunk.
	for range 2 {
		group.Go(func() { _ = upsertRows(c.allocateSlots(splitSlotCount)) })
		syncutil.Sleep(ctx, splitWriteInterval)
	}
	resumeDelete()
	syncutil.Sleep(ctx, splitWriteInterval)
	err = upsertRows(rows)
	group.Wait()
	restore()
	if err != nil {
		return err
	}
	return r.scanUncounted(ctx, proxy, c.table, c.name, rows)
}

func waitForSplit(ctx context.Context, proxy *client, name string) error {
	return retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
		if err := proxy.flushCollection(ctx, name); err != nil {
			return err
		}
		shardCount, err := proxy.getShardCount(ctx, name)
		if err == nil && shardCount < 2 {
			return fmt.Errorf("collection %s has %d shard, expected a split", name, shardCount)
		}
		return err
	})
}
