package shard_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/query/shard"
)

// checkOrderedCodes finishes the background work of replica, and returns an error if it then lacks the ordered codes.
func (c *testCluster) checkOrderedCodes(replica *shard.Replica) error {
	require.NoError(c.t, replica.PrepareSegments(c.t.Context()))
	c.updateIndex(replica)
	if c.findOrderedCodes(replica) == nil {
		return errors.New("the loaded replica lacks the ordered codes for a search with a filter on serial")
	}
	return nil
}

func TestKnownBugReplicaThatWasNeverSearchedLacksItsOrderedCodes(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	violation := c.checkOrderedCodes(replica)
	c.searchWithFilter(replica, "serial > 5")
	require.NoError(t, c.checkOrderedCodes(replica), "the first search must start the build")
	knownbug.ExpectFailure(t, "BUG-2819", violation)
}
