package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/shard"
)

// upsertRows returns the view of replica after the write.
func (c *testCluster) upsertRows(keys []int, replica *shard.Replica) *shard.View {
	c.writeChunk(testWrite{record.Upsert, keys})
	c.applyLog(replica, c.getEndSequence())
	return replica.PeekView()
}

func TestAnnouncedFirstPageIsRestoredAfterFlushes(t *testing.T) {
	for name, isCopy := range map[string]bool{"by its copy": true, "by a page that precedes the copy": false} {
		t.Run(name, func(t *testing.T) {
			c, replica := newFlushedCluster(t)
			second := c.loadLatest(wholeRange)
			second.AnnounceIteration(1, time.Minute)
			// The view of the first page is later than the announcement, and than one load.
			unusedView := c.upsertRows(makeKeyRange(0, 10), second)
			c.loadRecords(second, c.flushLog(c.getEndSequence()))
			c.upsertRows(makeKeyRange(5, 15), second)
			c.applyLog(replica, c.getEndSequence())
			first := c.executePage(&seguepb.Iteration{Id: 1, ExpiryBoundUnixMs: new(int64(0))}, 0, "", replica)
			for range 2 {
				c.upsertRows(makeKeyRange(0, 20), second)
				c.replaceRows(makeKeyRange(10, 30), second)
			}

			stated, features := first.GetIterationViews()[0], feature.IterationRestore|feature.ConfirmedViews
			if !isCopy {
				stated, features = &seguepb.IterationView{EndSequence: stated.GetEndSequence()}, feature.GetSupported()
			}
			c.executePage(&seguepb.Iteration{Id: 1, Views: []*seguepb.IterationView{stated}}, features, "", second)
			page := c.executePage(&seguepb.Iteration{Id: 1}, feature.GetSupported(), "", second)
			require.Equal(t, first.GetFingerprint(), page.GetFingerprint())
			require.Equal(t, first.GetColumns(), page.GetColumns())
			require.Equal(t, !isCopy, page.GetIterationViews()[0].GetIsRebuilt())
			require.Zero(t, unusedView.CountReferences())
		})
	}
}

func TestAnnouncementWithoutACopyExpires(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, replica := newNodeCluster(t, 1<<30)
		replica.AnnounceIteration(1, time.Minute)
		time.Sleep(time.Minute)
		var views []*shard.View
		for range 2 {
			views = append(views, replica.PeekView())
			c.replaceRows([]int{0}, replica)
		}
		time.Sleep(time.Minute - 2*shard.IterationSweepPeriod)
		require.Positive(t, views[1].CountReferences())
		require.Empty(t, c.views.ListRunningIterations(time.Hour))
		time.Sleep(4 * shard.IterationSweepPeriod)
		require.Zero(t, views[0].CountReferences())
		require.Zero(t, views[1].CountReferences())
	})
}

func TestAnnouncementEvictsNoViewOfAnIterator(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, replica := newNodeCluster(t, 1)
		listRetained := retainUnflushedViews(c, replica, 1)
		replica.AnnounceIteration(9, time.Minute)
		announcedView := c.upsertRows(makeKeyRange(0, 1000), replica)
		c.loadRecords(replica, c.flushLog(c.getEndSequence()))
		time.Sleep(3 * shard.IterationSweepPeriod)
		require.Equal(t, []bool{true}, listRetained())
		require.Zero(t, announcedView.CountReferences())
		replica.Close()
		time.Sleep(2 * shard.IterationSweepPeriod)
	})
}
