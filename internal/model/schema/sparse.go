package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
)

// SparseElementBytes is the size of an index and its value in the column encoding of a sparse vector.
const SparseElementBytes = 8

// AppendSparseElement appends one element to the encoding of a sparse vector.
func AppendSparseElement(vector []byte, index uint32, value float32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(vector, index), math.Float32bits(value))
}

// ListSparseElements returns the indexes and values of an encoded sparse vector.
func ListSparseElements(vector []byte) iter.Seq2[uint32, float32] {
	return func(yield func(uint32, float32) bool) {
		for _, element := range column.Cast[uint64](vector) {
			if !yield(uint32(element), math.Float32frombits(uint32(element>>32))) {
				return
			}
		}
	}
}

// SortSparseElements orders the elements of an encoded sparse vector by index.
func SortSparseElements(vector []byte) {
	slices.SortFunc(column.Cast[uint64](vector), func(left, right uint64) int {
		return cmp.Compare(uint32(left), uint32(right))
	})
}

// CheckSparseVector checks a written sparse vector or a query vector. The bounds of a search need its values to be
// non-negative.
func CheckSparseVector(vector []byte) error {
	if len(vector)%SparseElementBytes != 0 {
		return fmt.Errorf("the sparse vector has %d bytes, expected a multiple of %d", len(vector), SparseElementBytes)
	}
	previousIndex, squaredNorm := int64(-1), 0.0
	for index, value := range ListSparseElements(vector) {
		switch {
		case int64(index) <= previousIndex:
			return fmt.Errorf("index %d follows index %d, expected distinct ascending indexes", index, previousIndex)
		case index == math.MaxUint32:
			return fmt.Errorf("index %d is outside [0, %d]", index, math.MaxUint32-1)
		case !(value >= 0 && value <= math.MaxFloat32):
			return fmt.Errorf("the value at index %d is %v, expected a finite non-negative number", index, value)
		}
		previousIndex, squaredNorm = int64(index), squaredNorm+float64(value)*float64(value)
	}
	if norm := math.Sqrt(squaredNorm); norm >= maxVectorNorm {
		return fmt.Errorf("the vector's norm is %.3g, expected below %g", norm, maxVectorNorm)
	}
	return nil
}

// ParseSparseJSON converts valid JSON text of the form {"7": 0.5} or {"indices": [7], "values": [0.5]}, without
// CheckSparseVector.
func ParseSparseJSON(text []byte) ([]byte, error) {
	object := gjson.ParseBytes(text)
	if !object.IsObject() {
		return nil, fmt.Errorf(`the value is %.64s, expected a sparse vector such as {"7": 0.5}`, text)
	}
	// The elements are visited in place, because a gjson.Result has 40 times the size of the shortest one.
	indexes, values := object, object
	hasLists := countMembers(object) == 2 && object.Get("indices").IsArray() && object.Get("values").IsArray()
	if hasLists {
		indexes, values = object.Get("indices"), object.Get("values")
	}
	indexCount := countMembers(indexes)
	if hasLists && indexCount != countMembers(values) {
		return nil, fmt.Errorf("the sparse vector has %d indices and %d values", indexCount, countMembers(values))
	}
	parsedValues := make([]float32, 0, indexCount)
	for _, element := range values.ForEach {
		value, err := strconv.ParseFloat(element.Raw, 32)
		if err != nil {
			return nil, fmt.Errorf("a value of the sparse vector is %.64s, expected a float", element.Raw)
		}
		parsedValues = append(parsedValues, float32(value))
	}
	vector := make([]byte, 0, indexCount*SparseElementBytes)
	for key, element := range indexes.ForEach {
		if hasLists {
			key = element
		}
		index, err := strconv.ParseUint(key.String(), 10, 32)
		if err != nil {
			return nil, fmt.Errorf(
				"an index of the sparse vector is %.64s, expected a 32-bit unsigned integer",
				key.Raw,
			)
		}
		vector = AppendSparseElement(vector, uint32(index), parsedValues[len(vector)/SparseElementBytes])
	}
	SortSparseElements(vector)
	return vector, nil
}

// countMembers returns the size of a JSON object or array.
func countMembers(container gjson.Result) (count int) {
	for range container.ForEach {
		count++
	}
	return count
}

// AppendSparseJSON appends a valid sparse vector in the first form of ParseSparseJSON.
func AppendSparseJSON(output, vector []byte) []byte {
	output = append(output, '{')
	for index, value := range ListSparseElements(vector) {
		output = strconv.AppendUint(append(output, '"'), uint64(index), 10)
		output = append(jsonvalue.AppendFloat(append(output, `":`...), float64(value), 32), ',')
	}
	return append(bytes.TrimSuffix(output, []byte(",")), '}')
}
