package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	listPageSize = 1000
	// prefixSize covers the index of a chunk with several hundred requests.
	prefixSize = 8 << 10
	// readConcurrency bounds the parallel requests of one read, recovery or trim.
	readConcurrency = 32
	// slowReadTimeout covers a read at a latency of putAttemptTimeout, after its abandoned attempts of 2 s and 4 s.
	slowReadTimeout = 12 * time.Second

	// A second, identical PUT starts after hedgeDelay plus the body's duration at hedgeBytesPerSecond.
	// See journal/log/log-commit.md.
	hedgeDelay          = 100 * time.Millisecond
	hedgeBytesPerSecond = 16 << 20
	putAttemptTimeout   = 5 * time.Second
	minBytesPerSecond   = 1 << 20
	// Each timeout of a PUT halves the rate that it assumes, from minBytesPerSecond down to slowestBytesPerSecond.
	slowestBytesPerSecond = 64 << 10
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
func (b bucketLog) readIndex(ctx context.Context, sequence uint64) (index *chunk.Index, prefix []byte, err error) {
	err = catalog.ConfirmCorruption(func() (_ []byte, err error) {
		if prefix, err = b.readRange(ctx, sequence, 0, prefixSize); err != nil {
			return nil, err
		}
		if indexEnd, err := chunk.GetIndexEnd(prefix); err == nil && indexEnd > len(prefix) {
			if prefix, err = b.readRange(ctx, sequence, 0, indexEnd); err != nil {
				return nil, err
			}
		}
		if index, err = chunk.DecodeIndex(prefix); err == nil {
			err = b.checkLocation(index, sequence)
		}
		if err != nil {
			err = fmt.Errorf("decode chunk %d of log %d: %w", sequence, b.log, err)
		}
		return prefix, err
	})
	if err != nil {
		return nil, nil, err
	}
	return index, prefix, nil
}

// probeChunk returns the start of a chunk. Its length is chunk.FenceSize only for a fence.
func (b bucketLog) probeChunk(ctx context.Context, sequence uint64) (prefix []byte, exists bool, err error) {
	prefix, err = b.readRange(ctx, sequence, 0, chunk.FenceSize+1)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, false, nil
	}
	return prefix, err == nil, err
}

// listChunks returns one page of the chunks at or above from.
func (b bucketLog) listChunks(ctx context.Context, from uint64) ([]catalog.ListedChunk, error) {
	return b.catalog.ListChunks(ctx, b.log, from, listPageSize)
}

// createChunk writes data at sequence, with retries until ctx ends. It returns errFenced if the key
// holds other bytes. An earlier attempt may then have been applied and trimmed.
func (b bucketLog) createChunk(ctx context.Context, sequence uint64, data []byte) error {
	key := catalog.FormatChunkKey(b.log, sequence)
	timeoutRate, hedgeRate := minBytesPerSecond, hedgeBytesPerSecond
	put := func(ctx context.Context) (created bool, err error) {
		putContext, cancel := context.WithTimeout(ctx, putAttemptTimeout+getTransferDuration(len(data), timeoutRate))
		defer cancel()
		if _, err = b.store.Put(
			putContext,
			key,
			data,
			objstore.PutOptions{Parallel: true},
		); !errors.Is(
			err,
			objstore.ErrPreconditionFailed,
		) {
			return err == nil, err
		}
		ctx, cancelRead := context.WithTimeout(ctx, slowReadTimeout)
		defer cancelRead()
		// The prefix has the owner's nonce and the checksum of the whole payload.
		prefix, err := b.readRange(ctx, sequence, 0, chunk.FenceSize)
		return bytes.Equal(prefix, data[:chunk.FenceSize]), err
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		created, err := runHedged(ctx, hedgeDelay+getTransferDuration(len(data), hedgeRate), put, put)
		switch {
		case err == nil && created:
			return nil
		case err == nil:
			return errFenced
		case errors.Is(err, objstore.ErrRejected) && b.isReadable(ctx, sequence) || !syncutil.Sleep(ctx, delay):
			return fmt.Errorf("create chunk %d of log %d: %w", sequence, b.log, errors.Join(err, ctx.Err()))
		case errors.Is(err, context.DeadlineExceeded):
			// On a slow link, an early hedge would take half of the bandwidth.
			timeoutRate = max(timeoutRate/2, slowestBytesPerSecond)
			hedgeRate = timeoutRate
		}
	}
}

// isReadable distinguishes a rejected PUT from a store that rejects everything, as after credentials have expired.
// The latter is an outage: readers cannot use the bucket either, so the owner must keep its term.
func (b bucketLog) isReadable(ctx context.Context, sequence uint64) bool {
	_, _, err := b.probeChunk(ctx, sequence)
	return err == nil
}

func getTransferDuration(byteCount, bytesPerSecond int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}
