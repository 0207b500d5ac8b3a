package wal

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A checkpoint is a request archive of untrimmed chunks, which their owner writes from its memory. It only spares a
// successor the reads of those chunks.

const (
	// checkpointChunkCount is the length of every checkpoint, and divides its bounds.
	checkpointChunkCount = recoveryChunkCount
	// maxMissingCheckpointReads bounds the missing checkpoints whose chunks are read at once.
	maxMissingCheckpointReads = 4
)

func formatCheckpointPrefix(log uint32) string {
	return fmt.Sprintf("%s%d/", catalog.CheckpointsPrefix, log)
}

func formatCheckpointKey(log uint32, end uint64) string {
	return fmt.Sprintf("%s%016d", formatCheckpointPrefix(log), end)
}

// addToCheckpoint starts to write a checkpoint if index completes one whose chunks are all of this term.
func (t *term) addToCheckpoint(index *chunk.Index) {
	t.checkpointIDs = append(t.checkpointIDs, index.RequestIDs)
	end := index.Sequence + 1
	if end%checkpointChunkCount != 0 {
		return
	}
	requestIDs := t.checkpointIDs
	t.checkpointIDs = nil
	if len(requestIDs) != checkpointChunkCount {
		return
	}
	checkpoint := &chunk.RequestArchive{
		Log:           index.Log,
		FirstSequence: end - checkpointChunkCount,
		RequestIDs:    requestIDs,
	}
	go func() {
		key := formatCheckpointKey(index.Log, end)
		err := objstore.Create(t.ctx, t.bucket.store, key, chunk.EncodeRequestArchive(checkpoint), nil)
		if err != nil && t.ctx.Err() == nil {
			t.logger.Warn("could not write a checkpoint of request IDs", "key", key, "error", err)
		}
	}()
}

// readCheckpoints returns, in ascending order, the request IDs of the chunks in [from, end). checkpointChunkCount
// divides end. It reads the chunks of each checkpoint that is absent or corrupt, and also returns the faulty ones.
func (b bucketLog) readCheckpoints(
	ctx context.Context, from, end uint64,
) (_ []*chunk.RequestArchive, faultySequences []uint64, _ error) {
	firstNumber := from / checkpointChunkCount
	checkpoints := make([]*chunk.RequestArchive, end/checkpointChunkCount-firstNumber)
	getEnd := func(index int) uint64 { return (firstNumber + uint64(index) + 1) * checkpointChunkCount }
	err := runParallel(ctx, len(checkpoints), func(ctx context.Context, index int) (err error) {
		checkpoints[index], err = b.readArchive(ctx, formatCheckpointKey(b.log, getEnd(index)))
		return ignoreDamage(err)
	})
	if err != nil {
		return nil, nil, err
	}
	faults := make([][]uint64, len(checkpoints))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxMissingCheckpointReads)
	for index := range checkpoints {
		group.Go(func() (err error) {
			if end := getEnd(index); checkpoints[index] == nil {
				checkpoints[index], faults[index], err = b.readRequestIDs(ctx, max(from, end-checkpointChunkCount), end)
			}
			return err
		})
	}
	err = group.Wait()
	return checkpoints, slices.Concat(faults...), err
}

// deleteTrimmedObjects deletes the listed checkpoints and span counters whose chunks are all below end.
func (b bucketLog) deleteTrimmedObjects(ctx context.Context, end uint64) error {
	var keys []string
	for _, prefix := range []string{formatCheckpointPrefix(b.log), catalog.FormatSpanEndPrefix(b.log)} {
		objects, err := objstore.List(ctx, b.store, prefix, "", listPageSize)
		if err != nil {
			return err
		}
		for _, object := range objects {
			if objectEnd, err := catalog.ParseChunkKey(object.Key); err == nil && objectEnd <= end {
				keys = append(keys, object.Key)
			}
		}
	}
	return runParallel(ctx, len(keys), func(ctx context.Context, index int) error {
		return objstore.Delete(ctx, b.store, keys[index])
	})
}
