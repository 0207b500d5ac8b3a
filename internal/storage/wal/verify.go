package wal

import (
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// Fault is a chunk that is missing, corrupt, or not the one that its successor's writer stored.
type Fault struct {
	Sequence uint64
	// Err matches objstore.ErrNotFound or format.ErrCorrupt.
	Err error
}

// Verification is the result of reading a range of chunks completely.
type Verification struct {
	IntactChunkCount int
	IntactBytes      uint64
	// MaxRecordVersion is the highest format version in the intact chunks.
	MaxRecordVersion format.Version
	// Faults is in sequence order.
	Faults []Fault
}

// VerifyLog reads every untrimmed chunk from sequence from on. minEnd is a lower bound of the log's end.
func VerifyLog(ctx context.Context, store objstore.Store, log uint32, from, minEnd uint64) (Verification, error) {
	bucket := bucketLog{store, catalog.New(store), log}
	end, err := bucket.findEnd(ctx, minEnd)
	if err != nil {
		return Verification{}, err
	}
	return bucket.verifyChunks(ctx, from, end)
}

// verifyChunks reads the untrimmed chunks in [from, end). Its faults are validated against the trim point.
func (b bucketLog) verifyChunks(ctx context.Context, from, end uint64) (result Verification, err error) {
	trimPoint, err := b.readTrimPoint(ctx)
	if err != nil {
		return result, err
	}
	successor, err := b.readOptionalIndex(ctx, end)
	if err != nil {
		return result, err
	}
	// The order is descending, so that a chunk of another writer does not put its predecessor in doubt.
	for from = max(from, trimPoint); from < end; {
		count := min(end-from, windowChunkCount)
		end -= count
		chunks, errs := make([]storedChunk, count), make([]error, count)
		maxVersions := make([]format.Version, count)
		err := runParallel(ctx, len(chunks), func(ctx context.Context, i int) error {
			chunks[i], errs[i] = b.readChunk(ctx, end+uint64(i))
			for _, record := range chunks[i].records {
				maxVersions[i] = max(maxVersions[i], record.GetVersion())
			}
			chunks[i].records = nil
			return ignoreDamage(errs[i])
		})
		if err != nil {
			return result, err
		}
		for i, err := range slices.Backward(errs) {
			if err == nil {
				err = checkSuccessor(chunks[i].index, successor)
			}
			if err != nil {
				result.Faults = append(result.Faults, Fault{end + uint64(i), err})
				successor = nil
				continue
			}
			result.IntactChunkCount++
			result.MaxRecordVersion = max(result.MaxRecordVersion, maxVersions[i])
			result.IntactBytes += uint64(chunks[i].sizeBytes)
			successor = chunks[i].index
		}
	}
	if len(result.Faults) == 0 {
		return result, nil
	}
	slices.Reverse(result.Faults)
	trimPoint, err = b.readTrimPoint(ctx)
	result.Faults = slices.DeleteFunc(result.Faults, func(fault Fault) bool { return fault.Sequence < trimPoint })
	return result, err
}

// checkSuccessor returns an error if another owner wrote the next chunk without a fence. The chunk of
// index has then replaced a lost one. successor may be nil.
func checkSuccessor(index, successor *chunk.Index) error {
	if successor == nil || successor.Type == chunk.Fence || successor.OwnerNonce == index.OwnerNonce {
		return nil
	}
	return format.NewCorruptError(format.KindChunk, "chunk %d of log %d has owner nonce %016x, and the next has %016x",
		index.Sequence, index.Log, index.OwnerNonce, successor.OwnerNonce)
}

// readOptionalIndex returns nil for a chunk that is absent or corrupt.
func (b bucketLog) readOptionalIndex(ctx context.Context, sequence uint64) (*chunk.Index, error) {
	index, _, err := b.readIndex(ctx, sequence)
	return index, ignoreDamage(err)
}

// storedChunk is a decoded object.
type storedChunk struct {
	index     *chunk.Index
	records   []*seguepb.LogRecord
	sizeBytes int
}

func (b bucketLog) readChunk(ctx context.Context, sequence uint64) (storedChunk, error) {
	_, stored, err := b.readChunkObject(ctx, catalog.FormatChunkKey(b.log, sequence), sequence)
	return stored, err
}

// readChunkObject reads a chunk or its copy. With format.ErrCorrupt, object has the stored bytes.
func (b bucketLog) readChunkObject(
	ctx context.Context, key string, sequence uint64,
) (object []byte, stored storedChunk, err error) {
	object, _, err = catalog.ReadAndDecode(ctx, b.store, key, func(data []byte) error {
		index, records, err := chunk.Decode(data)
		if err == nil {
			err = b.checkLocation(index, sequence)
		}
		if err != nil {
			return fmt.Errorf("decode chunk %d of log %d: %w", sequence, b.log, err)
		}
		stored = storedChunk{index, records, len(data)}
		return nil
	})
	return object, stored, err
}

// checkLocation returns an error unless index belongs to the key of sequence.
func (b bucketLog) checkLocation(index *chunk.Index, sequence uint64) error {
	if index.Log == b.log && index.Sequence == sequence {
		return nil
	}
	return format.NewCorruptError(
		format.KindChunk,
		"the index states log %d and sequence %d",
		index.Log,
		index.Sequence,
	)
}
