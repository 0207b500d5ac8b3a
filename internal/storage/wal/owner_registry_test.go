package wal

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testRegistry lists an owner that passes its check, unless isClaimed is set.
type testRegistry struct {
	isClaimed   atomic.Bool
	recordCount atomic.Int64
}

func (r *testRegistry) RecordOwner(
	ctx context.Context, _ uint32, checkOwnership func(context.Context) error,
) (func() bool, error) {
	if r.isClaimed.Load() {
		return nil, errInjected
	}
	r.recordCount.Add(1)
	return func() bool { return !r.isClaimed.Load() }, checkOwnership(ctx)
}

func (c *testCluster) addRegisteredOwner(name string) (*testOwner, *testRegistry) {
	owner, registry := c.addOwner(name, Limits{}), &testRegistry{}
	owner.config.Owners = registry
	return owner, registry
}

func TestKeyRenewsTheLeaseOnlyOfARecordedOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, registry := c.addRegisteredOwner("a")
		registry.isClaimed.Store(true)
		c.assignLog(owner, owner)
		for _, isClaimed := range []bool{true, false, true} {
			registry.isClaimed.Store(isClaimed)
			owner.bucketDown.Store(false)
			time.Sleep(2 * housekeepingInterval)
			require.NotZero(c, owner.getStatedEnd())
			owner.bucketDown.Store(true)
			time.Sleep(2 * leaseDuration)
			require.Equal(c, isClaimed, owner.getStatedEnd() == 0)
		}
		require.EqualValues(c, 1, registry.recordCount.Load())
	})
}

func TestOwnerIsRecordedOnlyAfterItHasChangedTheKey(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, registry := c.addRegisteredOwner("a")
		owner.etcdDown.Store(true)
		c.assignLog(owner, owner)
		c.appendValues("x")
		time.Sleep(time.Minute)
		require.Zero(c, registry.recordCount.Load())
		owner.etcdDown.Store(false)
		time.Sleep(housekeepingInterval)
		require.EqualValues(c, 1, registry.recordCount.Load())
	})
}
