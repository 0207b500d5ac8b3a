package maintenance

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestScrubFindsCorruptFilesThatNothingReads(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		cachedKey := c.createTwoSegments()
		lostKey, data := c.getContents(1, 1).GetSegments()[1].GetFiles()[0].GetKey(), c.readObject(cachedKey)
		c.change(func() { c.cachedFiles = map[string][]byte{cachedKey: data} })
		c.corruptObject(cachedKey)
		c.corruptObject(lostKey)
		time.Sleep(59 * time.Minute)
		require.Empty(t, c.listDamagedKeys(), "a file was read before the first scrub")
		time.Sleep(2 * time.Minute)
		require.Equal(t, data, c.readObject(cachedKey))
		require.Equal(t, []string{lostKey}, c.listDamagedKeys())
	})
}

func TestKnownBugLostSegmentWithoutACopyLosesItsRows(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		key := c.createTwoSegments()
		time.Sleep(settleDelay)
		writtenRows := maps.Clone(c.expected[1])
		c.forgetRows(c.expected[1], c.getContents(1, 1).GetSegments()[0])
		c.replaceObject(key, nil)
		require.Len(t, c.repair().GetRepaired(), 1)
		var rowCount int
		for _, segment := range c.getContents(1, 1).GetSegments() {
			rowCount += len(decodeRows(c.readObject(segment.GetFiles()[0].GetKey())))
		}
		var violation error
		if rowCount < len(writtenRows) {
			violation = fmt.Errorf("the repair kept %d of %d acknowledged rows", rowCount, len(writtenRows))
		}
		knownbug.ExpectFailure(t, "BUG-2802", violation)
	})
}
