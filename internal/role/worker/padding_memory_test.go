package worker

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/wal"
)

func newKeyOnlyFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: schema.TypeInt64, PrimaryKey: true},
	}})
	f.template.WriteGeneration = 2
	return f
}

func (f *fixture) addField(field *seguepb.Field) {
	fields := f.getSchema().GetFields()
	field.Id, field.Name = uint32(100+len(fields)), fmt.Sprint("added", len(fields))
	field.Nullable, field.AddedUnixMs = true, int64(len(fields))
	f.getSchema().Fields = append(fields, field)
}

// appendKeys logs new keys under the first fieldCount fields, which have the value "new" except for the key.
func (f *fixture) appendKeys(rowCount, fieldCount int) {
	written := &seguepb.Schema{Fields: f.getSchema().GetFields()[:fieldCount]}
	rows := schema.NewBatch(written)
	for row := range rowCount {
		rows[0].AppendInt64(int64(f.log.end)<<32 + int64(row))
		for index := range rows[1:] {
			rows[1+index].Append([]byte("new"))
		}
	}
	data, err := recordv2.Codec{}.Encode(written, record.Mutation{Operation: record.Insert, Rows: rows})
	require.NoError(f.t, err)
	entry := wal.Entry{Position: schema.MakePosition(f.log.end, 0), RowCount: rowCount, Version: 2, Data: data}
	f.log.entries = append(f.log.entries, entry)
	f.log.end++
}

func TestSegmentsWithAddedDefaultsHaveTheTargetSize(t *testing.T) {
	const rowCount, targetBytes = 4000, 100_000
	defaultValue := bytes.Repeat([]byte{'a'}, 256)
	for _, isFlushed := range []bool{false, true} {
		f := newKeyOnlyFixture(t)
		f.template.TargetSegmentBytes = targetBytes
		if f.appendKeys(rowCount, 1); isFlushed {
			require.Len(t, f.commitFlush().GetSegments(), 1)
		}
		f.addField(&seguepb.Field{Type: schema.TypeString, MaxLength: 256, DefaultValue: defaultValue})
		var written []*seguepb.Segment
		if isFlushed {
			written = f.commitRewrite(0).GetSegments()
		} else {
			written = f.commitFlush().GetSegments()
		}
		require.EqualValues(t, rowCount, countRows(written))
		for _, stored := range written {
			require.Less(t, stored.GetFiles()[0].GetSizeBytes(), uint64(2*targetBytes))
			values := f.readSegment(stored)[1]
			require.Equal(t, defaultValue, values.Bytes(values.Len()-1))
		}
	}
}

func TestFlushStoresNoPaddingOfARecordThatFollowsNewerOnes(t *testing.T) {
	const rowCount = 1000
	f := newKeyOnlyFixture(t)
	f.addField(&seguepb.Field{Type: schema.TypeString, MaxLength: 256, DefaultValue: bytes.Repeat([]byte{'a'}, 256)})
	for _, fieldCount := range []int{1, 2, 1, 1, 2} {
		f.appendKeys(rowCount, fieldCount)
	}
	parts, err := (&attempt{worker: f.worker, task: f.newFlushTask(), schema: f.getSchema()}).decodeEntries(
		f.log.entries,
	)
	require.NoError(t, err)
	storedBytes, valueBytes := 0, 0
	for _, part := range parts {
		storedBytes, valueBytes = storedBytes+len(part.rows[1].Data), valueBytes+part.rows[1].CountValueBytes()
	}
	require.Equal(t, (3*256+2*len("new"))*rowCount, valueBytes)
	require.Equal(t, 2*256+2*len("new")*rowCount, storedBytes)
}

func TestSegmentIsCutBeforeItsDecodedNullsExceedTheLimit(t *testing.T) {
	const fieldCount = 50
	const rowCount = minDecodedLimitBytes / (8 * fieldCount) * 5 / 4
	f := newKeyOnlyFixture(t)
	f.appendKeys(rowCount, 1)
	for range fieldCount {
		f.addField(&seguepb.Field{Type: schema.TypeInt64})
	}
	// A stored null has one bit.
	require.Len(t, f.commitFlush().GetSegments(), 1)
	f.template.TargetSegmentBytes = minDecodedLimitBytes / maxDecodedTargetRatio
	require.Len(t, f.commitRewrite(0).GetSegments(), 2)
}
