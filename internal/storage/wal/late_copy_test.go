package wal

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

var lateCopyValue = strings.Repeat("x", maxCopiedChunkBytes)

// startOwnerWithStalledEnd stalls each request for a stored end until the call of resume.
func (c *testCluster) startOwnerWithStalledEnd() (owner *testOwner, resume func()) {
	owner = c.startOwner("a", Limits{})
	<-owner.findTerm(testLog).fenceEndStored
	return owner, owner.blockRequests(func(request objstore.Request) bool {
		return strings.HasPrefix(request.Key, catalog.SpanEndsPrefix)
	})
}

func TestStalledStoredEndStallsNoAppend(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		_, resume := c.startOwnerWithStalledEnd()
		defer time.AfterFunc(6*time.Second, resume).Stop()
		values := []string{lateCopyValue, "y", lateCopyValue + "z"}
		for _, value := range values {
			startTime := time.Now()
			c.appendValues(value)
			require.Less(c, time.Since(startTime), leaseDuration/2)
		}
		require.Equal(c, values, c.readValues())
	})
}

func TestSuccessorRestoresALostChunkFromItsLateCopy(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, _ := c.startOwnerWithStalledEnd()
		sequence := c.appendValues(lateCopyValue)
		require.LessOrEqual(c, c.getStoredEnd(), sequence)
		owner.kill()
		c.replaceObject(formatTestKey(sequence), nil)
		require.NoError(c, c.checkLoggedValue(lateCopyValue))
	})
}

func TestLateCopyOfAClaimedSequenceAcknowledgesNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, _ := c.startOwnerWithStalledEnd()
		term := owner.findTerm(testLog)
		claimKey := catalog.FormatChunkCopyKey(testLog, term.getEnd())
		require.NoError(c, objstore.Create(c.ctx, term.bucket.store, claimKey, []byte(claimObject), nil))
		result := c.startAppend(lateCopyValue)
		time.Sleep(2 * leaseDuration)
		require.Empty(c, result)
	})
}

func TestTimelyStoredEndCausesNoLateCopy(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		sequence := c.appendValues(lateCopyValue)
		time.Sleep(2 * leaseDuration)
		require.False(c, c.hasCopy(sequence))
	})
}
