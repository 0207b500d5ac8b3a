package bulk

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/extensions"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"
)

// makeNestedType returns a struct that has leaf as a member, in a list and in a map, and a string.
func makeNestedType(leaf arrow.DataType) arrow.DataType {
	return arrow.StructOf(
		arrow.Field{Name: "text", Type: arrow.BinaryTypes.String},
		arrow.Field{Name: "member", Type: leaf},
		arrow.Field{Name: "list", Type: arrow.ListOf(leaf)},
		arrow.Field{Name: "map", Type: arrow.MapOf(arrow.BinaryTypes.String, leaf)},
	)
}

const (
	nestedInput    = `{"text": "1", "member": LEAF, "list": [LEAF, null], "map": [{"key": "k", "value": LEAF}]}`
	nestedExpected = `{"text": "1", "member": LEAF, "list": [LEAF, null], "map": {"k": LEAF}}`
)

// encodeLeafFile returns a Parquet file of one row, with INT96 timestamps.
func encodeLeafFile(t *testing.T, dataType arrow.DataType, value string, hasDictionary bool) []byte {
	arrowSchema := arrow.NewSchema([]arrow.Field{
		{Name: "id", Type: arrow.PrimitiveTypes.Int64},
		{Name: "vector", Type: arrow.ListOf(arrow.PrimitiveTypes.Float32)},
		{Name: "value", Type: dataType},
	}, nil)
	rows := strings.NewReader(`[{"id": 1, "vector": [1], "value": ` + value + `}]`)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, arrowSchema, rows)
	require.NoError(t, err)
	var file bytes.Buffer
	writer, err := pqarrow.NewFileWriter(
		arrowSchema, &file, parquet.NewWriterProperties(parquet.WithDictionaryDefault(hasDictionary)),
		pqarrow.NewArrowWriterProperties(pqarrow.WithDeprecatedInt96Timestamps(true)),
	)
	require.NoError(t, err)
	require.NoError(t, writer.Write(batch))
	require.NoError(t, writer.Close())
	return file.Bytes()
}

func checkImportedValue(t *testing.T, file []byte, expected string) {
	service := &memoryService{}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.parquet", string(file))))
	require.JSONEq(t, `{"id":1,"vector":[1.0],"value":`+expected+`}`, service.exportText(t))
}

func TestNestedParquetJSONKeepsItsType(t *testing.T) {
	jsonType, err := extensions.NewJSONType(arrow.BinaryTypes.String)
	require.NoError(t, err)
	encodeFile := func(leaf string) []byte {
		return encodeLeafFile(t, makeNestedType(jsonType), strings.ReplaceAll(nestedInput, "LEAF", leaf), false)
	}
	checkImportedValue(t, encodeFile(`"{\"size\": 42}"`), strings.ReplaceAll(nestedExpected, "LEAF", `{"size": 42}`))
	path := writeInput(t, "rows.parquet", string(encodeFile(`"1, \"other\": 2"`)))
	require.ErrorContains(t, (&memoryService{}).importFile(t, path), "not valid JSON")
}

func TestInt96TimestampIsImportedInEachYear(t *testing.T) {
	const nanoseconds, epochDay = 123456789, 2440588
	encodeTime := func(day uint32) []byte {
		return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, nanoseconds), day)
	}
	leaf := arrow.FixedWidthTypes.Timestamp_ns
	for _, hasDictionary := range []bool{false, true} {
		encodeFile := func(dataType arrow.DataType, value string, day uint32) []byte {
			file := encodeLeafFile(t, dataType, strings.ReplaceAll(value, "LEAF", "123456789"), hasDictionary)
			return bytes.ReplaceAll(file, encodeTime(epochDay), encodeTime(day))
		}
		for day, date := range map[uint32]string{1721426: "0001-01-01", epochDay: "1970-01-01", 5373484: "9999-12-31"} {
			text := `"` + date + `T00:00:00.123456789Z"`
			checkImportedValue(t, encodeFile(leaf, "LEAF", day), text)
			checkImportedValue(
				t, encodeFile(makeNestedType(leaf), nestedInput, day), strings.ReplaceAll(nestedExpected, "LEAF", text),
			)
		}
		path := writeInput(t, "rows.parquet", string(encodeFile(leaf, "LEAF", 5373485)))
		require.ErrorContains(t, (&memoryService{}).importFile(t, path), "outside the years")
	}
}
