package wal

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestLeaseOfAnOwnerThatIsDownExpiresDuringTheValidation(t *testing.T) {
	const validationDuration = 700 * time.Millisecond
	for _, replacesEtcd := range []bool{false, true} {
		runCluster(t, func(c *testCluster) {
			previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
			time.Sleep(housekeepingInterval)
			// It renews its lease only through etcd.
			previous.bucketDown.Store(true)
			previousKey, err := previous.GetValue(c.ctx, formatKeyName(testLog))
			require.NoError(c, err)
			var hasReadDirectory atomic.Bool
			successor.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
				if request.Key == catalog.DirectoryKey && !hasReadDirectory.Swap(true) {
					time.Sleep(validationDuration)
					if replacesEtcd {
						c.setKey(formatKeyName(testLog), previousKey)
					}
				}
				return apply()
			})
			assignments, startTime := successor.makeAssignments(), time.Now()
			assignments[0].PreviousOwnerDown = true
			successor.SetAssignments(assignments)
			successor.waitUntilActive()
			expected := leaseDuration + leaseMargin
			if replacesEtcd {
				expected += validationDuration
			}
			require.InDelta(c, expected, time.Since(startTime), float64(2*time.Millisecond))
			require.Zero(c, previous.getStatedEnd())
		})
	}
}

func TestClientAwaitsAnOwnerOnlyDuringATakeover(t *testing.T) {
	for _, injectFault := range []func(*testOwner){(*testOwner).kill, (*testOwner).pause} {
		runCluster(t, func(c *testCluster) {
			owner := c.startOwner("a", Limits{})
			c.appendValues("x")
			time.Sleep(time.Second)
			require.False(c, c.client.IsAwaitingOwner(testLog))
			injectFault(owner)
			result := c.startAppend("y")
			time.Sleep(2 * statusMaxAge)
			require.True(c, c.client.IsAwaitingOwner(testLog))
			c.startOwner("b", Limits{})
			require.NoError(c, <-result)
			require.False(c, c.client.IsAwaitingOwner(testLog))
		})
	}
}
