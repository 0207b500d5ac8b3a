package shard_test

import (
	"errors"
	"testing"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestKnownBugRestartedReplicaCannotRestoreAViewAfterACompaction(t *testing.T) {
	c, replica := newFlushedCluster(t)
	first := c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica)
	c.writeChunk(testWrite{record.Upsert, []int{5}})
	c.flushLog(c.getEndSequence())
	c.compactSegments(c.getEndSequence(), selectAll)
	iteration := &seguepb.Iteration{Id: 1, Views: first.GetIterationViews()}
	page := c.executePage(iteration, feature.GetSupported(), "", c.loadLatest(wholeRange))
	var violation error
	if page.GetFingerprint() != first.GetFingerprint() {
		violation = errors.New("the restored view lacks a row of the first page's view")
	}
	knownbug.ExpectFailure(t, "BUG-404", violation)
}
