package segmentv2

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"io"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

// newTestFile returns a file whose vector pages have only a few rows.
func newTestFile(t testing.TB, schema *seguepb.Schema, rowCount int) ([]byte, column.Batch) {
	rows := columnartest.FillRows(columnartest.NewRandom(rowCount), schema, segment.NewBatch(schema), rowCount)
	data, err := writeFile(new(segment.Buffer), schema, rows, 100)
	require.NoError(t, err)
	return data, rows
}

// readWithParquetLibrary decodes a file without this package's reader.
func readWithParquetLibrary(t *testing.T, file *parquet.File, rows column.Batch) column.Batch {
	reader := file.RowGroups()[0].Rows()
	defer reader.Close()
	for range file.NumRows() {
		buffer := make([]parquet.Row, 1)
		if _, err := reader.ReadRows(buffer); err != nil {
			require.ErrorIs(t, err, io.EOF)
		}
		buffer[0].Range(func(index int, values []parquet.Value) bool {
			switch {
			case values[0].IsNull():
				rows[index].AppendNull()
			case values[0].Kind() == parquet.Float:
				var vector []float32
				for _, value := range values {
					vector = append(vector, value.Float())
				}
				rows[index].Append(column.Cast[byte](vector))
			case values[0].Kind() == parquet.FixedLenByteArray:
				var vector []byte
				for _, value := range values {
					vector = append(vector, value.Bytes()...)
				}
				rows[index].Append(vector)
			default:
				rows[index].Append(values[0].Bytes())
			}
			return true
		})
	}
	return rows
}

func TestAGeneralParquetReaderSeesTheRowsNamesAndMetadata(t *testing.T) {
	for _, dimension := range []int{1, 3, 200} {
		schema := columnartest.NewFullSchema(seguepb.DataType_DATA_TYPE_STRING, dimension)
		data, rows := newTestFile(t, schema, 77)
		file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		require.Equal(
			t,
			columnartest.FormatRows(rows),
			columnartest.FormatRows(readWithParquetLibrary(t, file, segment.NewBatch(schema))),
		)
		require.Subset(
			t,
			file.Schema().Columns(),
			[][]string{{"id"}, {"embedding", "list", "element"}, {"nullable_json"}, {"$position"}},
		)
		for key, expected := range map[string]string{kindKey: "segment", versionKey: "2"} {
			value, _ := file.Lookup(key)
			require.Equal(t, expected, value)
		}
	}
}

func TestAGeneralParquetReaderSeesSixteenBitVectors(t *testing.T) {
	for _, dimension := range []int{1, 4, 201} {
		schema := columnartest.NewSixteenBitSchema(dimension)
		data, rows := newTestFile(t, schema, 77)
		file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		decoded := readWithParquetLibrary(t, file, segment.NewBatch(schema))
		require.Equal(t, columnartest.FormatRows(rows), columnartest.FormatRows(decoded))
	}
}

func findDirectory(t testing.TB, data []byte) (text string, object []byte) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	text, _ = file.Lookup(directoryKey)
	object, err = base64.StdEncoding.DecodeString(text)
	require.NoError(t, err)
	return text, object
}

func TestAParquetSegmentOfALaterVersionIsUnsupported(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	data, _ := newTestFile(t, schema, 5)
	text, object := findDirectory(t, data)
	future := base64.StdEncoding.AppendEncode(nil, columnartest.Reseal(format.KindSegment, version+1, object))
	_, err := Codec{}.Open(schema, [][]byte{bytes.Replace(data, []byte(text), future, 1)})
	require.ErrorIs(t, err, format.ErrUnsupportedVersion)
	require.NotErrorIs(t, err, format.ErrCorrupt)
}

func TestAMalformedFooterIsCorruptAndNeedsLittleMemory(t *testing.T) {
	const maxLength = "\xff\xff\xff\xff\x07"
	for name, footer := range map[string]string{
		"long list":      "\x59\xfc" + maxLength,
		"long string":    "\x59\x1c\x18" + maxLength,
		"long directory": directoryKey + valueFieldHeader + maxLength,
		"nested structs": strings.Repeat("\x1c", maxFooterBytes),
		"nested lists":   strings.Repeat("\x19", maxFooterBytes),
	} {
		data := append(
			binary.LittleEndian.AppendUint32([]byte(segment.ParquetMagic+footer), uint32(len(footer))),
			segment.ParquetMagic...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Codec{}.Open(columnartest.NewSmallSchema(3), [][]byte{data})
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, format.ErrCorrupt, name)
		require.Less(t, after.TotalAlloc-before.TotalAlloc+after.StackInuse, uint64(32<<20), name)
	}
}

func TestTheFileFitsItsEstimate(t *testing.T) {
	for seed := range 40 {
		schema := columnartest.NewRandomSchema(columnartest.NewRandom(seed))
		data, rows := newTestFile(t, schema, seed*seed)
		require.LessOrEqual(t, len(data), estimateFileSize(rows, 100), "seed %d", seed)
	}
}

// FuzzDirectory reaches the code behind the directory's checksum and each page's checksum.
func FuzzDirectory(f *testing.F) {
	schema := columnartest.NewSmallSchema(3)
	data, _ := newTestFile(f, schema, 20)
	_, object := findDirectory(f, data)
	f.Add(object, data)
	f.Fuzz(func(t *testing.T, object, data []byte) {
		fuzztest.LimitAllocation(t, len(object)+len(data))
		text, layout := base64.StdEncoding.EncodeToString(
			columnartest.Reseal(format.KindSegment, version, object),
		), segment.NewBatch(
			schema,
		)
		parsed, _, err := parseDirectory(text, schema, len(data))
		if err != nil {
			require.ErrorIs(t, err, format.ErrCorrupt)
			return
		}
		opened := reader{schema, layout, segment.NewMemoryObjects([][]byte{data})[0], parsed}
		for index := range parsed.columns {
			entry := &parsed.columns[index]
			if entry.width > 8 {
				values, err := opened.ReadVectorRange(entry.fieldID, 0, parsed.rowCount)
				require.NoError(t, err)
				require.Len(t, values, 3*parsed.rowCount)
				continue
			}
			entry.checksum = format.Checksum(data[entry.pages[0].offset:][:entry.pages[0].length])
			if values, err := opened.ReadColumn(entry.fieldID); err != nil {
				require.ErrorIs(t, err, format.ErrCorrupt)
			} else {
				require.NoError(t, values.Validate(parsed.rowCount))
			}
		}
	})
}

// BenchmarkVectorColumn compares this package's writer with parquet-go's row writer, on the fixed-length
// byte array that is the latter's fastest representation of a vector.
func BenchmarkVectorColumn(b *testing.B) {
	const rowCount = 120_000
	schema := columnartest.NewSmallSchema(128)
	schema.Fields = schema.Fields[:2]
	rows := columnartest.FillRows(columnartest.NewRandom(1), schema, segment.NewBatch(schema), rowCount)
	b.Run("segment", func(b *testing.B) {
		b.SetBytes(rowCount * 512)
		for buffer := new(segment.Buffer); b.Loop(); {
			_, err := Codec{}.EncodeInto(buffer, schema, rows)
			require.NoError(b, err)
		}
	})
	b.Run("row-writer", func(b *testing.B) {
		type row struct {
			ID, Position int64
			Embedding    [512]byte `parquet:"embedding,plain,uncompressed"`
		}
		structs := make([]row, rowCount)
		for index := range structs {
			structs[index] = row{int64(index), math.MaxInt32, [512]byte(rows[1].Bytes(index))}
		}
		var output bytes.Buffer
		writer := parquet.NewGenericWriter[row](
			&output,
			parquet.SkipPageBounds("embedding"),
			parquet.PageBufferSize(maxVectorPageBytes),
		)
		b.SetBytes(rowCount * 512)
		for b.Loop() {
			output.Reset()
			writer.Reset(&output)
			_, err := writer.Write(structs)
			require.NoError(b, err)
			require.NoError(b, writer.Close())
		}
	})
}
