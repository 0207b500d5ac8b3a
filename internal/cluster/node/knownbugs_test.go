package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestKnownBugDuplicateOfAPausedNodeStarts(t *testing.T) {
	f := newFixture(t)
	f.registerPeer(f.config.ID, feature.PeerService)
	f.startNode()
	var violation error
	select {
	case <-f.started:
		violation = errors.New("a node has started with the ID of a registered node that does not answer")
	case err := <-f.result:
		require.ErrorIs(t, err, ErrDuplicateID)
	}
	knownbug.ExpectFailure(t, "BUG-320", violation)
}
