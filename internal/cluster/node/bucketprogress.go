package node

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// BucketProgressValue names the seguepb.BucketProgress that the leader keeps in etcd.
const BucketProgressValue = "bucket-progress"

// CollectionProgressValue names the seguepb.BucketProgress that has only the revisions of the collection records.
const CollectionProgressValue = "collection-progress"

// checkBucketProgress returns ErrBucketCopy if the bucket lacks a change that a leader has recorded in etcd. It
// accepts any bucket at an endpoint of that leader's nodes, where a backup may have been restored in place.
func (p *process) checkBucketProgress(ctx context.Context) error {
	progress, err := p.readProgress(ctx, BucketProgressValue)
	if progress == nil {
		return err
	}
	if slices.Contains(progress.GetEndpointHashes(), hashEndpoint(p.config.S3.Endpoint)) {
		return nil
	}
	if err := p.checkDirectoryRevision(ctx, progress.GetDirectoryRevision()); err != nil {
		return err
	}
	for log, endSequence := range progress.GetLogEndSequences() {
		if err := p.checkLogEnd(ctx, uint32(log), endSequence); err != nil {
			return err
		}
	}
	if err := p.checkCollectionRevisions(ctx); err != nil {
		return err
	}
	cluster, err := p.env.Catalog.ReadCluster(ctx)
	if err == nil && cluster.GetHeader().GetRevision() < progress.GetClusterRevision() {
		return newOutdatedCopyError(fmt.Sprintf("revision %d of the cluster record", progress.GetClusterRevision()))
	}
	return err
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

// checkCollectionRevisions accepts a missing or corrupt record, which is purged or needs a repair by running nodes.
func (p *process) checkCollectionRevisions(ctx context.Context) error {
	const readConcurrency = 64
	progress, err := p.readProgress(ctx, CollectionProgressValue)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for collectionID, revision := range progress.GetCollectionRevisions() {
		group.Go(func() error {
			record, err := p.env.Catalog.ReadCollection(ctx, collectionID)
			if catalog.IsUnreadable(err) {
				return nil
			}
			if err == nil && record.GetHeader().GetRevision() < revision {
				return newOutdatedCopyError(fmt.Sprintf("revision %d of the record of collection %d", revision, collectionID))
			}
			return err
		})
	}
	return group.Wait()
}

// checkDirectoryRevision accepts a missing or corrupt directory, whose repair needs running nodes.
func (p *process) checkDirectoryRevision(ctx context.Context, revision uint64) error {
	directory, err := p.env.Catalog.ReadDirectory(ctx)
	if catalog.IsUnreadable(err) {
		return nil
	}
	if err == nil && directory.GetHeader().GetRevision() < revision {
		return newOutdatedCopyError(fmt.Sprintf("revision %d of the directory", revision))
	}
	return err
}

// checkLogEnd returns ErrBucketCopy if the log's chunks and its trim point end below endSequence.
func (p *process) checkLogEnd(ctx context.Context, log uint32, endSequence uint64) error {
	if endSequence <= 1 {
		return nil
	}
	lastSequence := endSequence - 1
	chunks, err := p.env.Catalog.ListChunks(ctx, log, lastSequence, 1)
	if err != nil || len(chunks) > 0 {
		return err
	}
	trimPoint, err := p.env.Catalog.ReadTrimPoint(ctx, log)
	if catalog.IsUnreadable(err) {
		return nil
	}
	if err == nil && trimPoint < endSequence {
		return newOutdatedCopyError(fmt.Sprintf("chunk %d of log %d", lastSequence, log))
	}
	return err
}

func newOutdatedCopyError(missingChange string) error {
	return fmt.Errorf("%w: it lacks %s, which this etcd's nodes have written at another --s3-endpoint; to continue "+
		"without the later writes, delete every object under %q from it, and start an empty etcd",
		ErrBucketCopy, missingChange, catalog.BucketNamesPrefix)
}
