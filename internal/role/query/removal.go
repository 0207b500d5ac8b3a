package query

import (
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/shard"
)

// A dropped partition, a TTL and an expiry cutoff have no log position. On a replica that lags, they would remove rows
// that an earlier write has moved or refreshed. So they apply only once their record is confirmed: the replica has
// applied a read index that it requested after the record's arrival. See journal/search/removal-order.md.

// removalState orders the removals of a replica's collection with its log.
type removalState struct {
	// changes receives a value when the target has a removal that confirmed lacks.
	changes chan struct{}
	// confirmed is the latest confirmed record. replica.mutex guards it, and the stores to appliedEpoch.
	confirmed *seguepb.CollectionRecord
	// appliedEpoch is the schema epoch of the latest confirmed record that the current view reflects.
	appliedEpoch atomic.Uint64
	// requiredRevision bounds the RowRemoval.revision by which the files of the loaded manifest omit rows.
	requiredRevision atomic.Uint64
}

func hasSameRemovals(left, right *seguepb.CollectionRecord) bool {
	return left.GetRowRemoval().GetRevision() == right.GetRowRemoval().GetRevision() &&
		left.GetSchema().GetTtlSeconds() == right.GetSchema().GetTtlSeconds()
}

// buildDefinitionLocked returns the target's record with only the confirmed removals. Its fields must not wait, since
// a log record below the read index can need them.
func (r *replica) buildDefinitionLocked() *seguepb.CollectionRecord {
	latest, confirmed := r.target.collection, r.removals.confirmed
	if latest.GetRowRemoval().GetRevision() <= confirmed.GetRowRemoval().GetRevision() {
		return latest
	}
	definition := proto.CloneOf(latest)
	definition.RowRemoval = confirmed.GetRowRemoval()
	definition.Schema.Partitions = confirmed.GetSchema().GetPartitions()
	definition.Schema.LastPartitionId = confirmed.GetSchema().GetLastPartitionId()
	return definition
}

// followRemovals confirms the records with new removals, until ctx ends.
func (r *replica) followRemovals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.removals.changes:
			r.repeatUntilSuccess(ctx, new(atomic.Pointer[error]), r.confirmTarget)
		}
	}
}

// confirmTarget confirms the record that is the target now. Waiting for each later one could last for ever.
func (r *replica) confirmTarget(ctx context.Context) error {
	r.mutex.Lock()
	next := r.target.collection
	r.mutex.Unlock()
	if err := r.waitForReadIndex(ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	if hasSameRemovals(next, r.target.collection) {
		next = r.target.collection
	}
	if next.GetHeader().GetRevision() > r.removals.confirmed.GetHeader().GetRevision() {
		r.removals.confirmed = next
	}
	r.mutex.Unlock()
	return r.applySchema()
}

// checkRemovals refuses a read that expects an unconfirmed removal, or whose view has files that anticipate one.
// appliedEpoch must have been loaded before view was acquired.
func (r *replica) checkRemovals(view *shard.View, appliedEpoch uint64, request *seguepb.ReadRequest) error {
	if request.GetSchemaEpoch() > appliedEpoch || view.GetRemovalRevision() < r.removals.requiredRevision.Load() {
		return fmt.Errorf("shard %d has yet to apply the writes that precede a partition drop or an expiry", r.shardID)
	}
	return nil
}
