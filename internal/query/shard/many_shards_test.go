package shard

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
)

func readLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestHeapOfAFixedLoadFollowsItsCountedBytesOverAnyNumberOfShards(t *testing.T) {
	const rowCount, dimension = 4000, 64
	// maxShardBytes covers an empty tail, and its first key index and deletes.
	const maxShardBytes = 8 << 10
	collection := &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Type: schema.TypeInt64, PrimaryKey: true},
		{Id: 101, Type: schema.TypeString, Analyzer: &seguepb.Analyzer{}},
		{
			Id: 102, Type: seguepb.DataType_DATA_TYPE_SPARSE_FLOAT_VECTOR,
			Bm25Function: &seguepb.Bm25Function{InputFieldId: 101},
		},
		{Id: 103, Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: dimension},
		{Id: 104, Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: dimension},
	}}
	rows := schema.NewBatch(collection)
	for row := range rowCount {
		rows[0].AppendInt64(int64(row))
		rows[1].Append(fmt.Append(nil, "word", row))
		rows[2].Append(nil)
		for _, index := range []int{3, 4} {
			vector := make([]float32, dimension)
			vector[0] = float32(row)
			rows[index].Append(column.Cast[byte](vector))
		}
	}
	for _, shardCount := range []int{1, 100, 2000} {
		initialBytes, countedBytes := readLiveHeapBytes(), 0
		var views []*View
		for shard := range shardCount {
			unflushed := newTail(&seguepb.CollectionRecord{Schema: collection}, make([]*ivf.Codebook, len(rows)))
			var snapshots []Part
			for row := shard; row < rowCount; row += shardCount {
				unflushed.putRow(1, rows, row, keyindex.HashKey(rows[0].Bytes(row)))
				snapshots = append(snapshots, unflushed.takeSnapshot())
			}
			for index, part := range snapshots {
				require.Equal(t, rows[4].Bytes(shard+index*shardCount), part.GetValue(4, index))
			}
			views = append(views, &View{Parts: []Part{unflushed.takeSnapshot()}, history: unflushed.history})
			size := views[shard].measureTail()
			countedBytes += size.contiguousBytes + size.pagedBytes
		}
		require.Less(t, countedBytes, 3*rowCount*2*4*dimension)
		require.Less(
			t,
			readLiveHeapBytes()-initialBytes,
			2*countedBytes+shardCount*maxShardBytes,
			"%d shards",
			shardCount,
		)
		runtime.KeepAlive(views)
	}
}
