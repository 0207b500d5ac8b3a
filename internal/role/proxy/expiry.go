package proxy

import (
	"context"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/clustertime"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	clockCheckInterval = 250 * time.Millisecond
	// maxClockErrorMs keeps the jitter of the estimate from replacing the routing table.
	maxClockErrorMs = 20
)

// followClock keeps the cluster time in the routes current until ctx ends.
func (r *router) followClock(ctx context.Context, clock *clustertime.Clock) {
	for syncutil.Sleep(ctx, clockCheckInterval) {
		r.applyClockEstimate(clock.GetEstimate())
	}
}

// applyClockEstimate follows the first routing. Without an estimate, the routes use the wall clock.
func (r *router) applyClockEstimate(estimate *clustertime.Estimate) {
	var originUnixMs int64
	if estimate != nil {
		originUnixMs = estimate.OriginUnixMs
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if max(originUnixMs-r.clockOriginUnixMs, r.clockOriginUnixMs-originUnixMs) > maxClockErrorMs {
		r.clockOriginUnixMs = originUnixMs
		r.installTableLocked(r.table.Load().names)
	}
}

// computeExpiryBound returns the latest write time of an expired row, or 0 if collection has no TTL.
func computeExpiryBound(collection *milvusapi.Collection) (boundUnixMs int64) {
	if ttlSeconds := collection.GetCollection().GetSchema().GetTtlSeconds(); ttlSeconds > 0 {
		return milvusapi.ReadClusterTime(collection) - 1000*ttlSeconds
	}
	return 0
}

// omitExpiredRows restricts the filter of options to the rows whose TTL has not ended.
func omitExpiredRows(collection *milvusapi.Collection, options milvusapi.ReadOptions) milvusapi.ReadOptions {
	boundUnixMs := computeExpiryBound(collection)
	if options.Pin != nil {
		boundUnixMs = getPinState(options.Pin).expiryBoundUnixMs
	}
	options.Filter = filter.ApplyExpiryBound(collection.GetCollection().GetSchema(), options.Filter, boundUnixMs)
	return options
}
