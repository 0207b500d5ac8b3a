package record_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/record/recordv2"
)

var (
	codecs     = format.Codecs[record.Codec]{recordv1.Codec{}, recordv2.Codec{}}
	operations = []record.Operation{record.Insert, record.Upsert, record.Delete}
)

func newMutation(seed int, schema *seguepb.Schema, operation record.Operation, rowCount int) record.Mutation {
	return record.Mutation{
		Operation: operation,
		Rows: columnartest.FillRows(
			columnartest.NewRandom(seed),
			schema,
			record.NewBatch(schema, operation),
			rowCount,
		),
	}
}

func encodeMutation(t testing.TB, codec record.Codec, schema *seguepb.Schema, mutation record.Mutation) []byte {
	data, err := codec.Encode(schema, mutation)
	require.NoError(t, err)
	return data
}

func requireDecodedMutation(t *testing.T, expected record.Mutation, schema *seguepb.Schema, data []byte) {
	decoded, err := record.Decode(codecs, schema, data)
	require.NoError(t, err)
	require.Equal(t, expected.Operation, decoded.Operation)
	require.Equal(t, columnartest.FormatRows(expected.Rows), columnartest.FormatRows(decoded.Rows))
}

func TestEveryVersionYieldsTheSameMutationAtTheSamePositions(t *testing.T) {
	for seed := range 150 {
		schema := columnartest.NewRandomSchema(columnartest.NewRandom(seed))
		mutation := newMutation(seed, schema, operations[seed%3], 1+seed%50)
		for _, codec := range codecs {
			requireDecodedMutation(t, mutation, schema, encodeMutation(t, codec, schema, mutation))
		}
	}
}

func TestGoldenFilesMatchTheEncoderAndDecode(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	for _, codec := range codecs {
		for _, operation := range operations {
			mutation := newMutation(1, schema, operation, 5)
			data := encodeMutation(t, codec, schema, mutation)
			stored := columnartest.ReadGoldenFile(
				t,
				fmt.Sprintf("v%d.operation-%d.record", codec.Version(), operation),
				data,
			)
			requireDecodedMutation(t, mutation, schema, stored)
			require.Equal(t, stored, data)
		}
	}
}

func TestAVersion1UpsertIsADeleteAndAnInsertOfTheSameKeys(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	rows := newMutation(1, schema, record.Insert, 3).Rows
	inserts := encodeMutation(t, codecs[0], schema, record.Mutation{Operation: record.Insert, Rows: rows})[format.HeaderSize:]
	joinPayloads := func(deletedRows ...uint32) []byte {
		deletes := encodeMutation(
			t,
			codecs[0],
			schema,
			record.Mutation{Operation: record.Delete, Rows: rows[:1].Select(deletedRows)},
		)
		return format.Seal(format.KindRecord, 1, append(deletes, inserts...))
	}
	upsert := encodeMutation(t, codecs[0], schema, record.Mutation{Operation: record.Upsert, Rows: rows})
	require.Equal(t, joinPayloads(0, 1, 2), upsert)
	var numbers []protowire.Number
	for payload := upsert[format.HeaderSize:]; len(payload) > 0; {
		number, _, length := protowire.ConsumeField(payload)
		require.Positive(t, length)
		numbers, payload = append(numbers, number), payload[length:]
	}
	require.Equal(t, []protowire.Number{1, 1, 1, 2, 2, 2}, numbers)
	for _, unpaired := range [][]byte{joinPayloads(0, 2, 1), joinPayloads(0, 1)} {
		_, err := codecs[0].Decode(schema, unpaired)
		require.ErrorIs(t, err, format.ErrCorrupt)
	}
}

func TestVersion2DecodesWithoutCopyingAndAnAppendLeavesTheRecordIntact(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	data := encodeMutation(t, codecs[1], schema, newMutation(1, schema, record.Upsert, 5))
	original := slices.Clone(data)
	decoded, err := codecs[1].Decode(schema, data)
	require.NoError(t, err)
	for _, values := range decoded.Rows {
		values.AppendNull()
	}
	require.Equal(t, original, data)
	clear(data)
	for _, values := range decoded.Rows {
		require.Zero(t, slices.Max(append([]byte{0}, values.Data...)), "field %d", values.FieldID)
	}
}

func TestAnotherVersionIsUnsupportedAndDamageIsCorrupt(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	for index, codec := range codecs {
		data := encodeMutation(t, codec, schema, newMutation(1, schema, record.Upsert, 4))
		_, err := codecs[1-index].Decode(schema, data)
		require.ErrorIs(t, err, format.ErrUnsupportedVersion)
		_, err = record.Decode(codecs, schema, columnartest.Reseal(format.KindRecord, 3, data))
		require.ErrorIs(t, err, format.ErrUnsupportedVersion)
		_, err = codec.Decode(columnartest.NewSmallSchema(4), data)
		require.ErrorIs(t, err, format.ErrCorrupt)
		columnartest.VisitDamagedCopies(data, func(damaged []byte) {
			_, err := record.Decode(codecs, schema, damaged)
			require.ErrorIs(t, err, format.ErrCorrupt)
		})
	}
}

func TestEncodeRejectsAMutationThatDisagreesWithTheSchema(t *testing.T) {
	schema := columnartest.NewSmallSchema(3)
	rows := newMutation(1, schema, record.Insert, 2).Rows
	for _, codec := range codecs {
		for _, mutation := range []record.Mutation{{Rows: rows}, {Operation: record.Delete, Rows: rows}, {Operation: record.Insert, Rows: rows[:1]}} {
			_, err := codec.Encode(schema, mutation)
			require.Error(t, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	schema := columnartest.NewSmallSchema(3)
	for _, codec := range codecs {
		for _, operation := range operations {
			f.Add(encodeMutation(f, codec, schema, newMutation(1, schema, operation, 4)))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		for _, object := range [][]byte{data, columnartest.Reseal(format.KindRecord, 1, data), columnartest.Reseal(format.KindRecord, 2, data)} {
			if mutation, err := record.Decode(codecs, schema, object); err != nil {
				columnartest.RequireTypedError(t, err)
			} else {
				require.NoError(t, mutation.Validate(schema))
			}
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	schema := columnartest.NewSmallSchema(128)
	mutation := newMutation(1, schema, record.Upsert, 50)
	for _, codec := range codecs {
		data := encodeMutation(b, codec, schema, mutation)
		b.Run(fmt.Sprintf("v%d/encode", codec.Version()), func(b *testing.B) {
			for b.Loop() {
				encodeMutation(b, codec, schema, mutation)
			}
			b.ReportMetric(float64(len(data)), "B/record")
		})
		b.Run(fmt.Sprintf("v%d/decode", codec.Version()), func(b *testing.B) {
			for b.Loop() {
				_, err := codec.Decode(schema, data)
				require.NoError(b, err)
			}
		})
	}
}

func TestRecordOfAnEarlierSchemaIsPaddedAndOneOfALaterSchemaIsRefused(t *testing.T) {
	for seed := range 60 {
		earlier := columnartest.NewRandomSchema(columnartest.NewRandom(seed))
		later, mutation := columnartest.AddFields(earlier), newMutation(seed, earlier, operations[seed%2], 1+seed%20)
		padded := record.Mutation{Operation: mutation.Operation, Rows: columnartest.PadRows(later, mutation.Rows)}
		for _, codec := range codecs {
			requireDecodedMutation(t, padded, later, encodeMutation(t, codec, earlier, mutation))
			_, err := record.Decode(codecs, earlier, encodeMutation(t, codec, later, padded))
			require.ErrorIs(t, err, format.ErrUnknownColumns, "version %d", codec.Version())
		}
	}
}
