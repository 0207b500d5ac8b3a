package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/format/record"
)

func TestUnflushedBytesIncludeTheListsOfTheVectorIndex(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	replica := c.loadWithoutUpdates()
	c.writeChunk(testWrite{record.Insert, []int{1}})
	c.applyLog(replica, c.getEndSequence())
	unindexedBytes := replica.CountUnflushedBytes()

	c.loadRecords(replica, c.trainCodebook(2000))
	groupBytes := rabitq.GetCodesSize(simd.GroupRows, c.codebook.CodeDimension)
	require.Greater(t, replica.CountUnflushedBytes(), unindexedBytes+int64(groupBytes))

	c.loadRecords(replica, c.flushLog(c.getEndSequence()))
	require.Zero(t, replica.CountUnflushedBytes())
}
