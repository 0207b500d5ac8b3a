package wal

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/internal/base/memory"
)

// Pushed records may take 1/recordMemoryDivisor of the memory limit, within these bounds. Those that range reads have
// from the bucket may take as much again, and so may those from the owner of each log.
const (
	recordMemoryDivisor            = 16
	minRecordBytes, maxRecordBytes = 32 << 20, 512 << 20
)

var memoryMonitor memory.Monitor

func getRecordLimitBytes() int64 {
	return int64(min(max(memoryMonitor.GetUsage().LimitBytes/recordMemoryDivisor, minRecordBytes), maxRecordBytes))
}

// recordMemory bounds fetched records. Its weights are fractions of maxRecordBytes, because the limit can change.
type recordMemory struct{ weights *semaphore.Weighted }

func newRecordMemory() recordMemory { return recordMemory{semaphore.NewWeighted(maxRecordBytes)} }

// reserveBytes waits under ctx for byteCount, or for the whole limit if that is less. The reservation lasts until
// release is called or batchCtx ends.
func (m recordMemory) reserveBytes(ctx, batchCtx context.Context, byteCount int64) (release func(), err error) {
	limitBytes := getRecordLimitBytes()
	weight := min(byteCount, limitBytes) * maxRecordBytes / limitBytes
	if err := m.weights.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	stop := context.AfterFunc(batchCtx, func() { m.weights.Release(weight) })
	return func() {
		if stop() {
			m.weights.Release(weight)
		}
	}, nil
}

// countPushedBytes returns the size of the pushed records of all logs that are not delivered yet.
func (c *Client) countPushedBytes() (byteCount int64) {
	for _, state := range c.logs.Range {
		byteCount += state.(*logClient).feed.pushedBytes.Load()
	}
	return byteCount
}
