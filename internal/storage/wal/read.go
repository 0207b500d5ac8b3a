package wal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// One batch from the bucket spans at most windowChunkCount chunks, and exceeds windowBytes by
	// less than one chunk.
	windowChunkCount = 128
	windowBytes      = 32 << 20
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
		batchCtx, releaseBatch := context.WithCancel(ctx)
		batch, err := log.readBatch(batchCtx, selection, from, end)
		if err == nil {
			err = deliver(Batch{selectEntries(batch.Records, selection), batch.EndSequence, batch.TermFenceSequence})
		}
		if releaseBatch(); err != nil {
			return err
		}
		from = batch.EndSequence
	}
	return nil
}

// readBatch returns a nonempty prefix of [from, end). Its records count against the memory limits until ctx ends.
func (l *logClient) readBatch(
	ctx context.Context,
	selector *seguepb.LogSelector,
	from, end uint64,
) (*seguepb.LogBatch, error) {
	batchCtx := ctx
	readOwner := func(ctx context.Context) (_ *seguepb.LogBatch, err error) {
		release, err := l.reserveTailBatch(ctx, batchCtx, tailReadBytes)
		if err != nil {
			return nil, err
		}
		defer func() {
			if err != nil {
				release()
			}
		}()
		request := &seguepb.ReadTailRequest{Log: l.bucket.log, Selector: selector, FromSequence: from, EndSequence: end}
		batch, err := l.readTail(acceptsPartsHeader.addIf(ctx, true), request)
		if err != nil {
			return nil, err
		}
		if batch.Loading {
			return nil, errOwnerLoading
		}
		if batch.FromSequence != from || batch.EndSequence <= from || batch.EndSequence > end {
			return nil, errNotInMemory
		}
		if len(batch.DataSizes) > 0 {
			release()
			err = l.readBatchParts(ctx, batchCtx, selector, batch)
		}
		return batch, err
	}
	// Replicas that restart together would overload the bucket, on which the owner's lease depends.
	if end-from > windowChunkCount && l.route.Load().address != "" &&
		l.config.Clock() >= time.Duration(l.backlogRetryTime.Load()) {
		if batch, err := l.retryOwnerRead(ctx, readOwner); err == nil {
			return batch, nil
		}
	}
	// Only the bucket's error is conclusive. runHedged has received it if it returns an error.
	var bucketErr error
	windowEnd := min(end, from+windowChunkCount)
	readBucket := func(ctx context.Context) (batch *seguepb.LogBatch, err error) {
		batch, bucketErr = l.readWindow(ctx, selector, from, windowEnd, func(byteCount int64) error {
			_, err := l.windowLimiter.sectionMemory.reserveBytes(ctx, batchCtx, byteCount)
			return err
		})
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
func (l *logClient) retryOwnerRead(
	ctx context.Context,
	read func(context.Context) (*seguepb.LogBatch, error),
) (*seguepb.LogBatch, error) {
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

// readWindow returns a nonempty prefix of [from, end), validated against the trim point. It calls reserve before it
// downloads sections.
func (l *logClient) readWindow(
	ctx context.Context, selector *seguepb.LogSelector, from, end uint64, reserve func(byteCount int64) error,
) (*seguepb.LogBatch, error) {
	batch, readErr := l.readSections(ctx, selector, from, end, reserve)
	// A trimmed key can be absent, or hold the fence of an owner that was paused.
	var trimPoint uint64
	keys := []string{catalog.FormatTrimKey(l.bucket.log)}
	err := l.windowLimiter.runRequests(ctx, keys, func(ctx context.Context, _ int) (err error) {
		trimPoint, err = l.bucket.readTrimPoint(ctx)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case trimPoint > from:
		return nil, &TrimmedError{Log: l.bucket.log, Sequence: from, TrimPoint: trimPoint}
	case errors.Is(readErr, objstore.ErrNotFound):
		return nil, format.NewCorruptError(
			format.KindChunk,
			"a chunk in [%d, %d) is absent, with trim point %d: %v",
			from,
			end,
			trimPoint,
			readErr,
		)
	}
	return batch, readErr
}

// selectedSection has data if the section was in the prefix that was read with the index.
type selectedSection struct {
	chunk.Section
	data []byte
}

// readSelectedSections returns the type and the selected sections of each chunk in [from, end). It keeps nothing else,
// since thousands of shards may wait for a stalled one with their other chunks in memory.
func (l *logClient) readSelectedSections(
	ctx context.Context, selector *seguepb.LogSelector, from, end uint64,
) ([]*chunk.Index, [][]selectedSection, error) {
	// The chunk at end, if it exists, confirms the last one.
	keys := make([]string, end-from+1)
	for i := range keys {
		keys[i] = catalog.FormatChunkKey(l.bucket.log, from+uint64(i))
	}
	indexes, sections := make([]*chunk.Index, len(keys)), make([][]selectedSection, len(keys))
	err := l.windowLimiter.runRequests(ctx, keys, func(ctx context.Context, i int) error {
		index, prefix, err := l.bucket.readIndex(ctx, from+uint64(i))
		if err != nil {
			if from+uint64(i) == end {
				return ignoreDamage(err)
			}
			return err
		}
		indexes[i] = &chunk.Index{Identity: index.Identity, Type: index.Type}
		for _, section := range index.Sections {
			if !isSelected(selector, section.CollectionID, section.Range) {
				continue
			}
			selected := selectedSection{Section: section}
			if section.Offset+section.Length <= len(prefix) {
				selected.data = bytes.Clone(prefix[section.Offset:][:section.Length])
			}
			sections[i] = append(sections[i], selected)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for i := range end - from {
		if err := checkSuccessor(indexes[i], indexes[i+1]); err != nil {
			return nil, nil, err
		}
	}
	return indexes[:end-from], sections[:end-from], nil
}

func (l *logClient) readSections(
	ctx context.Context, selector *seguepb.LogSelector, from, end uint64, reserve func(byteCount int64) error,
) (*seguepb.LogBatch, error) {
	indexes, sectionsByChunk, err := l.readSelectedSections(ctx, selector, from, end)
	if err != nil {
		return nil, err
	}
	batch := &seguepb.LogBatch{FromSequence: from, EndSequence: from}
	var sections []selectedSection
	maxBytes := min(windowBytes, int(l.windowLimiter.sectionMemory.getLimitBytes()))
	for byteCount := 0; batch.EndSequence < end && byteCount < maxBytes; batch.EndSequence++ {
		if indexes[batch.EndSequence-from].Type == chunk.Fence {
			batch.TermFenceSequence = batch.EndSequence
		}
		for _, section := range sectionsByChunk[batch.EndSequence-from] {
			sections = append(sections, section)
			byteCount += section.Length
		}
	}
	if err := l.downloadSections(ctx, sections, reserve); err != nil {
		return nil, err
	}
	for _, section := range sections {
		records, err := chunk.DecodeSection(section.Section, section.data)
		if err != nil {
			return nil, fmt.Errorf("decode chunk %d of log %d: %w", section.FirstPosition.Sequence(), l.bucket.log, err)
		}
		batch.Records = append(batch.Records, records...)
	}
	return batch, nil
}

// downloadSections sets the data of the sections that have none.
func (l *logClient) downloadSections(ctx context.Context, sections []selectedSection, reserve func(int64) error) error {
	var missing []*selectedSection
	var keys []string
	var byteCount int64
	for i := range sections {
		if section := &sections[i]; section.data == nil {
			missing = append(missing, section)
			keys = append(keys, catalog.FormatChunkKey(l.bucket.log, section.FirstPosition.Sequence()))
			byteCount += int64(section.Length)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	if err := reserve(byteCount); err != nil {
		return err
	}
	return l.windowLimiter.runRequests(ctx, keys, func(ctx context.Context, i int) (err error) {
		section := missing[i]
		section.data, err = l.bucket.readRange(ctx, section.FirstPosition.Sequence(), section.Offset, section.Length)
		return err
	})
}

func isSelected(selector *seguepb.LogSelector, collectionID uint64, hashRange *seguepb.HashRange) bool {
	return selector.GetCollectionId() == collectionID && schema.OverlapsRange(selector.GetRange(), hashRange)
}

func selectEntries(records []*seguepb.LogRecord, selector *seguepb.LogSelector) (entries []Entry) {
	for _, record := range records {
		if isSelected(selector, record.CollectionId, record.Range) {
			entries = append(
				entries,
				Entry{schema.Position(record.Position), int(record.RowCount), record.Version, record.Data},
			)
		}
	}
	return entries
}
