package milvusapi

import (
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
