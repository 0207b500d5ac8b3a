package wal

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// FullScanInterval is how often a trim lists from the first sequence. That finds a chunk that an earlier listing
// has omitted, or that a late duplicate of its PUT has created again.
const FullScanInterval = 30 * time.Second

// trimmer remembers a log's deletion progress. It is only a cache: a new process lists from the start.
type trimmer struct {
	mutex sync.Mutex
	// deletedEnd is 0, or a trim point below which only fences remained.
	deletedEnd uint64
	fullScanAt time.Duration
}

// Trim raises the log's trim point to sequence, then deletes every chunk below the trim point that
// is not a fence. sequence is at most a read index. A nil result means that all of them are deleted.
// A repeated call resumes an interrupted one, and otherwise costs one listing per FullScanInterval.
func (c *Client) Trim(ctx context.Context, log uint32, sequence uint64) error {
	state := c.getLog(log)
	state.trimmer.mutex.Lock()
	from, fullScanAt := state.trimmer.deletedEnd, state.trimmer.fullScanAt
	state.trimmer.mutex.Unlock()
	if now := c.config.Clock(); from == 0 || now-fullScanAt >= FullScanInterval {
		from, fullScanAt = firstSequence, now
	} else if sequence <= from {
		return nil
	}

	trimPoint, err := c.config.Catalog.RaiseTrimPoint(ctx, log, sequence)
	if err == nil {
		err = state.bucket.deleteChunks(ctx, from, trimPoint)
	}
	if err != nil {
		return fmt.Errorf("trim log %d to sequence %d: %w", log, sequence, err)
	}
	state.trimmer.mutex.Lock()
	defer state.trimmer.mutex.Unlock()
	state.trimmer.deletedEnd, state.trimmer.fullScanAt = trimPoint, fullScanAt
	return nil
}

// deleteChunks deletes the chunks in [from, end) that are longer than a fence. A shorter object may be a
// truncated fence, which still stops the previous owner, or which a repair has replaced since the listing.
func (b bucketLog) deleteChunks(ctx context.Context, from, end uint64) error {
	for from < end {
		objects, err := b.listChunks(ctx, from)
		if err != nil {
			return err
		}
		var keys []string
		for _, object := range objects {
			sequence, err := catalog.ParseChunkKey(object.Key)
			if err != nil {
				return err
			}
			if sequence < end && object.SizeBytes > chunk.FenceSize {
				keys = append(keys, object.Key)
			}
			from = sequence + 1
		}
		err = runParallel(ctx, len(keys), func(ctx context.Context, i int) error { return objstore.Delete(ctx, b.store, keys[i]) })
		if err != nil || len(objects) < listPageSize {
			return err
		}
	}
	return nil
}
