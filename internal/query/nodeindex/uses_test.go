package nodeindex

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/filter"
)

func TestUseWithALongPathIsNotReported(t *testing.T) {
	collection := &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
		{Id: 101, Name: "details", Type: seguepb.DataType_DATA_TYPE_JSON},
	}}
	index := New(collection)
	for _, key := range [][]byte{bytes.Repeat([]byte("k"), 1<<20), []byte("color")} {
		target, err := filter.NewIndexTarget(collection, 101, []*seguepb.PathStep{{Key: key}}, false)
		require.NoError(t, err)
		require.True(t, index.uses.recordUse(target, scalarIndex))
	}
	reported := index.ListUnsharedUses()
	require.Equal(t, 1, len(reported))
	require.Equal(t, "color", string(reported[0].GetPath()[0].GetKey()))
}
