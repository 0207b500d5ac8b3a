package shard_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
)

// newBudgetContext returns a context whose heap has getPercent of the memory that a budget may use.
func newBudgetContext(t *testing.T, getPercent func() memory.Priority) context.Context {
	budget := &memory.Budget{GetLimitBytes: func() int64 { return 1 << 30 }, CollectGarbage: func() {}}
	budget.ReadHeapBytes = func() int64 { return budget.GetHeapLimitBytes(getPercent()) }
	return budget.WrapContext(t.Context())
}

func (c *testCluster) loadLatestUnder(ctx context.Context, replica *shard.Replica) error {
	return replica.LoadManifest(ctx, c.getLatest().collection, c.getLatest().manifest)
}

func (c *testCluster) newReplicaWithoutUpdates() *shard.Replica {
	canceled, cancel := context.WithCancel(c.t.Context())
	cancel()
	return c.addReplica(canceled, nodeindex.New(c.schema), wholeRange)
}

func TestLoadWithoutMemoryLeavesTheReplicaUnchanged(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	revision := replica.PeekView().GetRevision()
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 1000)})
	c.applyLog(replica, c.getEndSequence())
	c.flushLog(c.getEndSequence())
	ctx := newBudgetContext(t, func() memory.Priority { return memory.Essential })
	require.ErrorIs(t, c.loadLatestUnder(ctx, replica), memory.ErrExhausted)
	require.Equal(t, revision, replica.PeekView().GetRevision())
	c.checkReads(replica)
	c.loadRecords(replica, c.getLatest())
	c.checkReads(replica)
}

func TestStoredRowsLoadWhenTheHeapHasNoCapacityForUnflushedOnes(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.newReplicaWithoutUpdates()
	require.NoError(
		t,
		c.loadLatestUnder(newBudgetContext(t, func() memory.Priority { return memory.Required }), replica),
	)
	c.checkReads(replica)
}

func TestReplicaWithoutMemoryForNodeIndexesAnswersReads(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.newReplicaWithoutUpdates()
	require.NoError(
		t,
		c.loadLatestUnder(newBudgetContext(t, func() memory.Priority { return memory.Optional }), replica),
	)
	require.Empty(t, listRowCounts(replica))
	c.checkReads(replica)
	c.updateIndex(replica)
	require.Equal(t, []int{6 * segmentKeyCount}, listRowCounts(replica))
	c.indexes[replica].DropStructures()
	require.Empty(t, listRowCounts(replica))
	c.checkReads(replica)
}

func TestAMergedIndexThatFillsTheMemoryOfIndexesCanBeRebuilt(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	c.updateIndex(replica)
	c.writeChunk(testWrite{record.Delete, makeKeyRange(0, segmentKeyCount)})
	c.applyLog(replica, c.getEndSequence())
	ctx := newBudgetContext(t, func() memory.Priority { return memory.Optional })
	require.NoError(t, c.indexes[replica].Update(ctx, replica))
	require.Equal(t, []int{5 * segmentKeyCount}, listRowCounts(replica))
	require.ErrorIs(t, memory.RunAllocation(ctx, memory.Optional, 1, func() error { return nil }), memory.ErrExhausted)
	c.checkReads(replica)
}

func TestAMergedIndexThatFillsTheMemoryOfIndexesSurvivesAFlush(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	c.updateIndex(replica)
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	c.flushLog(c.getEndSequence())
	ctx := newBudgetContext(t, func() memory.Priority { return memory.Optional })
	require.NoError(t, c.loadLatestUnder(ctx, replica))
	require.Equal(t, []int{6 * segmentKeyCount, 10}, listRowCounts(replica))
	c.checkReads(replica)
}

// A merged index that has only some rows of a segment must not outlive the refusal of the index of the others.
func TestReadsAreCorrectAfterAnyRefusedAllocation(t *testing.T) {
	c := newSegmentedCluster(t)
	replica, random := c.newReplicaWithoutUpdates(), rand.New(rand.NewPCG(1, 2))
	refusals := make(chan memory.Priority, 1<<14)
	for range cap(refusals) {
		refusals <- memory.Required * memory.Priority(random.IntN(2))
	}
	ctx := newBudgetContext(t, func() memory.Priority { return <-refusals })
	for round := range 16 {
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(round*150, round*150+200)})
		c.flushLog(c.getEndSequence())
		c.compactSegments(c.getEndSequence(), func() bool { return round%4 > 0 })
		require.NoError(t, c.loadLatestUnder(ctx, replica))
		c.checkReads(replica)
		require.NoError(t, c.indexes[replica].Update(ctx, replica))
		c.checkReads(replica)
	}
}

func TestTombstonesThatExceedTheBudgetAreAppliedInParts(t *testing.T) {
	for _, keyType := range []seguepb.DataType{seguepb.DataType_DATA_TYPE_INT64, seguepb.DataType_DATA_TYPE_STRING} {
		const keyCount = 1000
		c := newTestCluster(t, keyType)
		c.writeChunk(testWrite{record.Insert, makeKeyRange(0, keyCount)})
		c.flushLog(c.getEndSequence())
		lagging := c.loadWithoutUpdates()
		earlierView, _ := lagging.AcquireView()
		for first := 0; first < keyCount; first += 250 {
			c.version = 2 - c.version/2
			c.writeChunk(testWrite{record.Upsert, makeKeyRange(first/2, first+211)},
				testWrite{record.Delete, makeKeyRange(first+200, first+230)})
			c.flushLog(c.getEndSequence())
		}
		// One allocation may have 9 bytes per key. The key index takes 7, and all tombstones take over 60.
		budget := &memory.Budget{
			GetLimitBytes:  func() int64 { return 20 * keyCount },
			ReadHeapBytes:  func() int64 { return 0 },
			CollectGarbage: func() {},
		}
		for _, replica := range []*shard.Replica{c.newReplicaWithoutUpdates(), lagging} {
			require.NoError(t, c.loadLatestUnder(budget.WrapContext(t.Context()), replica))
			c.checkReads(replica)
		}
		for row := range uint32(keyCount) {
			require.False(t, earlierView.Parts[0].IsDeleted(row))
		}
		earlierView.Release()
	}
}
