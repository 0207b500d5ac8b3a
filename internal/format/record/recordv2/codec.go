// Package recordv2 is version 2 of the log record format, whose columns are used without copying.
//
//	offset  size  content
//	0       24    envelope
//	24      4     record.Operation
//	28      4     column count
//	32            one column block (package columnar) per column of record.NewBatch
package recordv2

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	version    = 2
	prefixSize = 8
)

// Codec implements record.Codec.
type Codec struct{}

var _ record.Codec = Codec{}

// Kind returns format.KindRecord.
func (Codec) Kind() format.Kind { return format.KindRecord }

// Version returns 2.
func (Codec) Version() format.Version { return version }

// Encode implements record.Codec.
func (Codec) Encode(schema *seguepb.Schema, mutation record.Mutation) ([]byte, error) {
	if err := mutation.Validate(schema); err != nil {
		return nil, fmt.Errorf("encode record: %w", err)
	}
	size := prefixSize
	for index := range mutation.Rows {
		size += columnar.GetBlockSize(&mutation.Rows[index])
	}
	object := binary.LittleEndian.AppendUint32(format.NewObject(size), uint32(mutation.Operation))
	object = binary.LittleEndian.AppendUint32(object, uint32(len(mutation.Rows)))
	for index := range mutation.Rows {
		object = columnar.AppendBlock(object, &mutation.Rows[index])
	}
	return format.Seal(format.KindRecord, version, object), nil
}

// Decode implements record.Codec. The columns alias data.
func (Codec) Decode(schema *seguepb.Schema, data []byte) (record.Mutation, error) {
	payload, err := format.Open(format.KindRecord, version, data)
	if err != nil {
		return record.Mutation{}, err
	}
	mutation, err := decodeMutation(schema, payload)
	if err != nil && !errors.Is(err, format.ErrCorrupt) {
		err = format.NewCorruptError(format.KindRecord, "%v", err)
	}
	if err != nil {
		return record.Mutation{}, err
	}
	return mutation, nil
}

func decodeMutation(collectionSchema *seguepb.Schema, payload []byte) (mutation record.Mutation, err error) {
	if len(payload) < prefixSize {
		return mutation, fmt.Errorf("payload has %d bytes, expected at least %d", len(payload), prefixSize)
	}
	operation, columnCount := binary.LittleEndian.Uint32(payload), int(binary.LittleEndian.Uint32(payload[4:]))
	if operation < uint32(record.Insert) || operation > uint32(record.Delete) {
		return mutation, fmt.Errorf("operation %d is outside [%d, %d]", operation, record.Insert, record.Delete)
	}
	mutation.Operation = record.Operation(operation)
	mutation.Rows = record.NewBatch(collectionSchema, mutation.Operation)
	if mutation.Operation != record.Delete {
		if err := columnar.CheckFieldCount(format.KindRecord, collectionSchema, columnCount); err != nil {
			return mutation, err
		}
		mutation.Rows = mutation.Rows[:columnCount]
	}
	if columnCount != len(mutation.Rows) {
		return mutation, fmt.Errorf("column count is %d, expected %d", columnCount, len(mutation.Rows))
	}
	payload = payload[prefixSize:]
	for index := range mutation.Rows {
		layout := mutation.Rows[index]
		if mutation.Rows[index], payload, err = columnar.ParseBlock(payload); err != nil {
			return mutation, err
		}
		if err := columnar.ValidateColumn(
			collectionSchema,
			&layout,
			&mutation.Rows[index],
			mutation.Rows.Len(),
		); err != nil {
			return mutation, err
		}
	}
	if len(payload) > 0 {
		return mutation, fmt.Errorf("payload has %d trailing bytes", len(payload))
	}
	if mutation.Operation != record.Delete {
		mutation.Rows = schema.AppendPadding(collectionSchema, mutation.Rows, mutation.Rows.Len())
	}
	return mutation, nil
}
