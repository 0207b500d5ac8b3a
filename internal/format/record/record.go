// Package record defines the in-memory form of a log record and the interface of its codecs.
package record

import (
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// Operation is what a Mutation does to each of its keys.
type Operation uint8

// The operations. Insert and Upsert have the same effect: each replaces any older row of its key.
const (
	Insert Operation = 1
	Upsert Operation = 2
	Delete Operation = 3
)

// Mutation is one log record of any version. Row i is at the record's position plus i.
type Mutation struct {
	Operation Operation
	// Rows has the columns of schema.NewBatch, or only the primary key for a Delete.
	Rows column.Batch
}

// NewBatch returns the empty columns of a mutation with the given operation.
func NewBatch(collectionSchema *seguepb.Schema, operation Operation) column.Batch {
	if operation == Delete {
		return column.Batch{schema.NewColumn(schema.FindPrimaryKey(collectionSchema))}
	}
	return schema.NewBatch(collectionSchema)
}

// Validate checks that the operation is known and that the rows have the columns of NewBatch.
func (m Mutation) Validate(collectionSchema *seguepb.Schema) error {
	if m.Operation < Insert || m.Operation > Delete {
		return fmt.Errorf("operation %d is outside [%d, %d]", m.Operation, Insert, Delete)
	}
	return columnar.ValidateRows(collectionSchema, NewBatch(collectionSchema, m.Operation), m.Rows)
}

// Codec encodes and decodes one version of the log record format. A record starts with an envelope.
type Codec interface {
	format.Versioned
	Encode(schema *seguepb.Schema, mutation Mutation) ([]byte, error)
	// Decode may return columns that alias data. It pads the rows with the fields that were added after them.
	Decode(schema *seguepb.Schema, data []byte) (Mutation, error)
}

// Decode decodes a record with the codec that its envelope names.
func Decode(codecs format.Codecs[Codec], schema *seguepb.Schema, data []byte) (Mutation, error) {
	header, err := format.ParseHeader(data)
	if err != nil {
		return Mutation{}, err
	}
	codec, err := codecs.Find(header.Version)
	if err != nil {
		return Mutation{}, err
	}
	return codec.Decode(schema, data)
}
