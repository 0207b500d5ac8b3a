package wal

import (
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// The key of a lost chunk is free, so a fence could hide the loss. A successor therefore first claims the key of that
// chunk's copy, and then reads the stored end. An owner acknowledges a chunk only if its copy has taken that key, or if
// the key has no claim after the stored end has passed the chunk. See journal/log/chunk-copies.md.

// claimObject is no valid chunk, so every release ignores it as a corrupt copy.
const claimObject = "claimed for a fence"

// claimEnd is restoreEnd, for a sequence at which no owner will acknowledge a chunk either. It calls
// handleLostSequence after each round in which an owner has taken the end first.
func (b bucketLog) claimEnd(
	ctx context.Context,
	knownEnd uint64,
	handleLostSequence func(sequence uint64) error,
) (uint64, error) {
	for {
		end, err := b.findEnd(ctx, knownEnd)
		if err == nil {
			knownEnd, err = b.claimSequence(ctx, end)
		}
		if err != nil || knownEnd == end {
			return end, err
		}
		if err := handleLostSequence(knownEnd - 1); err != nil {
			return 0, err
		}
	}
}

// claimSequence returns sequence if no owner has acknowledged, or will acknowledge, a chunk there.
// Otherwise it returns a higher bound of the log's end.
func (b bucketLog) claimSequence(ctx context.Context, sequence uint64) (uint64, error) {
	err := objstore.Create(ctx, b.store, catalog.FormatChunkCopyKey(b.log, sequence), []byte(claimObject), nil)
	hasCopy := errors.Is(err, objstore.ErrPreconditionFailed)
	if err != nil && !hasCopy {
		return 0, fmt.Errorf("claim sequence %d of log %d: %w", sequence, b.log, err)
	}
	storedEnd, err := b.catalog.ReadLogEnd(ctx, b.log)
	if err != nil || storedEnd > sequence || !hasCopy {
		return max(sequence, storedEnd), err
	}
	return b.restoreLastChunks(ctx, sequence)
}

func (b bucketLog) isClaimed(ctx context.Context, sequence uint64) (bool, error) {
	buffer := make([]byte, len(claimObject)+1)
	byteCount, err := objstore.ReadRange(ctx, b.store, catalog.FormatChunkCopyKey(b.log, sequence), 0, buffer)
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil && string(buffer[:byteCount]) == claimObject, err
}
