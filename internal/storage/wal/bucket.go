package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	listPageSize  = 1000
	maxProbeCount = 4
	// prefixSize covers the index of a chunk with several hundred requests.
	prefixSize = 8 << 10
	// readConcurrency bounds the parallel requests of one read, recovery or trim.
	readConcurrency = 32

	// A second, identical PUT starts after hedgeDelay plus the body's duration at hedgeBytesPerSecond.
	// See journal/log-commit.md.
	hedgeDelay          = 100 * time.Millisecond
	hedgeBytesPerSecond = 16 << 20
	putAttemptTimeout   = 5 * time.Second
	minBytesPerSecond   = 1 << 20
)

// errFenced reports that another owner has written to the log.
var errFenced = errors.New("fenced by another owner")

// bucketLog is one log's objects. What it reports about a sequence n is valid only if a later read
// of the trim point is at most n, unless the method states otherwise.
type bucketLog struct {
	store   objstore.Store
	catalog *catalog.Catalog
	log     uint32
}

func (b bucketLog) readTrimPoint(ctx context.Context) (uint64, error) {
	return b.catalog.ReadTrimPoint(ctx, b.log)
}

// readRange returns up to length bytes of a chunk.
func (b bucketLog) readRange(ctx context.Context, sequence uint64, offset, length int) ([]byte, error) {
	buffer := make([]byte, length)
	byteCount, err := objstore.ReadRange(ctx, b.store, catalog.FormatChunkKey(b.log, sequence), int64(offset), buffer)
	if err != nil {
		return nil, fmt.Errorf("read chunk %d of log %d: %w", sequence, b.log, err)
	}
	return buffer[:byteCount], nil
}

// readIndex returns a chunk's index, and a prefix of the object that may contain sections.
func (b bucketLog) readIndex(ctx context.Context, sequence uint64) (*chunk.Index, []byte, error) {
	prefix, err := b.readRange(ctx, sequence, 0, prefixSize)
	if err != nil {
		return nil, nil, err
	}
	if indexEnd, err := chunk.GetIndexEnd(prefix); err == nil && indexEnd > len(prefix) {
		if prefix, err = b.readRange(ctx, sequence, 0, indexEnd); err != nil {
			return nil, nil, err
		}
	}
	index, err := chunk.DecodeIndex(prefix)
	if err == nil && (index.Log != b.log || index.Sequence != sequence) {
		err = format.NewCorruptError(format.KindChunk, "the index states log %d and sequence %d", index.Log, index.Sequence)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode chunk %d of log %d: %w", sequence, b.log, err)
	}
	return index, prefix, nil
}

// probeChunk reports whether a chunk exists, and whether it is a fence.
func (b bucketLog) probeChunk(ctx context.Context, sequence uint64) (exists, isFence bool, err error) {
	prefix, err := b.readRange(ctx, sequence, 0, chunk.FenceSize+1)
	if errors.Is(err, objstore.ErrNotFound) {
		return false, false, nil
	}
	return err == nil, len(prefix) == chunk.FenceSize, err
}

// listChunks returns one page of the chunks at or above from.
func (b bucketLog) listChunks(ctx context.Context, from uint64) ([]objstore.ObjectInfo, error) {
	return objstore.List(ctx, b.store, catalog.FormatLogPrefix(b.log), catalog.FormatChunkKey(b.log, from-1), listPageSize)
}

// findEnd returns a sequence that is above every chunk written before the call, and at most the
// log's end. knownEnd is an earlier end, or 0. The result is validated against the trim point.
func (b bucketLog) findEnd(ctx context.Context, knownEnd uint64) (uint64, error) {
	end := knownEnd
	exists := true
	var err error
	// A handover adds a few chunks. Probes find them, so that its followers do not all list the log.
	for end != 0 && exists && end < knownEnd+maxProbeCount {
		if exists, _, err = b.probeChunk(ctx, end); err != nil {
			return 0, err
		} else if exists {
			end++
		}
	}
	if end == 0 || !exists {
		trimPoint, err := b.readTrimPoint(ctx)
		if err != nil || trimPoint <= end {
			return end, err
		}
		end = trimPoint
	}
	for {
		objects, err := b.listChunks(ctx, end)
		if err != nil {
			return 0, err
		}
		if len(objects) > 0 {
			last, err := catalog.ParseChunkKey(objects[len(objects)-1].Key)
			if err != nil {
				return 0, fmt.Errorf("list log %d: %w", b.log, err)
			}
			end = last + 1
		}
		if len(objects) < listPageSize {
			// A chunk that the listing missed was deleted, so the trim point is above it.
			trimPoint, err := b.readTrimPoint(ctx)
			return max(end, trimPoint), err
		}
		if end, err = b.skipChunks(ctx, end); err != nil {
			return 0, err
		}
	}
}

// skipChunks raises a lower bound of the end by exponential search, until about a page remains.
func (b bucketLog) skipChunks(ctx context.Context, end uint64) (uint64, error) {
	growing := true
	for step := uint64(listPageSize / 2); step >= listPageSize/2; {
		exists, _, err := b.probeChunk(ctx, end+step)
		if err != nil {
			return 0, err
		}
		if exists {
			end += step + 1
		}
		if growing = growing && exists; growing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return end, nil
}

// createChunk writes data at sequence, with retries until ctx ends. It returns errFenced if the key
// holds other bytes. An earlier attempt may then have been applied and trimmed.
func (b bucketLog) createChunk(ctx context.Context, sequence uint64, data []byte) error {
	key := catalog.FormatChunkKey(b.log, sequence)
	put := func(ctx context.Context) (created bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, putAttemptTimeout+getTransferDuration(len(data), minBytesPerSecond))
		defer cancel()
		if _, err = b.store.Put(ctx, key, data, objstore.PutOptions{Parallel: true}); !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err == nil, err
		}
		// The prefix has the owner's nonce and the checksum of the whole payload.
		prefix, err := b.readRange(ctx, sequence, 0, chunk.FenceSize)
		return bytes.Equal(prefix, data[:chunk.FenceSize]), err
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		created, err := runHedged(ctx, hedgeDelay+getTransferDuration(len(data), hedgeBytesPerSecond), put, put)
		switch {
		case err == nil && created:
			return nil
		case err == nil:
			return errFenced
		case errors.Is(err, objstore.ErrRejected) || !syncutil.Sleep(ctx, delay):
			return fmt.Errorf("create chunk %d of log %d: %w", sequence, b.log, errors.Join(err, ctx.Err()))
		}
	}
}

func getTransferDuration(byteCount, bytesPerSecond int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}
