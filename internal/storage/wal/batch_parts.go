package wal

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// The selected records of one chunk can exceed tailBatchBytes. The owner then states only their sizes, and the reader
// reserves one copy of them, which it fills in parts.

const (
	// batchPartBytes keeps a response within the largest pooled buffer of gRPC.
	batchPartBytes = 1<<20 - 1<<10
)

// limitBatch returns a batch with at most tailBatchBytes of data. Only the last chunk of batch may exceed them.
func (t *term) limitBatch(batch *seguepb.LogBatch) *seguepb.LogBatch {
	if getRecordsSize(batch.Records) <= tailBatchBytes {
		return batch
	}
	from, end := batch.FromSequence, batch.EndSequence
	lastChunkStart := slices.IndexFunc(batch.Records, func(record *seguepb.LogRecord) bool {
		return schema.Position(record.Position).Sequence() == end-1
	})
	if lastChunkStart > 0 {
		return &seguepb.LogBatch{FromSequence: from, EndSequence: end - 1, Records: batch.Records[:lastChunkStart]}
	}
	limited := &seguepb.LogBatch{FromSequence: from, EndSequence: end, FenceSequence: t.fenceSequence}
	for _, record := range batch.Records {
		limited.DataSizes = append(limited.DataSizes, uint32(len(record.Data)))
		limited.Records = append(limited.Records, &seguepb.LogRecord{
			CollectionId: record.CollectionId, Range: record.Range, RowCount: record.RowCount,
			Version: record.Version, Position: record.Position,
		})
	}
	return limited
}

func (t *term) extractPart(batch *seguepb.LogBatch, offset uint64) *seguepb.LogBatch {
	return &seguepb.LogBatch{
		FromSequence: batch.FromSequence, EndSequence: batch.EndSequence, FenceSequence: t.fenceSequence,
		DataPart: bytes.Join(slicePart(batch.Records, offset), nil),
	}
}

// slicePart returns the slices of the records' data that hold up to batchPartBytes of its concatenation from offset on.
func slicePart(records []*seguepb.LogRecord, offset uint64) (fragments [][]byte) {
	end := offset + batchPartBytes
	for _, record := range records {
		size := uint64(len(record.Data))
		if offset < min(end, size) {
			fragments = append(fragments, record.Data[offset:min(end, size)])
		}
		offset, end = offset-min(offset, size), end-min(end, size)
	}
	return fragments
}

// readBatchParts sets the data of the records of batch. Unless it fails, they are reserved until batchCtx ends.
func (l *logClient) readBatchParts(
	ctx, batchCtx context.Context, selector *seguepb.LogSelector, batch *seguepb.LogBatch,
) error {
	var byteCount uint64
	for _, size := range batch.DataSizes {
		byteCount += uint64(size)
	}
	release, err := l.reserveTailBatch(ctx, batchCtx, int64(byteCount)+tailReadBytes)
	if err != nil {
		return err
	}
	for index, record := range batch.Records {
		record.Data = make([]byte, batch.DataSizes[index])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tailBatchBytes / batchPartBytes)
	for offset := uint64(0); offset < byteCount; offset += batchPartBytes {
		group.Go(
			func() error { return l.readPart(ctx, selector, batch, offset, min(byteCount-offset, batchPartBytes)) },
		)
	}
	if err = group.Wait(); err != nil {
		release()
	}
	return err
}

func (l *logClient) readPart(
	ctx context.Context, selector *seguepb.LogSelector, batch *seguepb.LogBatch, offset, byteCount uint64,
) error {
	part, err := l.readTail(partOffsetHeader.addValue(ctx, offset), &seguepb.ReadTailRequest{
		Log: l.bucket.log, Selector: selector, FromSequence: batch.FromSequence, EndSequence: batch.EndSequence,
	})
	if err != nil {
		return err
	}
	data := part.DataPart
	if part.FromSequence != batch.FromSequence || part.EndSequence != batch.EndSequence ||
		part.FenceSequence != batch.FenceSequence || uint64(len(data)) != byteCount {
		return errNotInMemory
	}
	for _, fragment := range slicePart(batch.Records, offset) {
		data = data[copy(fragment, data):]
	}
	return nil
}
