package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// One batch from the bucket spans at most windowChunkCount chunks, and exceeds windowBytes by
	// less than one chunk.
	windowChunkCount = 128
	windowBytes      = 32 << 20
	// maxWindowRequests bounds the concurrent bucket requests of all range reads of a Client.
	maxWindowRequests = 512
	// tailHedgeDelay is how long a read waits for the owner's memory before it also reads the bucket.
	tailHedgeDelay  = 250 * time.Millisecond
	readTailTimeout = 10 * time.Second
	// A read of more than windowChunkCount chunks waits this long for the owner, across takeovers. It then
	// does not wait for backlogRetryInterval, so that a node that cannot reach the owner keeps up.
	backlogHedgeDelay    = 8 * time.Second
	backlogRetryInterval = time.Minute
)

var (
	errNotInMemory  = errors.New("the chunk is not in the owner's memory")
	errOwnerLoading = errors.New("the owner is loading the chunk")
)

// ReadRange calls deliver with the selected records of the chunks in [from, end), in order. end is
// at most a read index. It reads the owner's memory where possible, and otherwise the bucket. It
// returns deliver's first error, or a *TrimmedError if a chunk is in neither.
func (c *Client) ReadRange(ctx context.Context, selector Selector, from, end uint64, deliver func(Batch) error) error {
	log := c.getLog(selector.Log)
	selection := &seguepb.LogSelector{CollectionId: selector.CollectionID, Range: selector.Range}
	for from = max(from, firstSequence); from < end; {
		batch, err := log.readBatch(ctx, selection, from, end)
		if err != nil {
			return err
		}
		if err := deliver(Batch{selectEntries(batch.Records, selection), batch.EndSequence}); err != nil {
			return err
		}
		from = batch.EndSequence
	}
	return nil
}

// readBatch returns a nonempty prefix of [from, end).
func (l *logClient) readBatch(ctx context.Context, selector *seguepb.LogSelector, from, end uint64) (*seguepb.LogBatch, error) {
	readOwner := func(ctx context.Context) (*seguepb.LogBatch, error) {
		request := &seguepb.ReadTailRequest{Log: l.bucket.log, Selector: selector, FromSequence: from, EndSequence: end}
		batch, err := l.readTail(ctx, request)
		if err != nil {
			return nil, err
		}
		if batch.Loading {
			return nil, errOwnerLoading
		}
		if batch.FromSequence != from || batch.EndSequence <= from || batch.EndSequence > end {
			return nil, errNotInMemory
		}
		return batch, nil
	}
	// Replicas that restart together would overload the bucket, on which the owner's lease depends.
	if end-from > windowChunkCount && l.route.Load().address != "" && l.config.Clock() >= time.Duration(l.backlogRetryTime.Load()) {
		if batch, err := l.retryOwnerRead(ctx, readOwner); err == nil {
			return batch, nil
		}
	}
	// Only the bucket's error is conclusive. runHedged has received it if it returns an error.
	var bucketErr error
	windowEnd := min(end, from+windowChunkCount)
	readBucket := func(ctx context.Context) (batch *seguepb.LogBatch, err error) {
		requestCount := int64(min(windowEnd-from+1, readConcurrency))
		if bucketErr = l.windowRequests.Acquire(ctx, requestCount); bucketErr != nil {
			return nil, bucketErr
		}
		defer l.windowRequests.Release(requestCount)
		batch, bucketErr = l.bucket.readWindow(ctx, selector, from, windowEnd)
		return batch, bucketErr
	}
	delay := tailHedgeDelay
	if l.route.Load().unresponsive.Load() {
		delay = 0
	}
	batch, err := runHedged(ctx, delay, readOwner, readBucket)
	if err == nil {
		return batch, nil
	}
	if errors.Is(bucketErr, format.ErrCorrupt) {
		l.reportDamage(ctx, from, windowEnd)
	}
	return nil, bucketErr
}

func (l *logClient) readTail(ctx context.Context, request *seguepb.ReadTailRequest) (*seguepb.LogBatch, error) {
	route := l.route.Load()
	if server := l.localServer.Load(); server != nil && server.config.Address == route.address {
		ctx, cancel := context.WithTimeout(ctx, readTailTimeout)
		defer cancel()
		return server.ReadTail(ctx, request)
	}
	return callOwner(ctx, l, route, readTailTimeout, seguepb.LogClient.ReadTail, request)
}

// retryOwnerRead repeats read until it is conclusive, or the owner has not answered for backlogHedgeDelay.
func (l *logClient) retryOwnerRead(ctx context.Context, read func(context.Context) (*seguepb.LogBatch, error)) (*seguepb.LogBatch, error) {
	for deadline := time.Now().Add(backlogHedgeDelay); ; {
		readContext, cancel := context.WithDeadline(ctx, deadline)
		batch, err := read(readContext)
		cancel()
		switch {
		case errors.Is(err, errOwnerLoading):
			deadline = time.Now().Add(backlogHedgeDelay)
		case err == nil || errors.Is(err, errNotInMemory) || !syncutil.Sleep(ctx, maxRetryDelay):
			return batch, err
		case !time.Now().Before(deadline):
			l.backlogRetryTime.Store(int64(l.config.Clock() + backlogRetryInterval))
			return nil, err
		}
	}
}

// readWindow returns a nonempty prefix of [from, end), validated against the trim point.
func (b bucketLog) readWindow(ctx context.Context, selector *seguepb.LogSelector, from, end uint64) (*seguepb.LogBatch, error) {
	batch, readErr := b.readSections(ctx, selector, from, end)
	// A trimmed key can be absent, or hold the fence of an owner that was paused.
	trimPoint, err := b.readTrimPoint(ctx)
	switch {
	case err != nil:
		return nil, err
	case trimPoint > from:
		return nil, &TrimmedError{Log: b.log, Sequence: from, TrimPoint: trimPoint}
	case errors.Is(readErr, objstore.ErrNotFound):
		return nil, format.NewCorruptError(format.KindChunk, "a chunk in [%d, %d) is absent, with trim point %d: %v", from, end, trimPoint, readErr)
	}
	return batch, readErr
}

func (b bucketLog) readSections(ctx context.Context, selector *seguepb.LogSelector, from, end uint64) (*seguepb.LogBatch, error) {
	// The chunk at end, if it exists, confirms the last one.
	indexes, prefixes := make([]*chunk.Index, end-from+1), make([][]byte, end-from+1)
	err := runParallel(ctx, len(indexes), func(ctx context.Context, i int) (err error) {
		indexes[i], prefixes[i], err = b.readIndex(ctx, from+uint64(i))
		if from+uint64(i) == end {
			return ignoreDamage(err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for i := range end - from {
		if err := checkSuccessor(indexes[i], indexes[i+1]); err != nil {
			return nil, err
		}
	}

	batch := &seguepb.LogBatch{FromSequence: from, EndSequence: from}
	var sections []chunk.Section
	for byteCount := 0; batch.EndSequence < end && byteCount < windowBytes; batch.EndSequence++ {
		for _, section := range indexes[batch.EndSequence-from].Sections {
			if isSelected(selector, section.CollectionID, section.Range) {
				sections = append(sections, section)
				byteCount += section.Length
			}
		}
	}
	records := make([][]*seguepb.LogRecord, len(sections))
	err = runParallel(ctx, len(sections), func(ctx context.Context, i int) (err error) {
		section := sections[i]
		sequence := section.FirstPosition.Sequence()
		var data []byte
		if prefix := prefixes[sequence-from]; section.Offset+section.Length <= len(prefix) {
			// The copy keeps a retained record from pinning the prefix.
			data = append(data, prefix[section.Offset:][:section.Length]...)
		} else if data, err = b.readRange(ctx, sequence, section.Offset, section.Length); err != nil {
			return err
		}
		if records[i], err = chunk.DecodeSection(section, data); err != nil {
			return fmt.Errorf("decode chunk %d of log %d: %w", sequence, b.log, err)
		}
		return nil
	})
	for _, sectionRecords := range records {
		batch.Records = append(batch.Records, sectionRecords...)
	}
	return batch, err
}

func isSelected(selector *seguepb.LogSelector, collectionID uint64, hashRange *seguepb.HashRange) bool {
	return selector.GetCollectionId() == collectionID && schema.OverlapsRange(selector.GetRange(), hashRange)
}

func selectEntries(records []*seguepb.LogRecord, selector *seguepb.LogSelector) (entries []Entry) {
	for _, record := range records {
		if isSelected(selector, record.CollectionId, record.Range) {
			entries = append(entries, Entry{schema.Position(record.Position), int(record.RowCount), record.Version, record.Data})
		}
	}
	return entries
}
