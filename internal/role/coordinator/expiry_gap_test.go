package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// measureStampError keeps most clocks a day ahead for duration. It returns how far the write time of a row is ahead
// after their correction.
func (c *testCluster) measureStampError(collectionID uint64, ttl, duration time.Duration) time.Duration {
	setError := c.sendWallClocks()
	c.setTTL(collectionID, ttl)
	setError(24 * time.Hour)
	time.Sleep(duration)
	setError(0)
	// A proxy writes no row below the stored clock.
	return time.Until(time.UnixMilli(c.getTerm().mirror.GetCollection(collectionID).GetRowRemoval().GetClockUnixMs()))
}

func TestExpiryClockGainsATenthAtMostWhileMostClocksAreAhead(t *testing.T) {
	const ttl, duration = 20 * time.Second, 2 * time.Minute
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		require.Less(c, c.measureStampError(items, ttl, duration), duration/10)
		time.Sleep(duration/10 + 2*ttl)
		require.WithinDuration(c, time.Now().Add(-ttl), c.getCutoff(items), ttl/4)
	})
}

func TestExpiredRowsStayRemovedWhileTheExpiryClockCatchesUpWithAGap(t *testing.T) {
	const ttl, step = 20 * time.Second, time.Hour
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		setError := c.sendWallClocks()
		c.setTTL(items, ttl)
		setError(step)
		time.Sleep(2 * ttl)
		c.setTTL(items, 0)
		require.WithinDuration(c, time.Now().Add(step-ttl), c.getCutoff(items), time.Second)
	})
}

func TestKnownBugRowsExpireLateAfterMostClocksWereAhead(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		var violation error
		if stampError := c.measureStampError(items, 20*time.Second, 2*time.Minute); stampError > time.Second {
			violation = fmt.Errorf("a new row expires %v late", stampError)
		}
		knownbug.ExpectFailure(c, "BUG-2801", violation)
	})
}
