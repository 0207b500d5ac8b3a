package inspect

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestDescribeObjectRefusesEveryChangedByteOfAParquetSegment(t *testing.T) {
	fields := &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
	}}
	rows := segment.NewBatch(fields)
	rows.Keys().AppendInt64(1)
	rows.Find(schema.PositionFieldID).AppendInt64(int64(schema.MakePosition(1, 0)))
	files, err := segmentv2.Codec{}.Encode(fields, rows)
	require.NoError(t, err)
	_, err = DescribeObject(testCodecs, files[0].Data)
	require.NoError(t, err)
	for offset := range files[0].Data {
		data := slices.Clone(files[0].Data)
		data[offset] ^= 1
		_, err := DescribeObject(testCodecs, data)
		require.ErrorIs(t, err, format.ErrCorrupt, "offset %d", offset)
	}
}
