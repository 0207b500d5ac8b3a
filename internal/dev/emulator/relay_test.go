package emulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedAddressRestrictsTheDelayToOneTarget(t *testing.T) {
	r := &relay{nodes: map[string]RelayedNode{
		"proxy": {Partition: Partition{Delay: time.Second, DelayedAddress: "owner"}},
		"slow":  {Partition: Partition{Delay: time.Second}},
	}}
	require.Equal(t, time.Second, r.getDelay("proxy", "owner"))
	require.Zero(t, r.getDelay("proxy", "slow"))
	require.Zero(t, r.getDelay("owner", "owner"))
	require.Equal(t, time.Second, r.getDelay("slow", "owner"))
}
