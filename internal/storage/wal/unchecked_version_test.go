package wal

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// A client without Config.RefreshGate acts like a proxy up to 0.7.0, and the owner like one of d58eb88 or cb30d00.
func TestKnownBugEarlierProxyThatHasMissedADowngradeLogsANewerRecord(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.installMockGate().storedVersion.Store(1)
		c.client.config.RefreshGate = nil
		c.startUncheckingOwner("a")
		var violation error
		if err := c.appendIf(c.acquireToken(makeWriteOfVersion("x", 2))); err == nil {
			violation = errors.New("a record of version 2 is logged after the downgrade to version 1")
		} else {
			require.ErrorIs(c, err, ErrVersionRefused)
		}
		knownbug.ExpectFailure(c, "BUG-2826", violation)
	})
}
