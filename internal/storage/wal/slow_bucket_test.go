package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestNewOwnerGetsALeaseFromABucketThatIsSlowerThanTheLease(t *testing.T) {
	for _, latency := range []time.Duration{leaseDuration * 6 / 10, leaseDuration} {
		runCluster(t, func(c *testCluster) {
			previous := c.startOwner("a", Limits{})
			sequence := c.appendValues("1")
			previous.kill()
			owner := c.addOwner("b", Limits{})
			owner.setInterceptor(func(ctx context.Context, _ objstore.Request, apply func() error) error {
				select {
				case <-time.After(latency + time.Millisecond):
					return apply()
				case <-ctx.Done():
					return ctx.Err()
				}
			})
			c.assignLog(owner, owner)
			owner.waitUntilActive()
			c.waitUntil("the owner states the end", func() bool { return owner.getStatedEnd() > sequence })

			c.startOwner("c", Limits{})
			require.Zero(c, owner.getStatedEnd())
		})
	}
}
