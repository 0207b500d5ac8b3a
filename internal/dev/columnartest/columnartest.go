// Package columnartest generates and compares schemas, rows and damaged objects for tests.
package columnartest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// NewRandom returns a generator whose sequence depends only on seed.
func NewRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// NewFullSchema returns a schema with a primary key of keyType, two vector fields, and a required and
// a nullable field of every scalar type. The primary key is not the first field.
func NewFullSchema(keyType seguepb.DataType, dimension int) *seguepb.Schema {
	fields := []*seguepb.Field{
		{Name: "embedding", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: uint32(dimension)},
		{Name: "id", Type: keyType, PrimaryKey: true},
		{Name: "thumbnail", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: 2},
	}
	for dataType := seguepb.DataType_DATA_TYPE_BOOL; dataType <= seguepb.DataType_DATA_TYPE_ARRAY; dataType++ {
		name := strings.ToLower(strings.TrimPrefix(dataType.String(), "DATA_TYPE_"))
		fields = append(
			fields,
			&seguepb.Field{Name: "required_" + name, Type: dataType},
			&seguepb.Field{Name: "nullable_" + name, Type: dataType, Nullable: true},
		)
	}
	for index, field := range fields {
		field.Id = uint32(schema.FirstFieldID + index)
	}
	return &seguepb.Schema{Fields: fields}
}

// NewSmallSchema returns a schema with one field of each column layout.
func NewSmallSchema(dimension int) *seguepb.Schema {
	kept := []string{"embedding", "id", "nullable_bool", "nullable_int64", "nullable_string"}
	result := NewFullSchema(seguepb.DataType_DATA_TYPE_INT64, dimension)
	result.Fields = slices.DeleteFunc(
		result.Fields,
		func(field *seguepb.Field) bool { return !slices.Contains(kept, field.GetName()) },
	)
	return result
}

// NewSixteenBitSchema returns a schema with a primary key, a float16 vector and a bfloat16 vector.
func NewSixteenBitSchema(dimension int) *seguepb.Schema {
	return &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: schema.FirstFieldID, Name: "id", Type: schema.TypeInt64, PrimaryKey: true},
		{Id: schema.FirstFieldID + 1, Name: "float16", Type: schema.TypeFloat16Vector, Dimension: uint32(dimension)},
		{Id: schema.FirstFieldID + 2, Name: "bfloat16", Type: schema.TypeBFloat16Vector, Dimension: uint32(dimension)},
	}}
}

// NewRandomSchema returns a random subset of a NewFullSchema.
func NewRandomSchema(random *rand.Rand) *seguepb.Schema {
	keyType := []seguepb.DataType{seguepb.DataType_DATA_TYPE_INT64, seguepb.DataType_DATA_TYPE_STRING}[random.IntN(2)]
	result := NewFullSchema(keyType, []int{1, 2, 3, 100, 128}[random.IntN(5)])
	result.Fields = slices.DeleteFunc(
		result.Fields,
		func(field *seguepb.Field) bool { return !field.GetPrimaryKey() && random.IntN(3) == 0 },
	)
	return result
}

// FillRows appends rowCount random rows to the columns of rows, and returns rows.
func FillRows(random *rand.Rand, collectionSchema *seguepb.Schema, rows column.Batch, rowCount int) column.Batch {
	for index := range rows {
		values, field := &rows[index], schema.FindField(collectionSchema, rows[index].FieldID)
		nullFraction := []float64{0, 0.3, 0.3, 0.3, 1}[random.IntN(5)]
		for range rowCount {
			if field.GetNullable() && random.Float64() < nullFraction {
				values.AppendNull()
			} else {
				values.Append(newRandomValue(random, field))
			}
		}
	}
	return rows
}

func newRandomValue(random *rand.Rand, field *seguepb.Field) []byte {
	switch field.GetType() {
	case seguepb.DataType_DATA_TYPE_BOOL:
		return []byte{byte(random.IntN(2))}
	case seguepb.DataType_DATA_TYPE_FLOAT, seguepb.DataType_DATA_TYPE_DOUBLE:
		return column.Cast[byte]([]float64{float64(random.Float32())})
	case seguepb.DataType_DATA_TYPE_STRING:
		return []byte(strings.Repeat(fmt.Sprintf("é%d", random.IntN(1000)), random.IntN(4)))
	case seguepb.DataType_DATA_TYPE_JSON, seguepb.DataType_DATA_TYPE_ARRAY:
		return fmt.Appendf(nil, "[%d]", random.IntN(1000))
	case schema.TypeVector, schema.TypeFloat16Vector, schema.TypeBFloat16Vector:
		vector := make([]float32, field.GetDimension())
		for index := range vector {
			vector[index] = random.Float32()
		}
		return schema.GetEncoding(field).Encode(vector)
	default:
		return binary.LittleEndian.AppendUint64(nil, uint64(random.Int64()>>random.IntN(64)-100))
	}
}

// FormatRows returns one string per row, so that batches compare equal whatever their representation.
func FormatRows(rows column.Batch) []string {
	texts := make([]string, rows.Len())
	for row := range texts {
		var text []byte
		for index := range rows {
			text = fmt.Appendf(text, "%d:%t:%x ", rows[index].FieldID, rows[index].IsNull(row), rows[index].Bytes(row))
		}
		texts[row] = string(text)
	}
	return texts
}

// VisitDamagedCopies calls visit with every truncation of object, with one changed bit in each byte,
// and with an extra byte.
func VisitDamagedCopies(object []byte, visit func(damaged []byte)) {
	for offset := range object {
		visit(object[:offset:offset])
		damaged := slices.Clone(object)
		damaged[offset] ^= 1 << (offset % 8)
		visit(damaged)
	}
	visit(append(slices.Clone(object), 0))
}

// Reseal returns a copy of object with an envelope that is valid for its payload.
func Reseal(kind format.Kind, version format.Version, object []byte) []byte {
	return format.Seal(
		kind,
		version,
		append(format.NewObject(len(object)), object[min(format.HeaderSize, len(object)):]...),
	)
}

// RequireTypedError fails unless err is format.ErrCorrupt or format.ErrUnsupportedVersion, but not both.
func RequireTypedError(t testing.TB, err error) {
	t.Helper()
	require.True(
		t,
		errors.Is(err, format.ErrCorrupt) != errors.Is(err, format.ErrUnsupportedVersion),
		"error is %v",
		err,
	)
}

// ReadGoldenFile returns testdata/name. If SEGUE_WRITE_GOLDEN_FILES is set and the file is absent, it
// first stores data there. It never replaces a file, because a released format must stay readable.
func ReadGoldenFile(t testing.TB, name string, data []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	if _, err := os.Stat(path); err != nil && os.Getenv("SEGUE_WRITE_GOLDEN_FILES") != "" {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	return stored
}
