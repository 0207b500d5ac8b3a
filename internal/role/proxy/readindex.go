package proxy

import (
	"context"
	"slices"
	"sync"
	"time"
)

// readIndexTimeout is short, because the query nodes request a missing read index themselves.
const readIndexTimeout = 10 * time.Millisecond

// readIndexSource is the part of wal.Client that states the end of a log.
type readIndexSource interface {
	ReadIndex(ctx context.Context, log uint32) (end uint64, err error)
}

// fetchReadIndexes returns the read_indexes of a strong read of all shards of target, or nil if that would
// save no request (journal/read-batching.md).
func fetchReadIndexes(ctx context.Context, source readIndexSource, target *route) []uint64 {
	var logs []uint32
	for _, shard := range target.shards {
		if !slices.Contains(logs, shard.GetLog()) {
			logs = append(logs, shard.GetLog())
		}
	}
	if len(logs) == len(target.shards) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
	defer cancel()
	ends := make([]uint64, slices.Max(logs)+1)
	var group sync.WaitGroup
	for _, log := range logs {
		group.Go(func() {
			if end, err := source.ReadIndex(ctx, log); err == nil {
				ends[log] = end
			}
		})
	}
	group.Wait()
	return ends
}
