package wal

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/internal/base/memory"
)

// Pushed records may take 1/recordMemoryDivisor of the memory limit above baseMemoryBytes, within these bounds. Those
// that range reads have from the bucket may take as much again, and so may those from the owners.
const (
	baseMemoryBytes                = 192 << 20
	recordMemoryDivisor            = 16
	minRecordBytes, maxRecordBytes = tailReadBytes, 512 << 20
	// transferCopyCount counts gRPC's frames, their concatenation and the decoded records.
	transferCopyCount = 3
	tailReadBytes     = transferCopyCount * tailBatchBytes
	minPushBytes      = 256 << 10
)

var memoryMonitor memory.Monitor

func getRecordLimitBytes() int64 {
	spareBytes := max(memoryMonitor.GetUsage().LimitBytes, baseMemoryBytes) - baseMemoryBytes
	return int64(min(max(spareBytes/recordMemoryDivisor, minRecordBytes), maxRecordBytes))
}

// recordMemory bounds fetched records. Its weights are fractions of maxRecordBytes, because the limit can change.
type recordMemory struct {
	weights       *semaphore.Weighted
	getLimitBytes func() int64
}

func newRecordMemory() recordMemory {
	return recordMemory{semaphore.NewWeighted(maxRecordBytes), getRecordLimitBytes}
}

// reserveBytes waits under ctx for byteCount, or for the whole limit if that is less. The reservation lasts until
// release is called or batchCtx ends.
func (m recordMemory) reserveBytes(ctx, batchCtx context.Context, byteCount int64) (release func(), err error) {
	limitBytes := m.getLimitBytes()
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

// reserveTailBatch is reserveBytes for one batch from the log's owner.
func (l *logClient) reserveTailBatch(ctx, batchCtx context.Context, byteCount int64) (release func(), err error) {
	releaseShare, err := l.tailMemory.reserveBytes(ctx, batchCtx, byteCount*l.logCount.Load())
	if err != nil {
		return nil, err
	}
	releaseTotal, err := l.totalTailMemory.reserveBytes(ctx, batchCtx, byteCount)
	if err != nil {
		releaseShare()
		return nil, err
	}
	return func() {
		releaseTotal()
		releaseShare()
	}, nil
}

// getMaxPushBytes returns the size of the batch that the streams of all logs may each receive at once.
func (c *Client) getMaxPushBytes() uint64 {
	return uint64(max(c.totalTailMemory.getLimitBytes()/transferCopyCount/max(c.logCount.Load(), 1), minPushBytes))
}

// countPushedBytes returns the size of the pushed records of all logs that are not delivered yet.
func (c *Client) countPushedBytes() (byteCount int64) {
	for _, state := range c.logs.Range {
		byteCount += state.(*logClient).feed.pushedBytes.Load()
	}
	return byteCount
}
