package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadDoesNotPauseForItsOwnThreads(t *testing.T) {
	require.False(t, isSaturatedByOthers(7, 5, 5), "a load and two other threads on a machine with 5 processors")
	require.True(t, isSaturatedByOthers(7, 0, 5))
	require.True(t, isSaturatedByOthers(26, 5, 32), "a load beside other nodes")
	require.False(t, isSaturatedByOthers(20, 5, 32))
}
