package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// checkAppendsDuringKeyStall stalls each request for the key that formatKey returns for the log's next sequence. It
// returns an error if two appends take longer than maxAppendDuration together. Both must succeed in any case.
func (c *testCluster) checkAppendsDuringKeyStall(formatKey func(log uint32, sequence uint64) string) error {
	const stallDuration, maxAppendDuration = 6 * time.Second, 2 * time.Second
	owner := c.startOwner("a", Limits{})
	stalledKey := formatKey(testLog, c.appendValues("x")+1)
	startTime := time.Now()
	time.AfterFunc(
		stallDuration,
		owner.blockRequests(func(request objstore.Request) bool { return request.Key == stalledKey }),
	)
	c.appendValues("y", "z")
	appendDuration := time.Since(startTime)

	time.Sleep(stallDuration)
	require.Equal(c, []string{"x", "y", "z"}, c.readValues())
	if appendDuration > maxAppendDuration {
		return fmt.Errorf("two appends took %s while only key %s stalled for %s",
			appendDuration, stalledKey, stallDuration)
	}
	return nil
}

func TestStalledKeyOfAnotherLogDelaysNoAppend(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		require.NoError(c, c.checkAppendsDuringKeyStall(func(log uint32, sequence uint64) string {
			return catalog.FormatChunkKey(log+1, sequence)
		}))
	})
}

func TestKnownBugOneStalledKeyStallsItsLog(t *testing.T) {
	for name, formatKey := range map[string]func(uint32, uint64) string{
		"chunk": catalog.FormatChunkKey,
		// The stored end replaces a slow copy only after a GET of the copy's key has found no claim.
		"copy": catalog.FormatChunkCopyKey,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				knownbug.ExpectFailure(c, "BUG-2821", c.checkAppendsDuringKeyStall(formatKey))
			})
		})
	}
}
