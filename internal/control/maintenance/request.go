package maintenance

import (
	"cmp"
	"context"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/state"
)

// CompactCollection flushes a collection, and requests a merge of each shard into one sorted run. The collection
// is then compacting, under any leader, until no segment holds a row that was deleted or replaced before the call.
func (m *Manager) CompactCollection(
	ctx context.Context, request *seguepb.CollectionRequest,
) (*seguepb.CollectionState, error) {
	if err := m.requestCompaction(ctx, request.GetCollectionId()); err != nil {
		return nil, state.ConvertError(err)
	}
	return m.GetCollectionState(ctx, request)
}

func (m *Manager) requestCompaction(ctx context.Context, collectionID uint64) error {
	if err := m.cluster.WaitForFlush(ctx, collectionID); err != nil {
		return err
	}
	// The lowest flush sequence of a log's shards covers every write that preceded the flush.
	sequences := map[uint32]uint64{}
	err := m.cluster.WaitForIntactCollection(ctx, collectionID, func(collection *state.Collection) bool {
		for _, shard := range collection.Shards {
			log, sequence := shard.Description.GetLog(), shard.GetFlushSequence()
			sequences[log] = min(cmp.Or(sequences[log], sequence), sequence)
		}
		return true
	})
	if err != nil {
		return err
	}
	updateContext, cancel := context.WithTimeout(ctx, state.RecordTimeout)
	defer cancel()
	commitRequest := func(record *seguepb.CollectionRecord) error {
		if record.GetHeader() == nil {
			return fmt.Errorf("collection %d has no record", collectionID)
		}
		return compaction.CommitRequest(record, sequences)
	}
	updated, err := m.cluster.Mirror.UpdateCollection(updateContext, collectionID, commitRequest)
	if err != nil {
		return err
	}
	return m.cluster.WaitForIntactCollection(ctx, collectionID, func(collection *state.Collection) bool {
		if collection.Record.GetHeader().GetRevision() < updated.GetHeader().GetRevision() {
			return false
		}
		for _, shard := range m.collections[collectionID].shards {
			shard.manual = true
		}
		return true
	})
}
