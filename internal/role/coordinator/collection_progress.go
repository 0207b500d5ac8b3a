package coordinator

import (
	"context"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// A schema change continues after schemaChangeStoreTimeout, because it must work without etcd.
	schemaChangeStoreTimeout = 500 * time.Millisecond
	// maxRecordCopyBytes is below etcd's default limit of a request.
	maxRecordCopyBytes = 1 << 20
	// maxCopyWriteCount bounds the delay of the logs' ends, which the same loop stores.
	maxCopyWriteCount = 16
)

// collectionProgress keeps in etcd the revision of each collection's record, and a copy of the record as of its last
// schema change or split. Stored rows have the IDs of fields, partitions and shards, so no repair may continue from an
// earlier record.
type collectionProgress struct {
	registry registry
	mirror   *catalog.Mirror
	// slot guards the following fields.
	slot *semaphore.Weighted
	// stored is nil unless etcd is known to have it.
	stored *seguepb.BucketProgress
	// copyChangeCounts has, by collection ID, the schema.CountChanges of each copy that etcd may have, or 0 if unknown.
	copyChangeCounts map[uint64]uint64
}

func newCollectionProgress(
	registry registry,
	mirror *catalog.Mirror,
	inherited *seguepb.BucketProgress,
) *collectionProgress {
	counts := map[uint64]uint64{}
	for collectionID, count := range inherited.GetSchemaChangeCounts() {
		if count > 0 {
			counts[collectionID] = 0
		}
	}
	return &collectionProgress{
		registry:         registry,
		mirror:           mirror,
		slot:             semaphore.NewWeighted(1),
		copyChangeCounts: counts,
	}
}

func formatRecordCopyName(collectionID uint64) string {
	return fmt.Sprintf("collection-records/%d", collectionID)
}

// newMinRevisions takes the result of readBucketProgress. It ignores a copy that it cannot decode.
func newMinRevisions(registry registry, progress *seguepb.BucketProgress) catalog.MinRevisions {
	return catalog.MinRevisions{
		Revisions: progress.GetCollectionRevisions(), SchemaChangeCounts: progress.GetSchemaChangeCounts(),
		ReadCopy: func(ctx context.Context, collectionID uint64) (*seguepb.CollectionRecord, error) {
			data, err := registry.GetValue(ctx, formatRecordCopyName(collectionID))
			if record := new(seguepb.CollectionRecord); err == nil && proto.Unmarshal(data, record) == nil {
				return record, nil
			}
			return nil, err
		},
	}
}

// storeSchemaChange precedes the acknowledgment of a schema change. After a failure, storeChanges repeats it. The
// caller must not hold the catalog's slot, since each call takes schemaChangeStoreTimeout while etcd is down.
func (p *collectionProgress) storeSchemaChange(ctx context.Context, collectionID uint64) {
	ctx, cancel := context.WithTimeout(ctx, schemaChangeStoreTimeout)
	defer cancel()
	if p.slot.Acquire(ctx, 1) != nil {
		return
	}
	defer p.slot.Release(1)
	if p.storeRevisions(ctx) == nil {
		_, _ = p.storeCopy(ctx, collectionID)
	}
}

// storeChanges makes etcd current, except for the copies beyond maxCopyWriteCount. isEtcdEmpty stores everything again.
func (p *collectionProgress) storeChanges(ctx context.Context, isEtcdEmpty bool) error {
	if err := p.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.slot.Release(1)
	if isEtcdEmpty {
		p.stored = nil
		for collectionID := range p.copyChangeCounts {
			p.copyChangeCounts[collectionID] = 0
		}
	}
	if err := p.storeRevisions(ctx); err != nil {
		return err
	}
	// A failed copy must not keep the caller from storing the logs' ends.
	writeCount := 0
	for collectionID := range p.stored.GetSchemaChangeCounts() {
		isWritten, err := p.storeCopy(ctx, collectionID)
		if isWritten {
			writeCount++
		}
		if err != nil || writeCount == maxCopyWriteCount {
			break
		}
	}
	p.deleteUnlistedCopy(ctx)
	return nil
}

// storeRevisions stores node.CollectionProgressValue if it has changed. After a failure it stores it again.
func (p *collectionProgress) storeRevisions(ctx context.Context) error {
	revisions, counts := map[uint64]uint64{}, map[uint64]uint64{}
	for _, collectionID := range p.mirror.GetDirectory().GetCollections() {
		if revision := p.mirror.GetMinRevision(collectionID); revision != 0 {
			revisions[collectionID] = revision
			if count, isKnown := p.mirror.GetMinSchemaChangeCount(collectionID); isKnown {
				counts[collectionID] = count
			}
		}
	}
	if p.stored != nil && maps.Equal(revisions, p.stored.CollectionRevisions) &&
		maps.Equal(counts, p.stored.SchemaChangeCounts) {
		return nil
	}
	p.stored = nil
	progress := &seguepb.BucketProgress{CollectionRevisions: revisions, SchemaChangeCounts: counts}
	data, err := proto.Marshal(progress)
	if err == nil {
		err = p.registry.PutValue(ctx, node.CollectionProgressValue, data)
	}
	if err == nil {
		p.stored = progress
	}
	return err
}

// storeCopy stores a collection's record if it has the stored count, and etcd lacks that.
func (p *collectionProgress) storeCopy(ctx context.Context, collectionID uint64) (isWritten bool, _ error) {
	count := p.stored.GetSchemaChangeCounts()[collectionID]
	if count == p.copyChangeCounts[collectionID] {
		return false, nil
	}
	record := p.mirror.GetCollection(collectionID)
	if schema.CountChanges(record) != count {
		return false, nil
	}
	data, err := proto.Marshal(record)
	if isWritten = err == nil && len(data) <= maxRecordCopyBytes; isWritten {
		err = p.registry.PutValue(ctx, formatRecordCopyName(collectionID), data)
	}
	if err == nil {
		p.copyChangeCounts[collectionID] = count
	}
	return isWritten, err
}

// deleteUnlistedCopy deletes the copy of one collection that has been purged.
func (p *collectionProgress) deleteUnlistedCopy(ctx context.Context) {
	if p.mirror.CheckIntact(0) != nil {
		return
	}
	for collectionID := range p.copyChangeCounts {
		if _, isListed := p.stored.GetCollectionRevisions()[collectionID]; !isListed {
			if p.registry.DeleteValue(ctx, formatRecordCopyName(collectionID)) == nil {
				delete(p.copyChangeCounts, collectionID)
			}
			return
		}
	}
}
