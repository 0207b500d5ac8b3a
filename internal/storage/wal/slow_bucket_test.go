package wal

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestNewOwnerGetsALeaseFromABucketThatIsSlowerThanTheLease(t *testing.T) {
	for _, latency := range []time.Duration{leaseDuration * 6 / 10, leaseDuration, leaseDuration * 3 / 2} {
		runCluster(t, func(c *testCluster) {
			previous := c.startOwner("a", Limits{})
			sequence := c.appendValues("1")
			previous.kill()
			owner := c.addOwner("b", Limits{})
			owner.setCancellableLatency(latency + time.Millisecond)
			c.assignLog(owner, owner)
			owner.waitUntilActive()
			c.waitUntil("the owner states the end", func() bool { return owner.getStatedEnd() > sequence })

			c.startOwner("c", Limits{})
			require.Zero(c, owner.getStatedEnd())
		})
	}
}

func TestKnownBugTakeoverStallsAtALatencyOfTwoSeconds(t *testing.T) {
	var err error
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{}).kill()
		owner := c.addOwner("b", Limits{})
		owner.setCancellableLatency(2*time.Second + time.Millisecond)
		c.assignLog(owner, owner)
		time.Sleep(2 * time.Minute)
		if owner.getStatedEnd() == 0 {
			err = errors.New("the owner states no end after 2 minutes")
		}
		owner.setLatency(storeLatency)
		owner.waitUntilActive()
	})
	knownbug.ExpectFailure(t, "BUG-733", err)
}

func (o *testOwner) setCancellableLatency(latency time.Duration) {
	o.setInterceptor(func(ctx context.Context, _ objstore.Request, apply func() error) error {
		select {
		case <-time.After(latency):
			return apply()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}
