package writepath

import (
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
	selection []shardRows
	records   []wal.Record
	keyHashes []byte
	byteCount int
}

func (e *rowEncoder) encodeRows(selection []shardRows) (encodedRows, error) {
	encoded := encodedRows{selection: selection, records: make([]wal.Record, len(selection))}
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
