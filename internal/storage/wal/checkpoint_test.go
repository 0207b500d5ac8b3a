package wal

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

func TestTakeoverOfALongLogReadsCheckpointsInsteadOfItsChunks(t *testing.T) {
	const end = 12*checkpointChunkCount + 100
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		for sequence := uint64(firstSequence + 1); sequence < end; sequence++ {
			request, id := makeRequest(0, sequence, false), makeNumberedID(sequence)
			request.RequestId = id[:]
			_, err := previous.Append(c.ctx, request)
			require.NoError(c, err)
		}
		previous.kill()
		c.archiveAndTrim(firstSequence, 2*checkpointChunkCount+1)
		checkpoints, err := c.store.List(c.ctx, formatCheckpointPrefix(testLog), "", 0)
		require.NoError(c, err)
		assert.Len(c, checkpoints, 10)

		successor := c.startOwner("b", Limits{})
		<-successor.findTerm(testLog).resendWindowLoaded
		assert.Less(c, successor.requestCount.Load(), int64(recoveryChunkCount+40+len(checkpoints)))
		for sequence := uint64(firstSequence + 1); sequence < end; sequence++ {
			c.requireDeduplicated(sequence)
		}
	})
}

func TestPaddingChunkOfAnEarlierOwnerIsSkippedAndDeduplicated(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		padding := []*seguepb.LogRecord{{Range: &seguepb.HashRange{End: 1}, RowCount: 1, Version: 1}}
		identity := chunk.Identity{Log: testLog, Sequence: firstSequence}
		data, _ := chunk.EncodeData(identity, []chunk.RequestID{makeNumberedID(firstSequence)}, padding)
		c.putChunk(firstSequence, data)
		c.startOwner("a", Limits{})
		follower := c.startFollower(c.client, testSelector, firstSequence)
		c.requireDeduplicated(firstSequence)
		assert.Equal(c, []string{"end"}, c.waitForValues(follower, c.appendValues("end")))
	})
}
