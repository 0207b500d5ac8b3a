package query

import (
	"context"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/query/shard"
)

// checkSchemaEpoch refuses a read whose fields or dropped partitions view lacks. It also refuses a strong read of an
// outdated proxy, whose result would omit acknowledged values: a partial upsert would then overwrite them.
func (r *replica) checkSchemaEpoch(view *shard.View, request *seguepb.ReadRequest) error {
	epoch, requestedEpoch := view.GetSchema().GetEpoch(), request.GetSchemaEpoch()
	if epoch == requestedEpoch || epoch > requestedEpoch && !request.GetStrong() {
		return nil
	}
	if epoch < requestedEpoch {
		syncutil.Notify(r.schemaRequests)
	}
	return fmt.Errorf("shard %d has schema epoch %d, and the proxy has %d", r.shardID, epoch, requestedEpoch)
}

// followSchema applies each new schema without waiting for a load, until ctx ends.
func (r *replica) followSchema(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.schemaChanges:
			if err := r.applySchema(); err != nil {
				r.logger.Warn("cannot apply the schema; the next load retries", "error", err)
			}
		case <-r.schemaRequests:
			// The record would arrive with the next directive, but the node may have no leader.
			go r.fetchRequestedSchema(ctx)
		}
	}
}

func (r *replica) fetchRequestedSchema(ctx context.Context) {
	if r.isFetchingSchema.CompareAndSwap(false, true) {
		defer r.isFetchingSchema.Store(false)
		// After a failure, the next refused read starts another attempt.
		_ = r.fetchSchema(ctx)
	}
}

func (r *replica) applySchema() error {
	r.mutex.Lock()
	definition, confirmedEpoch := r.buildDefinitionLocked(), r.removals.confirmed.GetSchema().GetEpoch()
	r.mutex.Unlock()
	r.index.ExtendSchema(definition.GetSchema())
	if err := r.shard.ApplyDefinition(definition); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removals.appliedEpoch.Store(max(r.removals.appliedEpoch.Load(), confirmedEpoch))
	return nil
}

// fetchSchema applies the schema in the bucket.
func (r *replica) fetchSchema(ctx context.Context) error {
	collection, err := r.env.Catalog.ReadCollection(ctx, r.selector.CollectionID)
	if err != nil {
		return err
	}
	r.offerTarget(collection, nil)
	return r.applySchema()
}

// fetchLaterSchema returns failure if the collection has no schema after that of epoch.
func (r *replica) fetchLaterSchema(ctx context.Context, epoch uint64, failure error) error {
	err := r.applySchema()
	if err == nil && r.shard.GetSchemaEpoch() == epoch {
		err = r.fetchSchema(ctx)
	}
	if err == nil && r.shard.GetSchemaEpoch() == epoch {
		return failure
	}
	return err
}
