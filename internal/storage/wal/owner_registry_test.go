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

func (r *testRegistry) RecordSuccessor(
	ctx context.Context, log uint32, waitForFence func(context.Context) error,
) (func() bool, error) {
	return r.RecordOwner(ctx, log, waitForFence)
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

// replacedEtcd still answers, and has no key of its successor. Like membership.Client, it refuses the writes of a
// process that has read the cluster record since the replacement.
type replacedEtcd struct{ isReplacementKnown func() bool }

func (replacedEtcd) GetValue(context.Context, string) ([]byte, error) { return []byte("value"), nil }

func (e replacedEtcd) SwapValue(context.Context, string, []byte) ([]byte, error) {
	if e.isReplacementKnown() {
		return nil, errInjected
	}
	return []byte("value"), nil
}

// A node that was paused with an assignment must not take a write to the previous etcd for the end of the owner's lease.
func TestNodeThatResumesOnAReplacedEtcdTakesNoLog(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		time.Sleep(2 * housekeepingInterval)
		owner.bucketDown.Store(true)
		resumed := c.addOwner("b", Limits{})
		resumed.config.Keys = replacedEtcd{func() bool { return resumed.gateCheckCount.Load() > 0 }}
		c.assignLog(resumed, resumed)
		for range 100 {
			time.Sleep(leaseMargin)
			require.NotZero(c, owner.getStatedEnd(), "the current etcd renews this lease")
			require.False(c, resumed.isActive())
		}
	})
}
