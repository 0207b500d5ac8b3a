package writepath

import (
	"context"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/storage/wal"
)

// maxEncodedBytes leaves room for the log's overhead per record, so that no log finds its part too large.
const maxEncodedBytes = wal.MaxAppendBytes - 1<<20

// shardRows selects the rows of a mutation that one shard owns. It is never empty.
type shardRows struct {
	hashRange *seguepb.HashRange
	rows      []uint32
}

// rowEncoder encodes selections of one mutation's rows.
type rowEncoder struct {
	codec      record.Codec
	collection *seguepb.CollectionRecord
	mutation   record.Mutation
}

// encodedRows has one record for each element of selection. It is immutable.
type encodedRows struct {
	encoder   *rowEncoder
	selection []shardRows
	records   []wal.Record
	keyHashes []byte
	byteCount int
}

func (e *rowEncoder) encodeRows(selection []shardRows) (encodedRows, error) {
	encoded := encodedRows{encoder: e, selection: selection, records: make([]wal.Record, len(selection))}
	for index, shard := range selection {
		mutation := e.mutation
		if len(shard.rows) < mutation.Rows.Len() {
			mutation.Rows = mutation.Rows.Select(shard.rows)
		}
		data, err := e.codec.Encode(e.collection.GetSchema(), mutation)
		if err != nil {
			return encodedRows{}, fmt.Errorf("encode the log record: %w", err)
		}
		encoded.records[index] = wal.Record{
			CollectionID: e.collection.GetId(), Range: shard.hashRange, RowCount: len(shard.rows),
			Version: e.codec.Version(), Data: data,
		}
		encoded.keyHashes = wal.AppendKeyHashes(encoded.keyHashes, mutation.Rows.Keys())
		encoded.byteCount += len(data)
	}
	return encoded, nil
}

func (w *Writer) acquireCodec(ctx context.Context) (codec record.Codec, err error) {
	generation, err := w.config.AcquireGeneration(ctx)
	if err == nil {
		codec, err = w.config.Codecs.FindForGeneration(generation)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wal.ErrNotLogged, err)
	}
	return codec, nil
}

// encodeForCurrentGate replaces the records of a part that its log has refused for their version.
func (o *writeOperation) encodeForCurrentGate(ctx context.Context, part *logPart) (err error) {
	encoder := *part.rows.encoder
	if encoder.codec, err = o.acquireCodec(ctx); err == nil && encoder.codec == part.rows.encoder.codec {
		// The leader's directive usually arrives first.
		if err = o.config.CheckGate(ctx); err != nil {
			return fmt.Errorf("%w: %w", wal.ErrNotLogged, err)
		}
		encoder.codec, err = o.acquireCodec(ctx)
	}
	if err == nil {
		part.rows, err = encoder.encodeRows(part.rows.selection)
		part.request.Records = part.rows.records
	}
	return err
}
