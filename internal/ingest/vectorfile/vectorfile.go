// Package vectorfile reads and writes the files that hold only a matrix of vectors: NumPy and fvecs.
package vectorfile

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/model/column"
)

const maxDimension = 32768

// Format is a file format, named by its extension.
type Format string

// The formats.
const (
	NumPy Format = "npy"
	Fvecs Format = "fvecs"
)

// Reader gives random access to the rows of a file. It is safe for concurrent use.
type Reader struct {
	Dimension int
	RowCount  int64

	file       io.ReaderAt
	dataOffset int64
	element    elementType
	// hasRowHeaders is set if each row starts with its dimension.
	hasRowHeaders bool
	isColumnMajor bool
}

// NewReader validates the header of a file of size bytes.
func NewReader(format Format, file io.ReaderAt, size int64) (*Reader, error) {
	switch format {
	case NumPy:
		return newNumPyReader(file, size)
	case Fvecs:
		return newFvecsReader(file, size)
	}
	return nil, fmt.Errorf("the format is %q, expected %s or %s", format, NumPy, Fvecs)
}

func newFvecsReader(file io.ReaderAt, size int64) (*Reader, error) {
	reader := &Reader{file: file, element: elementType{kind: 'f', size: 4}, hasRowHeaders: true}
	if size == 0 {
		return reader, nil
	}
	var header [4]byte
	if _, err := file.ReadAt(header[:], 0); err != nil {
		return nil, fmt.Errorf("row 1: read the dimension: %w", err)
	}
	reader.Dimension = int(int32(binary.LittleEndian.Uint32(header[:])))
	if reader.Dimension < 1 || reader.Dimension > maxDimension {
		return nil, fmt.Errorf(
			"row 1: the dimension is %d, outside [1, %d]; this is not an fvecs file",
			reader.Dimension,
			maxDimension,
		)
	}
	rowSize := int64(4 + 4*reader.Dimension)
	if reader.RowCount = size / rowSize; size%rowSize != 0 {
		return nil, fmt.Errorf(
			"row %d has %d bytes, expected %d: the file is truncated, or not every row has dimension %d",
			reader.RowCount+1,
			size%rowSize,
			rowSize,
			reader.Dimension,
		)
	}
	return reader, nil
}

// IsUint8 reports whether each component is an unsigned byte.
func (r *Reader) IsUint8() bool { return r.element.kind == 'u' && r.element.size == 1 }

// ReadRows returns the rows [first, first+count), concatenated and rounded to float32. Errors count rows from 1.
func (r *Reader) ReadRows(first int64, count int) ([]float32, error) {
	if r.isColumnMajor {
		values := make([]float32, count*r.Dimension)
		for component := range r.Dimension {
			components, err := r.readElements(int64(component)*r.RowCount+first, count)
			if err != nil {
				return nil, err
			}
			for row, value := range components {
				values[row*r.Dimension+component] = value
			}
		}
		return values, nil
	}
	if !r.hasRowHeaders {
		return r.readElements(first*int64(r.Dimension), count*r.Dimension)
	}
	stride := r.Dimension + 1
	values, err := r.readElements(first*int64(stride), count*stride)
	if err != nil {
		return nil, err
	}
	for row := range count {
		if dimension := int32(math.Float32bits(values[row*stride])); int(dimension) != r.Dimension {
			return nil, fmt.Errorf(
				"row %d: the dimension is %d, expected %d",
				first+int64(row)+1,
				dimension,
				r.Dimension,
			)
		}
		copy(values[row*r.Dimension:], values[row*stride+1:(row+1)*stride])
	}
	return values[:count*r.Dimension], nil
}

func (r *Reader) readElements(first int64, count int) ([]float32, error) {
	data := make([]byte, count*r.element.size)
	offset := r.dataOffset + first*int64(r.element.size)
	if length, err := r.file.ReadAt(data, offset); length < len(data) {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", len(data), offset, err)
	}
	return r.element.decodeValues(data), nil
}

// AppendFvecs appends the fvecs encoding of the rows in values.
func AppendFvecs(output []byte, values []float32, dimension int) []byte {
	output = slices.Grow(output, 4*(len(values)+len(values)/dimension))
	for row := range slices.Chunk(values, dimension) {
		output = append(binary.LittleEndian.AppendUint32(output, uint32(dimension)), column.Cast[byte](row)...)
	}
	return output
}
