package column

import (
	"math"
	"slices"

	"github.com/x448/float16"

	"github.com/segue-db/segue/internal/base/simd"
)

// Encoding is the stored form of the components of a dense vector.
type Encoding uint8

// The encodings. Each value of each is also a float32, in which all computations are.
const (
	Float32 Encoding = iota
	Float16
	BFloat16
)

// GetComponentBytes returns the size of one component.
func (e Encoding) GetComponentBytes() int {
	if e == Float32 {
		return 4
	}
	return 2
}

// Decode returns the components in data. The result aliases data under Float32, and otherwise *buffer, which it grows.
func (e Encoding) Decode(data []byte, buffer *[]float32) []float32 {
	if e == Float32 {
		return Cast[float32](data)
	}
	*buffer = e.AppendDecoded((*buffer)[:0], data)
	return *buffer
}

// AppendDecoded appends the components in data to values.
func (e Encoding) AppendDecoded(values []float32, data []byte) []float32 {
	if e == Float32 {
		return append(values, Cast[float32](data)...)
	}
	start, components := len(values), Cast[uint16](data)
	values = slices.Grow(values, len(components))[:start+len(components)]
	if e == Float16 {
		simd.WidenFloat16(values[start:], components)
	} else {
		simd.WidenBFloat16(values[start:], components)
	}
	return values
}

// Encode returns the stored form of values, which it aliases under Float32. It rounds to the nearest value, and ties to
// even, so a value beyond the range becomes infinite.
func (e Encoding) Encode(values []float32) []byte {
	if e == Float32 {
		return Cast[byte](values)
	}
	components := make([]uint16, len(values))
	for index, value := range values {
		switch bits := math.Float32bits(value); {
		case e == Float16:
			components[index] = float16.Fromfloat32(value).Bits()
		case math.IsNaN(float64(value)):
			components[index] = 0x7fc0
		default:
			components[index] = uint16((bits + 0x7fff + bits>>16&1) >> 16)
		}
	}
	return Cast[byte](components)
}

// Vectors gives random access to a vector column whose rows are stored in pages.
type Vectors struct {
	Dimension int
	// Every page but the last holds 1 << PageShift rows.
	PageShift uint8
	Encoding  Encoding
	// RowBytes is Dimension * Encoding.GetComponentBytes().
	RowBytes uint32
	Pages    [][]byte
}

// NewPagedVectors returns a column without pages, for rows of rowBytes bytes.
func NewPagedVectors(encoding Encoding, rowBytes int, pageShift uint8) Vectors {
	return Vectors{
		Dimension: rowBytes / encoding.GetComponentBytes(), PageShift: pageShift, Encoding: encoding,
		RowBytes: uint32(rowBytes),
	}
}

// WrapVectors returns the single-page form of a column of vectors.
func WrapVectors(encoding Encoding, values *Column) Vectors {
	vectors := NewPagedVectors(encoding, values.Width, 31)
	vectors.Pages = [][]byte{values.Data}
	return vectors
}

// NewVectors returns the single-page form of contiguous float32 rows.
func NewVectors(values []float32, dimension int) Vectors {
	return WrapVectors(Float32, &Column{Width: 4 * dimension, Data: Cast[byte](values)})
}

// Bytes returns the stored form of one vector without copying it.
func (v *Vectors) Bytes(row int) []byte {
	start := (row & (1<<v.PageShift - 1)) * int(v.RowBytes)
	return v.Pages[row>>v.PageShift][start : start+int(v.RowBytes)]
}

// DecodeRow returns the components of one vector, as Encoding.Decode does.
func (v *Vectors) DecodeRow(row int, buffer *[]float32) []float32 {
	return v.Encoding.Decode(v.Bytes(row), buffer)
}

// Row is DecodeRow with a new buffer.
func (v *Vectors) Row(row int) []float32 { return v.DecodeRow(row, new([]float32)) }
