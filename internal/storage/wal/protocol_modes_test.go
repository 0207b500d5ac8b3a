package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithAndWithoutCopies runs test for chunks with copies, and for chunks that only the stored end acknowledges.
func runWithAndWithoutCopies(t *testing.T, test func(c *testCluster, hasCopies bool)) {
	runBothModes(t, "copies", test)
}

// runWithAndWithoutClaims runs test for an owner that respects a successor's claim, and for one that knows no claims.
func runWithAndWithoutClaims(t *testing.T, test func(c *testCluster, hasClaims bool)) {
	runBothModes(t, "claims", test)
}

func runBothModes(t *testing.T, name string, test func(c *testCluster, isEnabled bool)) {
	for _, isEnabled := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s=%t", name, isEnabled), func(t *testing.T) {
			runCluster(t, func(c *testCluster) { test(c, isEnabled) })
		})
	}
}

// letOwnerPassClaim lets owner write at and above the claimed sequence. It returns the number of fences that owner adds:
// one that respects the claim starts a new term.
func (c *testCluster) letOwnerPassClaim(owner *testOwner, sequence uint64, hasClaims bool) (fenceCount uint64) {
	if !hasClaims {
		c.deleteClaim(sequence)
		return 0
	}
	owner.fresh.Store(true)
	return 1
}

// requireStoredEnd allows the delay of a periodic update only if copies have acknowledged the chunks.
func (c *testCluster) requireStoredEnd(expected uint64, hasCopies bool) {
	if hasCopies {
		time.Sleep(2 * endInterval)
	}
	require.Equal(c, expected, c.getStoredEnd())
}
