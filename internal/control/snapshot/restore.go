package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	copyConcurrency = 16
	maxCopyFailures = 5
)

// RestoreSnapshot copies a snapshot into a new collection, and returns the snapshot. The collection
// shares no file with its source, and appears only when it is complete.
func (s *Service) RestoreSnapshot(
	ctx context.Context,
	request *seguepb.SnapshotRequest,
) (*seguepb.SnapshotList, error) {
	name, target := request.GetName(), request.GetCollectionName()
	if !catalog.CollectionNamePattern.MatchString(target) {
		return nil, status.Errorf(
			codes.InvalidArgument,
			"collection name %q does not match %s",
			target,
			catalog.CollectionNamePattern,
		)
	}
	snapshot := s.cluster.Mirror.GetDirectory().GetSnapshots()[name]
	ctx, end := s.beginOperation(ctx, snapshot.GetId())
	defer end()
	// The release also makes the storage status show the collection's old files before the call returns.
	defer s.holdLowerBound()()
	// This update follows beginOperation, so a drop either precedes it or is refused.
	_, err := s.cluster.Mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		if !snapshot.GetComplete() || directory.GetSnapshots()[name].GetId() != snapshot.GetId() {
			return status.Errorf(codes.NotFound, "snapshot %q does not exist", name)
		}
		return cmp.Or(catalog.CheckNameIsFree(directory, target, 0), catalog.ErrUnchanged)
	})
	if err != nil {
		return nil, s.convertOperationError(ctx, err)
	}
	if err := s.restoreSnapshot(ctx, snapshot, target); err != nil {
		return nil, s.convertOperationError(ctx, err)
	}
	return &seguepb.SnapshotList{Snapshots: []*seguepb.SnapshotStatus{describeSnapshot(name, snapshot)}}, nil
}

func (s *Service) restoreSnapshot(ctx context.Context, snapshot *seguepb.Snapshot, name string) error {
	creation, err := s.cluster.Mirror.BeginCreation(ctx)
	if err != nil {
		return err
	}
	defer creation.End(ctx)
	record := proto.CloneOf(snapshot.GetCollection())
	record.Id, record.CreatedUnixMs = creation.ID, time.Now().UnixMilli()
	catalog.ClearDropAttributes(record)
	schema.DisableTTL(record, snapshot.GetCreatedUnixMs())
	contentsByShard := map[uint32]*seguepb.ShardContents{}
	var files []*seguepb.FileReference
	for _, shard := range record.GetShards() {
		manifest, err := s.cluster.Env.Catalog.ReadManifest(ctx, snapshot.GetCollection().GetId(), shard.GetId())
		if err != nil {
			return err
		}
		contents := manifest.GetSnapshots()[snapshot.GetId()]
		if contents == nil {
			return status.Errorf(
				codes.DataLoss,
				"the manifest of shard %d lacks snapshot %s",
				shard.GetId(),
				snapshot.GetId(),
			)
		}
		contentsByShard[shard.GetId()], files = contents, append(files, catalog.ListFiles(contents)...)
	}
	if err := s.admitFiles(ctx, files); err != nil {
		return err
	}
	for _, codebook := range record.GetCodebooks() {
		codebook.FlushedRowCount, files = 0, append(files, codebook.GetFile())
	}
	copiedKeys, err := s.copyFiles(ctx, proto.CloneOf(record), files)
	if err != nil {
		return err
	}
	for _, file := range files {
		file.Key = copiedKeys[file.GetKey()]
	}
	for _, shard := range record.GetShards() {
		// The log has no record of the new collection, so its readers can start at the end.
		readIndex, err := s.cluster.LogClient.ReadIndex(ctx, shard.GetLog())
		if err != nil {
			return err
		}
		contents := contentsByShard[shard.GetId()]
		contents.FlushSequence = max(contents.GetFlushSequence(), readIndex)
	}
	predecessors, err := s.cluster.Mirror.ListPredecessors(ctx, name)
	if err != nil {
		return err
	}
	// The collection is writable as soon as it has the name.
	_ = catalog.AddPredecessors(record, name, predecessors)
	return creation.Commit(ctx, name, record, contentsByShard)
}

// copyFiles copies each distinct file into collection, and returns the new key of each old key.
func (s *Service) copyFiles(
	ctx context.Context,
	collection *seguepb.CollectionRecord,
	files []*seguepb.FileReference,
) (map[string]string, error) {
	var batches [][]*seguepb.FileReference
	copiedKeys, batchBytes := map[string]string{}, s.copyBatchBytes
	for _, file := range files {
		if _, isListed := copiedKeys[file.GetKey()]; isListed {
			continue
		}
		if batchBytes >= s.copyBatchBytes {
			batches, batchBytes = append(batches, nil), 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], file)
		copiedKeys[file.GetKey()], batchBytes = "", batchBytes+file.GetSizeBytes()
	}
	copies := make([][]*seguepb.FileReference, len(batches))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(copyConcurrency)
	for index, batch := range batches {
		group.Go(func() error {
			var retry jobs.Backoff
			for {
				var err error
				if copies[index], err = s.copyBatch(
					groupContext,
					collection,
					batch,
				); err == nil ||
					groupContext.Err() != nil {
					return err
				}
				if retry.RecordUnlessTransient(err); retry.FailureCount == maxCopyFailures {
					return status.Errorf(
						codes.Internal,
						"the copy of %s has failed %d times: %v",
						batch[0].GetKey(),
						maxCopyFailures,
						err,
					)
				}
				syncutil.Sleep(groupContext, time.Until(retry.RetryTime))
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, batch := range batches {
		for fileIndex, file := range batch {
			copiedKeys[file.GetKey()] = copies[index][fileIndex].GetKey()
		}
	}
	return copiedKeys, nil
}

// copyBatch runs one copy task. Garbage collection ignores the outputs, since no directory entry
// names their collection yet.
func (s *Service) copyBatch(
	ctx context.Context,
	collection *seguepb.CollectionRecord,
	files []*seguepb.FileReference,
) ([]*seguepb.FileReference, error) {
	task := &seguepb.Task{Collection: collection, Operation: &seguepb.Task_Copy{Copy: &seguepb.CopyTask{Files: files}}}
	result, err := s.runner.RunTask(ctx, task)
	if err != nil {
		return nil, err
	}
	if len(result.GetCopies()) != len(files) {
		return nil, fmt.Errorf(
			"%w: %d copies, expected %d",
			compaction.ErrInvalidResult,
			len(result.GetCopies()),
			len(files),
		)
	}
	for index, copied := range result.GetCopies() {
		if copied.GetChecksum() != files[index].GetChecksum() || copied.GetSizeBytes() != files[index].GetSizeBytes() {
			return nil, fmt.Errorf(
				"%w: %s differs from %s",
				compaction.ErrInvalidResult,
				copied.GetKey(),
				files[index].GetKey(),
			)
		}
	}
	return result.GetCopies(), nil
}
