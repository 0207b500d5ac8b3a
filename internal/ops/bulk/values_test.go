package bulk

import (
	"bytes"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/decimal128"
	"github.com/apache/arrow-go/v18/arrow/decimal256"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/model/schema"
)

// formatParquet returns a file with one row, which has the key 1, a vector, and the column "value".
func formatParquet(t *testing.T, dataType arrow.DataType, appendValue func(array.Builder)) string {
	builder := array.NewRecordBuilder(memory.DefaultAllocator, arrow.NewSchema([]arrow.Field{
		{Name: "id", Type: arrow.PrimitiveTypes.Int64},
		{Name: "vector", Type: arrow.ListOf(arrow.PrimitiveTypes.Float32)},
		{Name: "value", Type: dataType},
	}, nil))
	require.NoError(t, builder.Field(0).AppendValueFromString("1"))
	require.NoError(t, builder.Field(1).AppendValueFromString("[1]"))
	appendValue(builder.Field(2))
	var file bytes.Buffer
	writer, err := pqarrow.NewFileWriter(builder.Schema(), &file, nil, pqarrow.DefaultWriterProps())
	require.NoError(t, err)
	require.NoError(t, writer.Write(builder.NewRecordBatch()))
	require.NoError(t, writer.Close())
	return file.String()
}

func TestInferredFieldsKeepEveryDigit(t *testing.T) {
	for _, test := range []struct {
		dataType           arrow.DataType
		unscaled           string
		expected, typeName string
	}{
		{&arrow.Decimal128Type{Precision: 15, Scale: 2}, "-999999999999999", "-9.99999999999999e+12", "Double"},
		{&arrow.Decimal128Type{Precision: 18}, "999999999999999999", "999999999999999999", "Int64"},
		{&arrow.Decimal128Type{Precision: 16, Scale: 2}, "9999999999999999", "99999999999999.99", "JSON"},
		{&arrow.Decimal128Type{Precision: 38, Scale: 2}, "123456789012345678900", "1234567890123456789", "JSON"},
		{&arrow.Decimal128Type{Precision: 38, Scale: 37}, strings.Repeat("9", 38), "9." + strings.Repeat("9", 37), "JSON"},
		{&arrow.Decimal256Type{Precision: 60, Scale: 1}, strings.Repeat("7", 60), strings.Repeat("7", 59) + ".7", "JSON"},
		{arrow.PrimitiveTypes.Uint64, "18446744073709551615", "18446744073709551615", "JSON"},
	} {
		text := formatParquet(t, test.dataType, func(builder array.Builder) {
			unscaled, _ := new(big.Int).SetString(test.unscaled, 10)
			switch builder := builder.(type) {
			case *array.Decimal128Builder:
				builder.Append(decimal128.FromBigInt(unscaled))
			case *array.Decimal256Builder:
				builder.Append(decimal256.FromBigInt(unscaled))
			case *array.Uint64Builder:
				builder.Append(unscaled.Uint64())
			}
		})
		service := &memoryService{}
		require.NoError(t, service.importFile(t, writeInput(t, "rows.parquet", text)))
		require.Equal(t, `{"id":1,"vector":[1.0],"value":`+test.expected+"}\n", service.exportText(t))
		require.Equal(
			t,
			test.typeName,
			schema.GetTypeProperties(schema.FindFieldByName(service.schema, "value").GetType()).Name,
		)
	}
}

func TestAValueThatWouldChangeIsRefused(t *testing.T) {
	const required = `{"id":1,"vector":[1,2,3,4],"extremes":[1,2],"medium":1,"numbers":[],`
	for members, expected := range map[string]string{
		`"a":1,"a":2`:                    `field "$meta": the JSON key "a" occurs twice`,
		`"a":1,"$meta":{"a":2}`:          `field "$meta": the JSON key "a" occurs twice`,
		`"document":[{"b":1,"b":1}]`:     `field "document": the JSON key "0/b" occurs twice`,
		`"text":"\udcfc"`:                `field "text": the escape \udcfc is an unpaired surrogate`,
		`"tags":["a\ud83d"]`:             `field "tags": element 0: the escape \ud83d is an unpaired surrogate`,
		`"\ud83dx":1`:                    `field "$meta": the escape \ud83d is an unpaired surrogate`,
		`"double":9007199254740993`:      `field "double": the integer 9007199254740993 has more digits`,
		`"large":1.00000000000000000001`: `field "large": the value 1.00000000000000000001 is not an exact integer`,
		`"large":9223372036854775808`:    `field "large": the value 9223372036854775808 is not an exact integer`,
	} {
		service := &memoryService{}
		require.ErrorContains(
			t,
			service.importFile(t, bulktest.WriteFile(t, required+members+"}", false, false)),
			"row 1: "+expected,
		)
		require.Empty(t, service.rowsByKey)
	}
}

func TestUTF16IsDecodedUnlessItIsInvalid(t *testing.T) {
	encoded, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).
		NewEncoder().
		String(`{"id":"😀","vector":[1.0]}` + "\n")
	require.NoError(t, err)
	service := &memoryService{}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", encoded)))
	unpaired := strings.Replace(encoded, "\xde\x00", "", 1)
	require.ErrorContains(
		t,
		service.importFile(t, writeInput(t, "rows.jsonl", unpaired)),
		"row 1: the line has invalid UTF-16",
	)
	require.Equal(t, `{"id":"😀","vector":[1.0]}`+"\n", service.exportText(t))
}

func TestAStoredRepeatedKeyIsExportedWithItsLastValue(t *testing.T) {
	service := &memoryService{}
	require.NoError(
		t,
		service.importFile(
			t,
			writeInput(t, "rows.jsonl", `{"id":1,"vector":[1],"a":1,"b":18446744073709551615,"c":2}`),
		),
	)
	stored := service.rows[len(service.rows)-1].Data
	stored[bytes.IndexByte(stored, 'c')] = 'a'
	copied := &memoryService{}
	require.NoError(t, copied.importFile(t, service.exportFile(t, "rows.parquet")))
	require.Equal(t, `{"id":1,"vector":[1.0],"a":2,"b":18446744073709551615}`+"\n", copied.exportText(t))
}

func TestPartitionColumnsAreReadFromDirectoryNames(t *testing.T) {
	var paths []string
	for key, directory := range []string{
		"run=7/data/city=S%C3%A3o%2FPaulo/year=2026/month=01/size=1.5/new=true/omitted=1",
		"city=" + nullPartition + "/year=-5/month=12/size=2.0/new=false/omitted=2",
	} {
		paths = append(paths, writeInput(t, directory+"/part-0.jsonl", fmt.Sprintf(`{"id":%d,"vector":[1]}`, key)))
	}
	const expected = `{"id":0,"vector":[1.0],"town":"São/Paulo","year":2026,"month":"01","size":1.5,"new":true}
{"id":1,"vector":[1.0],"year":-5,"month":"12","size":2.0,"new":false}
`
	options := ImportOptions{Renames: map[string]string{"city": "town"}, Ignored: []string{"omitted"}}
	inFields, inDynamicKeys := &memoryService{}, &memoryService{}
	require.NoError(t, inDynamicKeys.importFile(t, writeInput(t, "rows.jsonl", `{"id":0,"vector":[1]}`)))
	for _, service := range []*memoryService{inFields, inDynamicKeys} {
		require.NoError(t, service.importWithOptions(t, options, paths...))
		require.Equal(t, expected, service.exportText(t))
	}

	// A field's type overrides the inferred one, and a stored column overrides the directory.
	require.NoError(
		t,
		inFields.importFile(t, writeInput(t, "town=7/year=03/new=false/a.jsonl", `{"id":1,"vector":[1],"new":true}`)),
	)
	require.Contains(t, inFields.exportText(t), `{"id":1,"vector":[1.0],"town":"7","year":3,"new":true}`)
	require.ErrorContains(t, inFields.importFile(t, writeInput(t, "year=1%2F1/a.jsonl", `{"id":1,"vector":[1]}`)),
		"directory year=1/1: the value 1/1 is not an exact integer")

	copied := &memoryService{}
	require.NoError(
		t,
		copied.importFile(
			t,
			writeInput(t, "date=2027/rows.parquet", bulktest.ReadFile(t, inFields.exportFile(t, "rows.parquet"))),
		),
	)
	require.Equal(t, inFields.exportText(t), copied.exportText(t), "the directory of an export adds no key")
}

func TestEachFlagHasItsEffectOrIsRefused(t *testing.T) {
	existing := &memoryService{}
	require.NoError(t, existing.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1]}`)))
	export := existing.exportFile(t, "rows.parquet")

	created, agreeing := &memoryService{}, ImportOptions{
		Metric:       "l2",
		ShardCount:   7,
		KeyField:     "id",
		VectorFields: []string{"vector"},
	}
	for range 2 {
		require.NoError(t, created.importWithOptions(t, agreeing, export))
	}
	require.Equal(t, "l2", created.indexes[0].GetParams()[0].GetValue())
	require.EqualValues(t, 7, created.shardCount)

	require.ErrorContains(
		t,
		existing.importWithOptions(t, ImportOptions{Metric: "L2"}, export),
		`--metric is L2, and field "vector" has COSINE`,
	)
	require.ErrorContains(t, existing.importWithOptions(t, ImportOptions{ShardCount: 7}, export), "--shards is 7")
	for expected, options := range map[string]ImportOptions{
		`--key-field is "sku"`:      {KeyField: "sku"},
		`--vector-field is "image"`: {VectorFields: []string{"image"}},
		"--first-key numbers":       {FirstKey: new(int64(5))},
		"--shards is -1":            {ShardCount: -1},
		`names ["htlm"]`:            {Ignored: []string{"htlm"}},
		`names ["emb"]`:             {Renames: map[string]string{"emb": "vector"}},
		"--rename has no effect":    {Renames: map[string]string{"id": "key"}, Ignored: []string{"id"}},
	} {
		absent := &memoryService{}
		require.ErrorContains(t, absent.importWithOptions(t, options, export), expected)
		require.Nil(t, absent.schema)
		require.ErrorContains(t, existing.importWithOptions(t, options, export), expected)
	}
	_, err := Export(t.Context(), existing, ExportOptions{Collection: "items", Path: export, VectorField: "vector"})
	require.ErrorContains(t, err, "--vector-field applies to npy and fvecs")
}
