package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/shard"
)

// upsertAndStartIteration runs a first page after an upsert that changes only an output value.
func (c *testCluster) upsertAndStartIteration(iterationID uint64, replica *shard.Replica) *seguepb.ReadResponse {
	c.lastSerial = max(c.lastSerial, firstDuplicateSerial)
	c.writeChunk(testWrite{record.Upsert, []int{3}})
	c.applyLog(replica, c.getEndSequence())
	return c.executePage(&seguepb.Iteration{Id: iterationID}, 0, "", replica)
}

func TestFirstPageKeepsTheViewOfAnotherIteratorWithItsID(t *testing.T) {
	c, replica := newFlushedCluster(t)
	first := c.upsertAndStartIteration(1, replica)
	equal := c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica)
	second := c.upsertAndStartIteration(1, replica)
	later := c.executePage(&seguepb.Iteration{Id: 1}, feature.IterationViews, "", replica)
	require.Equal(t, first.GetColumns()[1].GetData(), later.GetColumns()[1].GetData())
	require.False(t, first.IterationViews[0].IsIdInUse)
	require.False(t, equal.IterationViews[0].IsIdInUse, "iterators with equal rows can share a view")
	require.True(t, second.IterationViews[0].IsIdInUse)

	c.executePage(&seguepb.Iteration{Id: 1, Views: second.IterationViews}, feature.GetSupported(), "", replica)
	later = c.executePage(&seguepb.Iteration{Id: 1}, feature.IterationViews, "", replica)
	require.Equal(t, second.GetColumns()[1].GetData(), later.GetColumns()[1].GetData())
}

func TestFullFingerprintRevealsARowThatKeptItsVector(t *testing.T) {
	const firstID = 2*feature.IterationIDCount - feature.FullFingerprintIDCount
	c, replica := newFlushedCluster(t)
	first := c.upsertAndStartIteration(firstID, replica)
	_, fingerprint := c.readIterationPage(firstID, "", c.loadLatest(halfRanges[0]), c.loadLatest(halfRanges[1]))
	require.Equal(t, first.GetFingerprint(), fingerprint, "other replicas with the same rows")
	require.NotEqual(t, first.GetFingerprint(), c.upsertAndStartIteration(firstID+1, replica).GetFingerprint())
}
