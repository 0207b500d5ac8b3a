package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/shard"
)

// A proxy looks for the view on another replica only if the answer is from a rebuilt one.
func TestCopyOfAFirstPageIsRebuiltOnlyIfItLacksRows(t *testing.T) {
	c, replica := newFlushedCluster(t)
	first := c.executePage(&seguepb.Iteration{Id: 1, ExpiryBoundUnixMs: new(int64(0))}, 0, "", replica)
	iteration := &seguepb.Iteration{Id: 1, Views: first.GetIterationViews()}
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	beforeFlush := c.loadLatest(wholeRange)
	c.flushLog(c.getEndSequence())
	c.compactSegments(c.getEndSequence(), func() bool { return true })
	for other, lacksRows := range map[*shard.Replica]bool{beforeFlush: false, c.loadLatest(wholeRange): true} {
		c.executePage(iteration, feature.IterationRestore|feature.ConfirmedViews, "", other)
		page := c.executePage(&seguepb.Iteration{Id: 1}, feature.GetSupported(), "", other)
		require.Equal(t, lacksRows, page.GetFingerprint() != first.GetFingerprint())
		require.Equal(t, lacksRows, page.GetIterationViews()[0].GetIsRebuilt())
	}
}

// The second replica loads the flush without the log records up to the first page, as when they are over a second late.
func TestKnownBugReplicaThatLagsAFlushBehindAFirstPageCannotCopyItsView(t *testing.T) {
	c, replica := newFlushedCluster(t)
	second := c.loadLatest(wholeRange)
	second.AnnounceIteration(1, time.Minute)
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	c.applyLog(replica, c.getEndSequence())
	first := c.executePage(&seguepb.Iteration{Id: 1, ExpiryBoundUnixMs: new(int64(0))}, 0, "", replica)
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	c.flushLog(c.getEndSequence())
	c.compactSegments(c.getEndSequence(), func() bool { return true })
	c.loadRecords(second, c.getLatest())
	iteration := &seguepb.Iteration{Id: 1, Views: first.GetIterationViews()}
	var violation error
	if c.executePage(iteration, feature.IterationRestore, "", second).GetFingerprint() != first.GetFingerprint() {
		violation = errors.New("the copy lacks rows of the first page, so one crash expires the iterator")
	}
	knownbug.ExpectFailure(t, "BUG-3545", violation)
}
