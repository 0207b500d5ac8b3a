// Package recordv1 is version 1 of the log record format: an envelope, then this protobuf message.
//
//	message Record {
//	  repeated bytes deleted_keys = 1;
//	  repeated Row inserted_rows = 2;
//	}
//	message Row {
//	  // One optional bytes field per column, in the order of schema.NewBatch. Its number is the
//	  // field ID, and its value is the column encoding. An absent field is null.
//	}
//
// The format has no upsert: it stores a delete and an insert of each key. Decode is the adapter that
// pairs them again, so delete i and insert i become row i of one record.Upsert, at one position.
//
// Row's field numbers depend on the schema, so the codec uses protowire instead of generated code.
package recordv1

import (
	"bytes"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	version            = 1
	deletedKeysNumber  = 1
	insertedRowsNumber = 2
)

// Codec implements record.Codec.
type Codec struct{}

var _ record.Codec = Codec{}

// Kind returns format.KindRecord.
func (Codec) Kind() format.Kind { return format.KindRecord }

// Version returns 1.
func (Codec) Version() format.Version { return version }

// Encode implements record.Codec.
func (Codec) Encode(schema *seguepb.Schema, mutation record.Mutation) ([]byte, error) {
	if err := mutation.Validate(schema); err != nil {
		return nil, fmt.Errorf("encode record: %w", err)
	}
	const fieldOverheadEstimate = 5
	rows := mutation.Rows
	capacity := len(rows.Keys().Data) + rows.Len()*(len(rows)+2)*fieldOverheadEstimate
	for index := range rows {
		capacity += len(rows[index].Data)
	}
	object := format.NewObject(capacity)
	if mutation.Operation != record.Insert {
		for row := range rows.Len() {
			object = appendField(object, deletedKeysNumber, rows.Keys().Bytes(row))
		}
	}
	if mutation.Operation != record.Delete {
		for row := range rows.Len() {
			object = appendRow(object, rows, row)
		}
	}
	return format.Seal(format.KindRecord, version, object), nil
}

func appendField(buffer []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

func appendRow(buffer []byte, rows column.Batch, row int) []byte {
	size := 0
	for index := range rows {
		if values := &rows[index]; !values.IsNull(row) {
			size += protowire.SizeTag(protowire.Number(values.FieldID)) + protowire.SizeBytes(len(values.Bytes(row)))
		}
	}
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, insertedRowsNumber, protowire.BytesType), uint64(size))
	for index := range rows {
		if values := &rows[index]; !values.IsNull(row) {
			buffer = appendField(buffer, protowire.Number(values.FieldID), values.Bytes(row))
		}
	}
	return buffer
}

// Decode implements record.Codec. A record without rows decodes as an Insert.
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

// consumeField returns the value of the field at the start of *data if it has the given number.
func consumeField(data *[]byte, number protowire.Number) (value []byte, found bool) {
	tag, tagLength := protowire.ConsumeVarint(*data)
	if tagLength < 0 || tag != protowire.EncodeTag(number, protowire.BytesType) {
		return nil, false
	}
	value, valueLength := protowire.ConsumeBytes((*data)[tagLength:])
	if valueLength < 0 {
		return nil, false
	}
	*data = (*data)[tagLength+valueLength:]
	return value, true
}

// skipFields consumes the consecutive fields that have the given number, and returns their count.
func skipFields(data *[]byte, number protowire.Number) (count int) {
	for {
		if _, found := consumeField(data, number); !found {
			return count
		}
		count++
	}
}

func decodeMutation(schema *seguepb.Schema, payload []byte) (record.Mutation, error) {
	deletes, remainder := payload, payload
	deleteCount := skipFields(&remainder, deletedKeysNumber)
	inserts := remainder
	insertCount := skipFields(&remainder, insertedRowsNumber)
	if len(remainder) > 0 {
		return record.Mutation{}, fmt.Errorf("unexpected field at payload offset %d", len(payload)-len(remainder))
	}
	operation := record.Upsert
	switch {
	case deleteCount == 0:
		operation = record.Insert
	case insertCount == 0:
		operation = record.Delete
	case deleteCount != insertCount:
		return record.Mutation{}, fmt.Errorf("an upsert has %d deletes and %d inserts", deleteCount, insertCount)
	}
	rows, rowCount := record.NewBatch(schema, operation), max(deleteCount, insertCount)
	allowsNulls, addedDefaults := make([]bool, len(rows)), listAddedDefaults(schema)
	for index := range rows {
		allowsNulls[index] = columnar.AllowsNulls(schema, rows[index].FieldID)
		rows[index].Data = make([]byte, 0, min(rowCount*rows[index].Width, len(payload)))
	}
	for row := range rowCount {
		deletedKey, _ := consumeField(&deletes, deletedKeysNumber)
		insertedRow, _ := consumeField(&inserts, insertedRowsNumber)
		var err error
		if operation == record.Delete {
			err = appendValue(rows.Keys(), deletedKey)
		} else {
			err = decodeRow(rows, allowsNulls, addedDefaults, insertedRow)
		}
		if err == nil && operation == record.Upsert && !bytes.Equal(deletedKey, rows.Keys().Bytes(row)) {
			err = errors.New("the deleted key differs from the inserted key")
		}
		if err != nil {
			return record.Mutation{}, fmt.Errorf("row %d: %w", row, err)
		}
	}
	return record.Mutation{Operation: operation, Rows: rows}, nil
}

// listAddedDefaults returns, by column, the default of each added field. Such a field is never null.
func listAddedDefaults(collectionSchema *seguepb.Schema) [][]byte {
	defaults := make([][]byte, len(collectionSchema.GetFields()))
	for index, field := range collectionSchema.GetFields() {
		if schema.IsAdded(field) {
			defaults[index] = field.DefaultValue
		}
	}
	return defaults
}

func decodeRow(rows column.Batch, allowsNulls []bool, addedDefaults [][]byte, data []byte) error {
	for index := range rows {
		values := &rows[index]
		value, found := consumeField(&data, protowire.Number(values.FieldID))
		switch {
		case found:
			if err := appendValue(values, value); err != nil {
				return err
			}
		case addedDefaults[index] != nil:
			values.Append(addedDefaults[index])
		case allowsNulls[index]:
			values.AppendNull()
		default:
			return fmt.Errorf("field %d is absent", values.FieldID)
		}
	}
	if len(data) > 0 {
		return fmt.Errorf("%w: %d bytes belong to no field of the schema", format.ErrUnknownColumns, len(data))
	}
	return nil
}

func appendValue(values *column.Column, value []byte) error {
	if values.Width > 0 && len(value) != values.Width {
		return fmt.Errorf("field %d has %d bytes, expected %d", values.FieldID, len(value), values.Width)
	}
	values.Append(value)
	return nil
}
