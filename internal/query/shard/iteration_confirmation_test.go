package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/shard"
)

func (c *testCluster) describePageView(
	replica *shard.Replica, features feature.Set, stated ...*seguepb.IterationView,
) *seguepb.IterationView {
	iteration := &seguepb.Iteration{Id: 1, Views: stated, ExpiryBoundUnixMs: new(int64(0))}
	return c.executePage(iteration, features, "", replica).GetIterationViews()[0]
}

func TestOnlyARebuiltViewWithTheAcceptedFingerprintsIsConfirmed(t *testing.T) {
	c, replica := newFlushedCluster(t)
	first, features := c.describePageView(replica, 0), feature.GetSupported()
	early := c.loadLatest(wholeRange)
	require.True(t, c.describePageView(early, features).GetIsRebuilt())

	c.writeChunk(testWrite{record.Upsert, []int{5}})
	c.flushLog(c.getEndSequence())
	c.compactSegments(c.getEndSequence(), selectAll)
	late := c.loadLatest(wholeRange)
	c.describePageView(early, features, first)
	c.describePageView(late, features, first)
	require.False(t, c.describePageView(early, features).GetIsRebuilt())
	require.True(t, c.describePageView(late, features).GetIsRebuilt())
}

func TestViewWithTheAcceptedRowsAtALaterSequenceIsNotReplaced(t *testing.T) {
	c, replica := newFlushedCluster(t)
	first, features := c.describePageView(replica, 0), feature.GetSupported()
	// No row has this key.
	c.writeChunk(testWrite{record.Delete, []int{5000}})
	c.flushLog(c.getEndSequence())
	restarted := c.loadLatest(wholeRange)
	rebuilt := c.describePageView(restarted, features)
	require.Greater(t, rebuilt.GetEndSequence(), first.GetEndSequence())

	position := proto.CloneOf(first)
	position.Fingerprint = nil
	for _, stated := range []*seguepb.IterationView{first, position} {
		require.Equal(t, rebuilt.GetEndSequence(), c.describePageView(restarted, features, stated).GetEndSequence())
	}
}
