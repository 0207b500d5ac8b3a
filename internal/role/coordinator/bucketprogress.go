package coordinator

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
)

const bucketProgressInterval = 250 * time.Millisecond

// readBucketProgress returns what earlier leaders have stored in etcd, with the revision of the directory at key 0
// of CollectionRevisions. It ignores a value that it cannot decode, which the term then replaces.
func (c *coordinator) readBucketProgress(ctx context.Context) (*seguepb.BucketProgress, error) {
	progress := &seguepb.BucketProgress{CollectionRevisions: map[uint64]uint64{}}
	for _, name := range []string{node.BucketProgressValue, node.CollectionProgressValue} {
		data, err := c.registry.GetValue(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("read the etcd value %q: %w", name, err)
		}
		if part := new(seguepb.BucketProgress); proto.Unmarshal(data, part) == nil {
			proto.Merge(progress, part)
		}
	}
	progress.CollectionRevisions[0] = progress.GetDirectoryRevision()
	return progress, nil
}

// restoreReportedEnds takes the ends that the logs' owners have reported to earlier leaders.
func (s *scheduler) restoreReportedEnds(endSequences []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for log := range min(len(s.logs), len(endSequences)) {
		s.logs[log].reportedEnd = endSequences[log]
	}
}

// recordBucketProgress keeps node.BucketProgressValue current until the term ends.
func (t *term) recordBucketProgress() {
	for syncutil.Sleep(t.ctx, bucketProgressInterval) {
		if err := t.storeBucketProgress(); err != nil {
			t.logger.Debug("cannot store the bucket's progress in etcd", "error", err)
		}
	}
}

// storeBucketProgress also replaces higher revisions, because a repair can lower them.
func (t *term) storeBucketProgress() error {
	stored := &seguepb.BucketProgress{}
	data, err := t.registry.GetValue(t.ctx, node.BucketProgressValue)
	if err == nil {
		err = proto.Unmarshal(data, stored)
	}
	if err != nil {
		return err
	}
	if err := t.collectionProgress.storeChanges(t.ctx, data == nil); err != nil {
		return err
	}
	progress := t.scheduler.getBucketProgress()
	progress.ClusterRevision = t.keeper.GetCluster().GetHeader().GetRevision()
	progress.DirectoryRevision = t.mirror.GetMinRevision(0)
	if proto.Equal(progress, stored) {
		return nil
	}
	if data, err = proto.Marshal(progress); err != nil {
		return err
	}
	return t.registry.PutValue(t.ctx, node.BucketProgressValue, data)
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
