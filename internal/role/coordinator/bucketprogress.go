package coordinator

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
)

const bucketProgressInterval = 250 * time.Millisecond

// recordBucketProgress keeps node.BucketProgressValue current until the term ends.
func (t *term) recordBucketProgress() {
	for syncutil.Sleep(t.ctx, bucketProgressInterval) {
		if err := t.storeBucketProgress(); err != nil {
			t.logger.Debug("cannot store the bucket's progress in etcd", "error", err)
		}
	}
}

// storeBucketProgress also replaces higher values, because a repair can lower them.
func (t *term) storeBucketProgress() error {
	stored := &seguepb.BucketProgress{}
	data, err := t.registry.GetValue(t.ctx, node.BucketProgressValue)
	if err == nil {
		err = proto.Unmarshal(data, stored)
	}
	if err != nil {
		return err
	}
	if data == nil {
		// etcd may have come back empty.
		t.storedCollectionRevisions = nil
	}
	if err := t.storeCollectionRevisions(); err != nil {
		return err
	}
	progress := t.scheduler.getBucketProgress()
	progress.ClusterRevision = t.keeper.GetCluster().GetHeader().GetRevision()
	progress.DirectoryRevision = t.mirror.GetDirectory().GetHeader().GetRevision()
	if proto.Equal(progress, stored) {
		return nil
	}
	if data, err = proto.Marshal(progress); err != nil {
		return err
	}
	return t.registry.PutValue(t.ctx, node.BucketProgressValue, data)
}

// storeCollectionRevisions stores node.CollectionProgressValue if it has changed. After a failure it stores it again.
func (t *term) storeCollectionRevisions() error {
	revisions := map[uint64]uint64{}
	for _, collectionID := range t.mirror.GetDirectory().GetCollections() {
		if record := t.mirror.GetCollection(collectionID); record != nil {
			revisions[collectionID] = record.GetHeader().GetRevision()
		}
	}
	if t.storedCollectionRevisions != nil && maps.Equal(revisions, t.storedCollectionRevisions) {
		return nil
	}
	t.storedCollectionRevisions = nil
	data, err := proto.Marshal(&seguepb.BucketProgress{CollectionRevisions: revisions})
	if err == nil {
		err = t.registry.PutValue(t.ctx, node.CollectionProgressValue, data)
	}
	if err == nil {
		t.storedCollectionRevisions = revisions
	}
	return err
}

// getBucketProgress returns the reported ends of the logs.
func (s *scheduler) getBucketProgress() *seguepb.BucketProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := &seguepb.BucketProgress{}
	for log := range s.logs {
		progress.LogEndSequences = append(progress.LogEndSequences, s.logs[log].reportedEnd)
	}
	return progress
}
