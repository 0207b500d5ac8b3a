// Package segment defines the interface of the segment codecs.
package segment

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/format"
)

// File is one object of an encoded segment.
type File struct {
	// Suffix is unique among the segment's files.
	Suffix string
	Data   []byte
}

// Codec encodes and decodes one version of the segment format.
type Codec interface {
	format.Versioned
	// Encode writes rows: the columns of schema.NewBatch, then the position column.
	Encode(schema *seguepb.Schema, rows column.Batch) ([]File, error)
	// Open reads the files in the order of Encode. The result aliases them.
	Open(schema *seguepb.Schema, files [][]byte) (Reader, error)
}

// Reader reads an open segment. It is safe for concurrent use.
type Reader interface {
	RowCount() int
	// ReadColumn returns a scalar column or the position column.
	ReadColumn(fieldID uint32) (column.Column, error)
	// ReadVectors returns a vector column without copying it.
	ReadVectors(fieldID uint32) (column.Vectors, error)
}
