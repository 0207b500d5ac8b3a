package wal

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// bucketRegistry needs as many round trips to the bucket as the real one.
type bucketRegistry struct {
	store objstore.Store
	// successorError, if set, fails RecordSuccessor.
	successorError error
}

func (r bucketRegistry) RecordOwner(
	ctx context.Context, _ uint32, checkOwnership func(context.Context) error,
) (func() bool, error) {
	read := func(ctx context.Context) error {
		_, _, err := objstore.Read(ctx, r.store, "owners")
		return ignoreDamage(err)
	}
	for _, step := range []func(context.Context) error{read, checkOwnership, read, read} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return func() bool { return true }, nil
}

func (r bucketRegistry) RecordSuccessor(
	ctx context.Context, log uint32, waitForFence func(context.Context) error,
) (func() bool, error) {
	if r.successorError != nil {
		return nil, r.successorError
	}
	return r.RecordOwner(ctx, log, waitForFence)
}

// prepareHandover returns an owner with a confirmed key and a record, and a node without a log.
func (c *testCluster) prepareHandover() (previous, successor *testOwner) {
	previous, successor = c.addOwner("a", Limits{}), c.addOwner("b", Limits{})
	for _, owner := range []*testOwner{previous, successor} {
		owner.config.Owners = bucketRegistry{store: owner.store}
	}
	c.assignLog(previous, previous)
	c.appendValues("x")
	time.Sleep(2 * housekeepingInterval)
	return previous, successor
}

func TestBucketOutageAtAnyStepOfAHandoverStopsNoRead(t *testing.T) {
	for delay := storeLatency / 2; delay < 16*storeLatency; delay += storeLatency {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				previous, successor := c.prepareHandover()
				setOutage := func(isDown bool) {
					for _, process := range []*testProcess{previous.testProcess, successor.testProcess, c.client.testProcess} {
						process.bucketDown.Store(isDown)
					}
				}
				c.assignLog(successor, previous, successor)
				time.Sleep(delay)
				setOutage(true)
				for range 3 {
					time.Sleep(3 * leaseDuration)
					ctx, cancel := context.WithTimeout(c.ctx, leaseDuration)
					end, err := c.client.ReadIndex(ctx, testLog)
					cancel()
					require.NoError(c, err)
					require.GreaterOrEqual(c, end, uint64(3))
				}
				setOutage(false)
				c.appendValues("y")
				require.Zero(c, previous.getStatedEnd())
			})
		})
	}
}

func TestHandoverWaitsAtMostOneRoundTripForTheRecordOfItsSuccessor(t *testing.T) {
	measureHandover := func(setRegistry func(*testOwner)) (duration time.Duration) {
		runCluster(t, func(c *testCluster) {
			previous, successor := c.prepareHandover()
			setRegistry(successor)
			startTime := time.Now()
			c.assignLog(successor, previous, successor)
			successor.waitUntilActive()
			duration = time.Since(startTime).Round(storeLatency)
		})
		return duration
	}
	baseline := measureHandover(func(owner *testOwner) { owner.config.Owners = nil })
	require.Equal(t, baseline, measureHandover(func(*testOwner) {}))
	require.Equal(t, baseline+storeLatency, measureHandover(func(owner *testOwner) {
		owner.config.Owners = bucketRegistry{owner.store, errors.New("another process is listed")}
	}))
}

func TestInheritedKeyRenewsNoLeaseAfterAnotherOwnerHasChangedIt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.prepareHandover()
		// The successor's own write of the key follows that of a third owner, and the bucket cannot confirm it.
		previous.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "FinishHandover" {
				successor.bucketDown.Store(true)
				c.setKey(formatKeyName(testLog), []byte("value c"))
			}
			return handle()
		})
		c.assignLog(successor, previous, successor)
		successor.waitUntilActive()
		time.Sleep(leaseDuration + leaseMargin)
		require.Zero(c, successor.getStatedEnd())
	})
}
