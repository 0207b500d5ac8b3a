package wal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// loseLastChunk deletes the chunk at sequence and its copy, which is what a release without copies sees of its loss.
func (c *testCluster) loseLastChunk(sequence uint64) {
	c.replaceObject(formatTestKey(sequence), nil)
	c.replaceObject(catalog.FormatChunkCopyKey(testLog, sequence), nil)
}

// checkLoggedValue returns an error if a new owner accepts a write although the log lacks value.
func (c *testCluster) checkLoggedValue(value string) error {
	successor := c.startOwner("successor", Limits{})
	successor.SetAssignments(successor.makeAssignments(makeShard(testCollection, 1)))
	c.waitForValues(c.startFollower(c.client, testSelector, 1), c.appendValues("later"))
	require.Empty(c, successor.listDamagedKeys())
	if values := c.readValues(); !slices.Contains(values, value) {
		return fmt.Errorf("the log has %q and reports no damage, but %q was acknowledged", values, value)
	}
	return nil
}

func TestStoredEndPrecedesEachAcknowledgementBesideANodeWithoutCopies(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.SetRequiresStoredEnd(true)
		var sequence uint64
		for _, value := range []string{"x", "y", "z"} {
			startTime := time.Now()
			sequence = c.appendValues(value)
			require.Greater(c, c.getStoredEnd(), sequence)
			require.True(c, c.hasCopy(sequence))
			require.Less(c, time.Since(startTime), endInterval/2)
		}
		owner.kill()
		c.loseLastChunk(sequence)
		successor := c.startOwner("b", Limits{})
		successor.SetAssignments(successor.makeAssignments(makeShard(testCollection, 1)))
		c.startFollower(c.client, testSelector, 1)
		c.requireRefusal(successor, sequence)
	})
}

func TestKnownBugLossOfTheLastChunkAndItsCopyIsSilent(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		<-owner.findTerm(testLog).fenceEndStored
		sequence := c.appendValues("x")
		owner.kill()
		c.loseLastChunk(sequence)
		knownbug.ExpectFailure(c, "BUG-2807", c.checkLoggedValue("x"))
	})
}

func TestKnownBugFenceOfAnEarlierReleaseHidesALostChunk(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.SetRequiresStoredEnd(true)
		// A successor of a release before 0.6.0 has found this end. It stores no claim before its fence.
		end := c.readIndex(c.addClient())
		require.Equal(c, end, c.appendValues("x"))
		owner.kill()
		c.replaceObject(formatTestKey(end), nil)
		c.putChunk(end, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: end, OwnerNonce: 1}))
		knownbug.ExpectFailure(c, "BUG-1140", c.checkLoggedValue("x"))
	})
}
