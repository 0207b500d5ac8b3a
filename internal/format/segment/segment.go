// Package segment defines the interface of the segment codecs.
package segment

import (
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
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
	// EncodeInto is Encode with the memory of buffer. The files are valid until buffer's next use.
	EncodeInto(buffer *Buffer, schema *seguepb.Schema, rows column.Batch) ([]File, error)
	// Open reads the files in the order of Encode. The result aliases them. It reads only metadata.
	// The reader pads the rows with the fields that were added after them.
	Open(schema *seguepb.Schema, files [][]byte) (Reader, error)
	// OpenObjects is Open for files that are read by range.
	OpenObjects(schema *seguepb.Schema, objects []Object) (Reader, error)
}

// Reader reads an open segment. It is safe for concurrent use.
//
// Vector reads verify no checksum, because that would load every page of a mapped file. A caller
// that needs exact vectors first checks the files against their references, as the file cache
// does, or calls Verify.
type Reader interface {
	RowCount() int
	// ReadColumn returns a scalar column or the position column, after verifying its checksum.
	ReadColumn(fieldID uint32) (column.Column, error)
	// ReadColumnInto is ReadColumn without heap memory per row: the column aliases the file and scratch.
	ReadColumnInto(scratch Scratch, fieldID uint32) (column.Column, error)
	// ReadVectors returns a vector column without copying it.
	ReadVectors(fieldID uint32) (column.Vectors, error)
	// ReadVectorRange returns the vectors of rows [firstRow, endRow) as float32, and reads no other row.
	ReadVectorRange(fieldID uint32, firstRow, endRow int) ([]float32, error)
	// Verify checks every byte of the segment against the checksums that the segment holds.
	Verify() error
}

// Scratch stores what a column needs beside the bytes of its file. It returns the sizeBytes bytes that generate
// emits, and may call generate any number of times.
type Scratch func(fieldID uint32, sizeBytes int, generate func(emit func([]byte))) []byte

// NewBatch returns the empty columns of a segment: those of schema.NewBatch, then the position column.
func NewBatch(collectionSchema *seguepb.Schema) column.Batch {
	return append(schema.NewBatch(collectionSchema), column.Column{FieldID: schema.PositionFieldID, Width: 8})
}

// ValidateRows checks the arguments of Codec.Encode.
func ValidateRows(collectionSchema *seguepb.Schema, rows column.Batch) error {
	if err := columnar.ValidateRows(collectionSchema, NewBatch(collectionSchema), rows); err != nil {
		return fmt.Errorf("encode segment: %w", err)
	}
	return nil
}

// FindColumnIndex returns the index in NewBatch of fieldID, whose type must agree with isVector.
func FindColumnIndex(
	collectionSchema *seguepb.Schema,
	layout column.Batch,
	fieldID uint32,
	isVector bool,
) (int, error) {
	for index := range layout {
		if layout[index].FieldID == fieldID && columnar.IsVectorField(collectionSchema, fieldID) == isVector {
			return index, nil
		}
	}
	if isVector {
		return 0, fmt.Errorf("field %d is not a vector field of the schema", fieldID)
	}
	return 0, fmt.Errorf("field %d is not a scalar field of the schema", fieldID)
}

// CheckRowRange checks the arguments of Reader.ReadVectorRange.
func CheckRowRange(firstRow, endRow, rowCount int) error {
	if firstRow < 0 || firstRow > endRow || endRow > rowCount {
		return fmt.Errorf("row range [%d, %d) is outside [0, %d)", firstRow, endRow, rowCount)
	}
	return nil
}

// Buffer is reusable memory for encoded files. The zero value is ready to use.
type Buffer struct{ data []byte }

// Reserve returns an empty slice with at least the given capacity, and invalidates earlier results.
func (b *Buffer) Reserve(capacity int) []byte {
	if cap(b.data) < capacity {
		// The extra sixteenth lets the next segment of a run, which has about the same size, fit.
		b.data = make([]byte, 0, capacity+capacity/16)
	}
	return b.data
}
