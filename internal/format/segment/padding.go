package segment

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// FindStoredSchema returns the prefix of collectionSchema under which a segment of columnCount columns was written.
func FindStoredSchema(collectionSchema *seguepb.Schema, columnCount int) (*seguepb.Schema, error) {
	// The last column has the positions.
	fieldCount := columnCount - 1
	if err := columnar.CheckFieldCount(format.KindSegment, collectionSchema, fieldCount); err != nil {
		return nil, err
	}
	return &seguepb.Schema{Fields: collectionSchema.GetFields()[:fieldCount]}, nil
}

// AddPadding returns a reader of each field of collectionSchema. stored has the fields of storedSchema.
func AddPadding(stored Reader, storedSchema, collectionSchema *seguepb.Schema) Reader {
	if missing := collectionSchema.GetFields()[len(storedSchema.GetFields()):]; len(missing) > 0 {
		return paddedReader{stored, &seguepb.Schema{Fields: missing}}
	}
	return stored
}

type paddedReader struct {
	Reader
	missing *seguepb.Schema
}

func (r paddedReader) ReadColumn(fieldID uint32) (column.Column, error) {
	if field := schema.FindField(r.missing, fieldID); field != nil {
		return schema.NewPadding(field, r.RowCount()), nil
	}
	return r.Reader.ReadColumn(fieldID)
}

func (r paddedReader) ReadColumnInto(scratch Scratch, fieldID uint32) (column.Column, error) {
	if field := schema.FindField(r.missing, fieldID); field != nil {
		return schema.NewPadding(field, r.RowCount()), nil
	}
	return r.Reader.ReadColumnInto(scratch, fieldID)
}
