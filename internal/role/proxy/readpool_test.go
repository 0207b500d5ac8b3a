package proxy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReusedReadThatEndsInTheQueueHasNoCallsOfItsPredecessor(t *testing.T) {
	r := &read{reusedMemory: reusedMemory{shards: make([]shardState, 1)}}
	r.addCall(nil, 0).state = callFailed
	// As in finishRead, this leaves nil in r.calls.
	require.Empty(t, slices.DeleteFunc(r.calls, func(c *call) bool { return c.state != callAccepted }))

	r.resetForReuse()
	require.Equal(t, unknownNodeLoad, r.getNodeLoad())
	require.Empty(t, r.shards)
}
