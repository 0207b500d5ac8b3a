package node

import (
	"context"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const probeCollectionInterval = 5 * time.Minute

// checkStore waits for the bucket, and returns objstore.ErrUnsafeStore if the store cannot keep the data safe.
func (p *process) checkStore(ctx context.Context) error {
	monitor := p.newStoreMonitor()
	check := func() error {
		if err := p.store.Check(ctx); err != nil {
			_, err = monitor.confirmFailure(ctx, err)
			return err
		}
		return monitor.checkMarker(ctx)
	}
	return p.retryWithWarning(ctx, "the bucket is unavailable; retrying", check)
}

// collectProbes deletes abandoned probes until ctx ends.
func (p *process) collectProbes(ctx context.Context) {
	collector := objstore.ProbeCollector{Store: p.store}
	for {
		if err := collector.DeleteAbandoned(ctx); err != nil && ctx.Err() == nil {
			p.env.Logger.Warn("cannot delete abandoned probes", "error", err)
		}
		if !syncutil.Sleep(ctx, probeCollectionInterval) {
			return
		}
	}
}
