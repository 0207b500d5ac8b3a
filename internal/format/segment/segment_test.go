package segment_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const embeddingFieldID = 100

var codecs = []segment.Codec{segmentv1.Codec{}, segmentv2.Codec{}}

func runForEachCodec(t *testing.T, test func(t *testing.T, codec segment.Codec)) {
	for _, codec := range codecs {
		t.Run(fmt.Sprintf("v%d", codec.Version()), func(t *testing.T) { test(t, codec) })
	}
}

func newRows(seed int, schema *seguepb.Schema, rowCount int) column.Batch {
	return columnartest.FillRows(columnartest.NewRandom(seed), schema, segment.NewBatch(schema), rowCount)
}

func getContents(files []segment.File) (contents [][]byte) {
	for _, file := range files {
		contents = append(contents, file.Data)
	}
	return contents
}

func encodeRows(t testing.TB, codec segment.Codec, schema *seguepb.Schema, rows column.Batch) [][]byte {
	files, err := codec.Encode(schema, rows)
	require.NoError(t, err)
	return getContents(files)
}

func readRows(codec segment.Codec, schema *seguepb.Schema, files [][]byte) (column.Batch, error) {
	reader, err := codec.Open(schema, files)
	if err != nil {
		return nil, err
	}
	rows := segment.NewBatch(schema)
	for index := range rows {
		if !columnar.IsVectorField(schema, rows[index].FieldID) {
			if rows[index], err = reader.ReadColumn(rows[index].FieldID); err != nil {
				return nil, err
			}
			continue
		}
		vectors, err := reader.ReadVectors(rows[index].FieldID)
		if err != nil {
			return nil, err
		}
		for row := range reader.RowCount() {
			rows[index].Append(vectors.Bytes(row))
		}
	}
	return rows, nil
}

func verifyFiles(codec segment.Codec, schema *seguepb.Schema, files [][]byte) error {
	reader, err := codec.Open(schema, files)
	if err != nil {
		return err
	}
	return reader.Verify()
}

func TestRandomRowsSurviveEncodingWithAReusedBuffer(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		var buffer segment.Buffer
		for seed := range 120 {
			schema := columnartest.NewRandomSchema(columnartest.NewRandom(seed))
			rows := newRows(seed, schema, []int{0, 1, 7, 8, 9, 130}[seed%6])
			files, err := codec.EncodeInto(&buffer, schema, rows)
			require.NoError(t, err)
			require.Equal(t, encodeRows(t, codec, schema, rows), getContents(files), "seed %d", seed)
			decoded, err := readRows(codec, schema, getContents(files))
			require.NoError(t, err)
			require.Equal(t, columnartest.FormatRows(rows), columnartest.FormatRows(decoded), "seed %d", seed)
			require.NoError(t, verifyFiles(codec, schema, getContents(files)))
		}
	})
}

func TestGoldenFilesMatchTheEncoderAndDecode(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		schema := columnartest.NewSmallSchema(3)
		rows := newRows(1, schema, 10)
		files, err := codec.Encode(schema, rows)
		require.NoError(t, err)
		var stored [][]byte
		for _, file := range files {
			stored = append(
				stored,
				columnartest.ReadGoldenFile(t, fmt.Sprintf("v%d.%s", codec.Version(), file.Suffix), file.Data),
			)
		}
		decoded, err := readRows(codec, schema, stored)
		require.NoError(t, err)
		require.Equal(t, columnartest.FormatRows(rows), columnartest.FormatRows(decoded))
		require.Equal(t, stored, getContents(files))
	})
}

func TestSixteenBitVectorsMatchTheirGoldenFile(t *testing.T) {
	codec, schema := segmentv2.Codec{}, columnartest.NewSixteenBitSchema(3)
	rows := newRows(1, schema, 10)
	files := encodeRows(t, codec, schema, rows)
	stored := [][]byte{columnartest.ReadGoldenFile(t, "v2.16-bit.segment.parquet", files[0])}
	require.Equal(t, stored, files)
	decoded, err := readRows(codec, schema, stored)
	require.NoError(t, err)
	require.Equal(t, columnartest.FormatRows(rows), columnartest.FormatRows(decoded))
	reader, err := codec.Open(schema, stored)
	require.NoError(t, err)
	for index, encoding := range []column.Encoding{column.Float16, column.BFloat16} {
		values, err := reader.ReadVectorRange(rows[index+1].FieldID, 2, 9)
		require.NoError(t, err)
		expected := encoding.AppendDecoded(nil, rows[index+1].Data[2*6:9*6])
		require.Equal(t, column.Cast[uint32](expected), column.Cast[uint32](values))
	}
}

type countingObject struct {
	segment.Object
	byteCount *int
}

func (c countingObject) ReadRange(offset, length int) ([]byte, error) {
	*c.byteCount += length
	return c.Object.ReadRange(offset, length)
}

func TestRangedReadsTransferOnlyTheRequestedValues(t *testing.T) {
	const dimension, rowCount, metadataLimit = 128, 5000, 2048
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		schema := columnartest.NewSmallSchema(dimension)
		rows, byteCount := newRows(1, schema, rowCount), 0
		objects := segment.NewMemoryObjects(encodeRows(t, codec, schema, rows))
		for index := range objects {
			objects[index] = countingObject{objects[index], &byteCount}
		}
		reader, err := codec.OpenObjects(schema, objects)
		require.NoError(t, err)
		require.Less(t, byteCount, metadataLimit)
		_, err = reader.ReadColumn(rows.Keys().FieldID)
		require.NoError(t, err)
		require.Less(t, byteCount, metadataLimit+8*rowCount)

		vectors := column.Cast[float32](rows.Find(embeddingFieldID).Data)
		for _, rowRange := range [][2]int{{0, 1}, {2047, 2049}, {100, 4500}, {4999, 5000}} {
			byteCount = 0
			values, err := reader.ReadVectorRange(embeddingFieldID, rowRange[0], rowRange[1])
			require.NoError(t, err)
			require.True(
				t,
				slices.Equal(vectors[rowRange[0]*dimension:rowRange[1]*dimension], values),
				"rows %v",
				rowRange,
			)
			require.LessOrEqual(t, byteCount, 4*len(values)+64)
		}
		_, err = reader.ReadVectorRange(embeddingFieldID, 0, rowCount+1)
		require.ErrorContains(t, err, "row range")
		_, err = reader.ReadColumn(embeddingFieldID)
		require.ErrorContains(t, err, "not a scalar field")
	})
}

func TestVectorsAliasTheFileAtCacheLineBoundaries(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		schema := columnartest.NewSmallSchema(128)
		files := encodeRows(t, codec, schema, newRows(1, schema, 5000))
		reader, err := codec.Open(schema, files)
		require.NoError(t, err)
		vectors, err := reader.ReadVectors(embeddingFieldID)
		require.NoError(t, err)
		file := slices.MaxFunc(files, func(left, right []byte) int { return len(left) - len(right) })
		for _, page := range vectors.Pages {
			isAligned := false
			for offset := 0; offset < len(file); offset += 64 {
				isAligned = isAligned || &file[offset] == &column.Cast[byte](page)[0]
			}
			require.True(t, isAligned)
		}
	})
}

func TestAnotherVersionIsUnsupportedAndNotCorrupt(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	rows := newRows(1, schema, 5)
	future := encodeRows(t, codecs[0], schema, rows)
	future[0] = columnartest.Reseal(format.KindSegment, 3, future[0])
	for index, codec := range codecs {
		for _, files := range [][][]byte{encodeRows(t, codecs[1-index], schema, rows), future} {
			_, err := codec.Open(schema, files)
			require.ErrorIs(t, err, format.ErrUnsupportedVersion)
			require.NotErrorIs(t, err, format.ErrCorrupt)
		}
	}
}

func TestFilesThatDisagreeWithTheSchemaAreCorrupt(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		schema := columnartest.NewSmallSchema(3)
		files := encodeRows(t, codec, schema, newRows(1, schema, 4))
		for _, otherSchema := range []*seguepb.Schema{columnartest.NewSmallSchema(4), columnartest.NewFullSchema(seguepb.DataType_DATA_TYPE_INT64, 3)} {
			_, err := readRows(codec, otherSchema, files)
			require.ErrorIs(t, err, format.ErrCorrupt)
		}
		for _, otherFiles := range [][][]byte{nil, files[1:], append(slices.Clone(files), files[0])} {
			_, err := readRows(codec, schema, otherFiles)
			require.ErrorIs(t, err, format.ErrCorrupt)
		}
	})
}

func TestEncodeRejectsRowsThatDisagreeWithTheSchema(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		schema := columnartest.NewSmallSchema(3)
		for name, damage := range map[string]func(column.Batch) column.Batch{
			"missing position": func(rows column.Batch) column.Batch { return rows[:len(rows)-1] },
			"extra value":      func(rows column.Batch) column.Batch { rows[0].AppendInt64(1); return rows },
			"null key":         func(rows column.Batch) column.Batch { rows[0].Nulls = []byte{0, 1}; return rows },
			"null vector":      func(rows column.Batch) column.Batch { rows[1].Nulls = []byte{0, 1}; return rows },
		} {
			_, err := codec.Encode(schema, damage(newRows(1, schema, 2)))
			require.Error(t, err, name)
		}
	})
}

// Nodes read segments through the file cache, and seguectl calls Verify. Each must reject every damaged
// copy. A ranged reader has neither, so its scalar columns must be right or rejected by themselves.
func TestNoDamagedFileYieldsAWrongRow(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		schema := columnartest.NewSmallSchema(3)
		rows := newRows(1, schema, 6)
		files, store := encodeRows(t, codec, schema, rows), objstore.NewMemory()
		cache, err := filecache.New(t.TempDir(), store, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		for index, file := range files {
			reference := catalog.NewFileReference("object", format.KindSegment, codec.Version(), file)
			columnartest.VisitDamagedCopies(file, func(damaged []byte) {
				damagedFiles := slices.Clone(files)
				damagedFiles[index] = damaged
				require.ErrorIs(t, verifyFiles(codec, schema, damagedFiles), format.ErrCorrupt)

				require.NoError(t, store.Delete(t.Context(), reference.GetKey()))
				require.NoError(t, objstore.Create(t.Context(), store, reference.GetKey(), damaged, nil))
				if cached, err := cache.Open(t.Context(), reference, nil); err != nil {
					require.ErrorIs(t, err, format.ErrCorrupt)
				} else {
					require.Equal(t, file, cached.Data)
					cache.Remove(reference)
					cached.Close()
				}

				if decoded, err := readRows(codec, schema, damagedFiles); err != nil {
					require.ErrorIs(t, err, format.ErrCorrupt)
				} else {
					*decoded.Find(embeddingFieldID) = *rows.Find(embeddingFieldID)
					require.Equal(t, columnartest.FormatRows(rows), columnartest.FormatRows(decoded))
				}
			})
		}
	})
}

func FuzzOpen(f *testing.F) {
	schema := columnartest.NewSmallSchema(3)
	var intactFiles [][][]byte
	for codecIndex, codec := range codecs {
		intactFiles = append(intactFiles, encodeRows(f, codec, schema, newRows(1, schema, 9)))
		for fileIndex, file := range intactFiles[codecIndex] {
			f.Add(uint8(codecIndex), uint8(fileIndex), file)
		}
	}
	f.Fuzz(func(t *testing.T, codecIndex, fileIndex uint8, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		codec, files := codecs[int(codecIndex)%len(codecs)], slices.Clone(intactFiles[int(codecIndex)%len(codecs)])
		for _, file := range [][]byte{data, columnartest.Reseal(format.KindSegment, codec.Version(), data)} {
			files[int(fileIndex)%len(files)] = file
			if rows, err := readRows(codec, schema, files); err != nil {
				columnartest.RequireTypedError(t, err)
			} else {
				require.NoError(t, segment.ValidateRows(schema, rows))
			}
			if err := verifyFiles(codec, schema, files); err != nil {
				columnartest.RequireTypedError(t, err)
			}
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	const rowCount = 120_000
	schema := columnartest.NewSmallSchema(128)
	rows := newRows(1, schema, rowCount)
	vectorData := rows.Find(embeddingFieldID).Data
	b.Run("copy", func(b *testing.B) {
		b.SetBytes(int64(len(vectorData)))
		for target := make([]byte, len(vectorData)); b.Loop(); {
			copy(target, vectorData)
		}
	})
	for _, codec := range codecs {
		files := encodeRows(b, codec, schema, rows)
		b.Run(fmt.Sprintf("v%d/encode", codec.Version()), func(b *testing.B) {
			b.SetBytes(int64(len(vectorData)))
			for buffer := new(segment.Buffer); b.Loop(); {
				_, err := codec.EncodeInto(buffer, schema, rows)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(slices.Concat(files...)))/rowCount, "B/row")
		})
		b.Run(fmt.Sprintf("v%d/open", codec.Version()), func(b *testing.B) {
			for b.Loop() {
				reader, err := codec.Open(schema, files)
				require.NoError(b, err)
				_, err = reader.ReadVectors(embeddingFieldID)
				require.NoError(b, err)
			}
		})
	}
}

func TestSegmentOfAnEarlierSchemaIsPaddedAndOneOfALaterSchemaIsRefused(t *testing.T) {
	runForEachCodec(t, func(t *testing.T, codec segment.Codec) {
		for seed := range 60 {
			earlier := columnartest.NewRandomSchema(columnartest.NewRandom(seed))
			later, rows := columnartest.AddFields(earlier), newRows(seed, earlier, seed%20)
			// The column of positions follows those of the fields.
			padded := append(columnartest.PadRows(later, rows[:len(rows)-1]), rows[len(rows)-1])
			files := encodeRows(t, codec, earlier, rows)
			decoded, err := readRows(codec, later, files)
			require.NoError(t, err)
			require.Equal(t, columnartest.FormatRows(padded), columnartest.FormatRows(decoded), "seed %d", seed)
			require.NoError(t, verifyFiles(codec, later, files))
			_, err = codec.Open(earlier, encodeRows(t, codec, later, padded))
			require.ErrorIs(t, err, format.ErrUnknownColumns)
		}
	})
}
