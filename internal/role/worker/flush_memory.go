package worker

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/internal/storage/wal"
)

// flushMemory bounds the records that concurrent flushes decode. A log's owner admits more than its limit during a
// burst, and a node can flush other owners' logs.
type flushMemory struct {
	// percentages has shares of the limit, because the limit can change.
	percentages   *semaphore.Weighted
	getLimitBytes func() int64
}

func newFlushMemory() flushMemory {
	return flushMemory{semaphore.NewWeighted(100), wal.GetFlushLimitBytes}
}

// reserveEntries waits for the size of groups, or for the whole limit if that is less. A flush waits only for other
// flushes, and not at all below 1% of the limit.
func (m flushMemory) reserveEntries(ctx context.Context, groups [][]wal.Entry) (release func(), err error) {
	var byteCount int64
	for _, entries := range groups {
		for _, entry := range entries {
			byteCount += int64(len(entry.Data))
		}
	}
	percent := min(100*byteCount/m.getLimitBytes(), 100)
	if percent == 0 {
		return func() {}, nil
	}
	if err := m.percentages.Acquire(ctx, percent); err != nil {
		return nil, err
	}
	return func() { m.percentages.Release(percent) }, nil
}
