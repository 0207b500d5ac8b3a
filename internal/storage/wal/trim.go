package wal

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// FullScanInterval is how often a trim lists from the first sequence. That finds a chunk that an earlier listing
// has omitted, or that a late duplicate of its PUT has created again.
const FullScanInterval = 30 * time.Second

const (
	// trimListingTimeout bounds one page. In a versioned bucket, a listing must skip the marker of each deleted chunk.
	trimListingTimeout = 15 * time.Second
	// slowScanInterval replaces FullScanInterval after such a timeout.
	slowScanInterval = 10 * time.Minute
)

var errListingTimeout = errors.New("the listing has timed out")

// trimmer remembers a log's deletion progress. It is only a cache: a new process lists from the start.
type trimmer struct {
	mutex sync.Mutex
	// deletedEnd is 0, or a trim point below which only fences remained.
	deletedEnd uint64
	// nextScanAt is the clock value from which a trim lists from the first sequence.
	nextScanAt time.Duration
}

// Trim raises the log's trim point to sequence, then deletes every chunk below the trim point that
// is not a fence. sequence is at most a read index. A nil result means that all of them are deleted, except
// single ones that only a full scan finds, if that times out. A repeated call resumes an interrupted one, and
// otherwise costs one listing per FullScanInterval.
func (c *Client) Trim(ctx context.Context, log uint32, sequence uint64) error {
	state := c.getLog(log)
	state.trimmer.mutex.Lock()
	deletedEnd, nextScanAt := state.trimmer.deletedEnd, state.trimmer.nextScanAt
	state.trimmer.mutex.Unlock()
	from, now := deletedEnd, c.config.Clock()
	if from == 0 || now >= nextScanAt {
		from, nextScanAt = firstSequence, now+FullScanInterval
	} else if sequence <= from {
		return nil
	}

	trimPoint, err := c.config.Catalog.RaiseTrimPoint(ctx, log, sequence)
	if err == nil {
		err = state.bucket.deleteChunks(ctx, from, trimPoint)
	}
	if errors.Is(err, errListingTimeout) {
		c.config.Logger.Warn(
			"a listing of trimmed chunks has timed out; expire the bucket's delete markers",
			"log",
			log,
		)
		nextScanAt = now + slowScanInterval
		err = state.bucket.deleteLastChunks(ctx, max(deletedEnd, firstSequence), trimPoint)
	}
	if err != nil {
		return fmt.Errorf("trim log %d to sequence %d: %w", log, sequence, err)
	}
	state.trimmer.mutex.Lock()
	defer state.trimmer.mutex.Unlock()
	state.trimmer.deletedEnd, state.trimmer.nextScanAt = trimPoint, nextScanAt
	return nil
}

// deleteLastChunks is deleteChunks without a listing of the deleted keys. Trims delete in ascending order, so a
// binary search finds where the last one has stopped.
func (b bucketLog) deleteLastChunks(ctx context.Context, from, end uint64) (err error) {
	deletedCount := sort.Search(int(end-min(from, end)), func(offset int) bool {
		for sequence := from + uint64(offset); sequence < end && err == nil; sequence++ {
			var prefix []byte
			var exists bool
			// A fence remains on both sides, so the next key decides.
			if prefix, exists, err = b.probeChunk(ctx, sequence); !exists || len(prefix) > chunk.FenceSize {
				return exists
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	return b.deleteChunks(ctx, from+uint64(deletedCount), end)
}

// deleteChunks deletes the chunks in [from, end) that are longer than a fence, and their copies. A shorter object
// may be a truncated fence, which still stops the previous owner.
func (b bucketLog) deleteChunks(ctx context.Context, from, end uint64) error {
	if err := b.deleteCopies(ctx, from, end); err != nil {
		return err
	}
	for from < end {
		objects, err := listWithTimeout(ctx, func(ctx context.Context) ([]catalog.ListedChunk, error) {
			return b.listChunks(ctx, from)
		})
		if err != nil {
			return err
		}
		var sequences []uint64
		for _, object := range objects {
			if object.Sequence < end && object.SizeBytes > chunk.FenceSize {
				sequences = append(sequences, object.Sequence)
			}
			from = object.Sequence + 1
		}
		err = b.deleteListedChunks(ctx, sequences)
		if err != nil || len(objects) < listPageSize {
			return err
		}
	}
	return nil
}

func listWithTimeout(
	ctx context.Context, list func(context.Context) ([]catalog.ListedChunk, error),
) ([]catalog.ListedChunk, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, trimListingTimeout, errListingTimeout)
	defer cancel()
	objects, err := list(ctx)
	if err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return objects, nil
}

// deleteListedChunks deletes the chunks at the ascending sequences, other than fences. A listing that lags can show
// a fence with the size of an earlier object at its key, so only a GET proves that a chunk is no fence.
func (b bucketLog) deleteListedChunks(ctx context.Context, sequences []uint64) error {
	if len(sequences) == 0 {
		return nil
	}
	isOneTerm, err := b.isWrittenInOneTerm(ctx, sequences[0], sequences[len(sequences)-1])
	if err != nil {
		return err
	}
	return runParallel(ctx, len(sequences), func(ctx context.Context, i int) error {
		if !isOneTerm {
			prefix, _, err := b.probeChunk(ctx, sequences[i])
			if err != nil || len(prefix) <= chunk.FenceSize {
				return err
			}
		}
		return objstore.Delete(ctx, b.store, catalog.FormatChunkKey(b.log, sequences[i]))
	})
}

// isWrittenInOneTerm reports whether one term wrote the chunks at first and last after its fence. A term writes
// consecutive sequences, so no fence is between them.
func (b bucketLog) isWrittenInOneTerm(ctx context.Context, first, last uint64) (bool, error) {
	var nonces [2]uint64
	for i, sequence := range [2]uint64{first, last} {
		index, err := b.readOptionalIndex(ctx, sequence)
		if index == nil || index.Type == chunk.Fence {
			return false, err
		}
		nonces[i] = index.OwnerNonce
	}
	return nonces[0] == nonces[1], nil
}
