package milvusapi

import (
	"errors"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// This file gives a client of the public port the server's own conversions and validation.

// DecodeSchema validates a Milvus schema and returns its internal form.
func DecodeSchema(source *schemapb.CollectionSchema) (*seguepb.Schema, error) {
	return decodeSchema(source)
}

// DecodeRows validates Milvus columns and returns them in the order of schema.NewBatch.
func DecodeRows(collectionSchema *seguepb.Schema, fieldsData []*schemapb.FieldData, rowCount int) (column.Batch, error) {
	return decodeRows(collectionSchema, fieldsData, rowCount)
}

// EncodeRows returns the Milvus form of rows, which it may alias.
func EncodeRows(collectionSchema *seguepb.Schema, rows column.Batch) (fieldsData []*schemapb.FieldData, err error) {
	fieldsData = make([]*schemapb.FieldData, len(rows))
	for index := range rows {
		if fieldsData[index], err = encodeColumn(schema.FindField(collectionSchema, rows[index].FieldID), &rows[index]); err != nil {
			return nil, err
		}
	}
	return fieldsData, nil
}

// CheckRow returns the reason for which a write of one row is refused, without a row number.
func CheckRow(collectionSchema *seguepb.Schema, rows column.Batch, row int) error {
	fieldsData, err := EncodeRows(collectionSchema, rows.Select([]uint32{uint32(row)}))
	if err == nil {
		_, err = decodeRows(collectionSchema, fieldsData, 1)
	}
	if err == nil {
		return nil
	}
	return errors.New(strings.NewReplacer(ErrInvalid.Error()+": ", "", "row 0: ", "", "row 0 ", "the row ").Replace(err.Error()))
}
