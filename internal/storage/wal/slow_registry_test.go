package wal

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

// slowRegistry delays RecordSuccessor, as an earlier batch of swaps does on a slow store.
type slowRegistry struct{ bucketRegistry }

func (r slowRegistry) RecordSuccessor(
	ctx context.Context, log uint32, waitForFence func(context.Context) error,
) (func() bool, error) {
	if !syncutil.Sleep(ctx, 2*releaseWaitTimeout) {
		return nil, ctx.Err()
	}
	return r.bucketRegistry.RecordSuccessor(ctx, log, waitForFence)
}

func TestKnownBugBucketOutageAfterAHandoverWithASlowRecordStopsReads(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.prepareHandover()
		successor.config.Owners = slowRegistry{bucketRegistry{store: successor.store}}
		c.assignLog(successor, previous, successor)
		c.waitUntil("the successor has a term", func() bool { return successor.findTerm(testLog) != nil })
		<-successor.findTerm(testLog).active
		for _, process := range []*testProcess{previous.testProcess, successor.testProcess, c.client.testProcess} {
			process.bucketDown.Store(true)
		}
		time.Sleep(3 * leaseDuration)
		ctx, cancel := context.WithTimeout(c.ctx, leaseDuration)
		defer cancel()
		_, err := c.client.ReadIndex(ctx, testLog)
		if err != nil {
			err = fmt.Errorf("no read index in the outage: %w", err)
		}
		knownbug.ExpectFailure(c, "BUG-3020", err)
	})
}
