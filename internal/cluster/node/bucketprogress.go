package node

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// BucketProgressValue names the seguepb.BucketProgress that the leader keeps in etcd.
const BucketProgressValue = "bucket-progress"

// CollectionProgressValue names the seguepb.BucketProgress that has only the revisions of the collection records.
const CollectionProgressValue = "collection-progress"

// checkBucketProgress returns ErrBucketCopy if the bucket lacks a change that a leader has recorded in etcd.
func (p *process) checkBucketProgress(ctx context.Context) error {
	err := p.findMissingChange(ctx)
	if errors.Is(err, catalog.ErrOutdatedBucket) {
		return fmt.Errorf("%w: %w, which this etcd's nodes have written; check --s3-endpoint. To continue without "+
			"the later writes, as after a restore from a backup, start an empty etcd, %s", ErrBucketCopy, err, acceptanceSteps)
	}
	return err
}

func (p *process) findMissingChange(ctx context.Context) error {
	const readConcurrency = 64
	progress, err := p.readProgress(ctx, BucketProgressValue)
	if progress == nil {
		return err
	}
	collectionProgress, err := p.readProgress(ctx, CollectionProgressValue)
	if err != nil {
		return err
	}
	bucket := p.env.Catalog
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	group.Go(func() error { return bucket.CheckClusterRevision(ctx, progress.GetClusterRevision()) })
	group.Go(func() error { return bucket.CheckDirectoryRevision(ctx, progress.GetDirectoryRevision()) })
	for log, endSequence := range progress.GetLogEndSequences() {
		group.Go(func() error { return p.checkLogEnd(ctx, uint32(log), endSequence) })
	}
	for collectionID, revision := range collectionProgress.GetCollectionRevisions() {
		group.Go(func() error { return bucket.CheckCollectionRevision(ctx, collectionID, revision) })
	}
	return group.Wait()
}

// readProgress returns nil if etcd has no value with name.
func (p *process) readProgress(ctx context.Context, name string) (*seguepb.BucketProgress, error) {
	data, err := p.env.Membership.GetValue(ctx, name)
	if data == nil {
		return nil, err
	}
	progress := &seguepb.BucketProgress{}
	if err := proto.Unmarshal(data, progress); err != nil {
		return nil, fmt.Errorf("decode the etcd value %q: %w", name, err)
	}
	return progress, nil
}

// checkLogEnd returns catalog.ErrOutdatedBucket if the log's stored end, its chunks, their copies and its trim point
// are all below endSequence. The stored end alone shows the next owner that chunks are lost, and their repair needs
// running nodes.
func (p *process) checkLogEnd(ctx context.Context, log uint32, endSequence uint64) error {
	storedEnd, err := p.env.Catalog.ReadLogEnd(ctx, log)
	if err != nil || max(storedEnd, 1) >= endSequence {
		return err
	}
	lastSequence := endSequence - 1
	chunks, err := p.env.Catalog.ListChunks(ctx, log, lastSequence, 1)
	if err != nil || len(chunks) > 0 {
		return err
	}
	if hasCopy, err := p.env.Catalog.HasChunkCopy(ctx, log, lastSequence); err != nil || hasCopy {
		return err
	}
	trimPoint, err := p.env.Catalog.ReadTrimPoint(ctx, log)
	if catalog.IsUnreadable(err) {
		return nil
	}
	if err == nil && trimPoint < endSequence {
		return fmt.Errorf("%w chunk %d of log %d", catalog.ErrOutdatedBucket, lastSequence, log)
	}
	return err
}
