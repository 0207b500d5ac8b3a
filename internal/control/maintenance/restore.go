package maintenance

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	copyConcurrency = 16
	maxCopyFailures = 5
)

var collectionNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,254}$`)

// RestoreSnapshot copies a snapshot into a new collection, and returns the snapshot. The collection
// shares no file with its source, and appears only when it is complete.
func (m *Manager) RestoreSnapshot(ctx context.Context, request *seguepb.SnapshotRequest) (*seguepb.SnapshotList, error) {
	name, target := request.GetName(), request.GetCollectionName()
	if !collectionNamePattern.MatchString(target) {
		return nil, status.Errorf(codes.InvalidArgument, "collection name %q does not match %s", target, collectionNamePattern)
	}
	snapshot := m.mirror.GetDirectory().GetSnapshots()[name]
	ctx, end := m.beginOperation(ctx, snapshot.GetId())
	defer end()
	// This swap follows beginOperation, so a drop either precedes it or is refused.
	directory, err := m.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		if !snapshot.GetComplete() || directory.GetSnapshots()[name].GetId() != snapshot.GetId() {
			return status.Errorf(codes.NotFound, "snapshot %q does not exist", name)
		}
		directory.LastCollectionId++
		return CheckNameIsFree(directory, target, 0)
	})
	if err != nil {
		return nil, m.convertOperationError(err)
	}
	collectionID := directory.GetLastCollectionId()
	if err := m.restoreSnapshot(ctx, snapshot, collectionID, target); err != nil {
		m.mutex.Lock()
		m.deletedCollectionIDs[collectionID] = true
		m.mutex.Unlock()
		cleanupContext, cancel := context.WithTimeout(m.ctx, recordTimeout)
		defer cancel()
		if err := m.dropUnlistedCollections(cleanupContext, collectionID); err != nil {
			m.logger.Warn("the files of a failed restore remain until the next sweep", "collection", collectionID, "error", err)
		}
		return nil, m.convertOperationError(err)
	}
	return &seguepb.SnapshotList{Snapshots: []*seguepb.SnapshotStatus{describeSnapshot(name, snapshot)}}, nil
}

// CheckNameIsFree fails if name is an alias, or names a collection other than collectionID.
func CheckNameIsFree(directory *seguepb.Directory, name string, collectionID uint64) error {
	if id, found := directory.GetCollections()[name]; found && id != collectionID {
		return status.Errorf(codes.AlreadyExists, "collection %q already exists", name)
	}
	if _, found := directory.GetAliases()[name]; found {
		return status.Errorf(codes.AlreadyExists, "%q is already an alias", name)
	}
	return nil
}

func (m *Manager) restoreSnapshot(ctx context.Context, snapshot *seguepb.Snapshot, collectionID uint64, name string) error {
	record := proto.CloneOf(snapshot.GetCollection())
	record.Id, record.CreatedUnixMs = collectionID, time.Now().UnixMilli()
	contentsByShard := map[uint32]*seguepb.ShardContents{}
	var files []*seguepb.FileReference
	for _, shard := range record.GetShards() {
		manifest, err := m.env.Catalog.ReadManifest(ctx, snapshot.GetCollection().GetId(), shard.GetId())
		if err != nil {
			return err
		}
		contents := manifest.GetSnapshots()[snapshot.GetId()]
		if contents == nil {
			return status.Errorf(codes.DataLoss, "the manifest of shard %d lacks snapshot %s", shard.GetId(), snapshot.GetId())
		}
		contentsByShard[shard.GetId()], files = contents, append(files, catalog.ListFiles(contents)...)
	}
	for _, codebook := range record.GetCodebooks() {
		codebook.FlushedRowCount, files = 0, append(files, codebook.GetFile())
	}
	copiedKeys, err := m.copyFiles(ctx, proto.CloneOf(record), files)
	if err != nil {
		return err
	}
	for _, file := range files {
		file.Key = copiedKeys[file.GetKey()]
	}
	for _, shard := range record.GetShards() {
		// The log has no record of the new collection, so its readers can start at the end.
		readIndex, err := m.logClient.ReadIndex(ctx, shard.GetLog())
		if err != nil {
			return err
		}
		contents := contentsByShard[shard.GetId()]
		contents.FlushSequence = max(contents.GetFlushSequence(), readIndex)
		_, err = m.mirror.UpdateManifest(ctx, collectionID, shard.GetId(), func(manifest *seguepb.Manifest) error {
			manifest.Contents = contents
			return nil
		})
		if err != nil {
			return err
		}
	}
	_, err = m.mirror.UpdateCollection(ctx, collectionID, func(stored *seguepb.CollectionRecord) error {
		proto.Reset(stored)
		proto.Merge(stored, record)
		return nil
	})
	if err != nil {
		return err
	}
	_, err = m.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		if err := CheckNameIsFree(directory, name, collectionID); err != nil {
			return err
		}
		if directory.Collections == nil {
			directory.Collections = map[string]uint64{}
		}
		directory.Collections[name] = collectionID
		return nil
	})
	if err != nil {
		return err
	}
	// The storage status must show the collection's old files before the call returns.
	return m.waitUntil(ctx, func() (bool, error) { return true, nil })
}

// copyFiles copies each distinct file into collection, and returns the new key of each old key.
func (m *Manager) copyFiles(ctx context.Context, collection *seguepb.CollectionRecord, files []*seguepb.FileReference) (map[string]string, error) {
	var batches [][]*seguepb.FileReference
	copiedKeys, batchBytes := map[string]string{}, m.config.SegmentBytes
	for _, file := range files {
		if _, isListed := copiedKeys[file.GetKey()]; isListed {
			continue
		}
		if batchBytes >= m.config.SegmentBytes {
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
			var retry backoff
			for {
				var err error
				if copies[index], err = m.copyBatch(groupContext, collection, batch); err == nil || groupContext.Err() != nil {
					return err
				}
				if retry.recordOutcome(err); retry.failureCount == maxCopyFailures {
					return status.Errorf(codes.Internal, "the copy of %s has failed %d times: %v", batch[0].GetKey(), maxCopyFailures, err)
				}
				syncutil.Sleep(groupContext, time.Until(retry.retryTime))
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
func (m *Manager) copyBatch(ctx context.Context, collection *seguepb.CollectionRecord, files []*seguepb.FileReference) ([]*seguepb.FileReference, error) {
	task := &seguepb.Task{AttemptId: catalog.NewAttemptID(m.mirror.Epoch()), Collection: collection, Operation: &seguepb.Task_Copy{Copy: &seguepb.CopyTask{Files: files}}}
	var worker *seguepb.NodeRegistration
	err := m.waitUntil(ctx, func() (bool, error) {
		if worker = m.pool.selectWorker(workerRequest{capability: node.CapabilityCompact}); worker != nil {
			m.pool.usedSlots[slotKey{nodeID: worker.GetId()}]++
			task.WriteGeneration = m.pool.generation
		}
		return worker != nil, nil
	})
	if err != nil {
		return nil, err
	}
	result, err := m.runTask(ctx, slotKey{nodeID: worker.GetId()}, worker, task)
	if err != nil {
		return nil, err
	}
	if len(result.GetCopies()) != len(files) {
		return nil, fmt.Errorf("%w: %d copies, expected %d", compaction.ErrInvalidResult, len(result.GetCopies()), len(files))
	}
	for index, copied := range result.GetCopies() {
		if copied.GetChecksum() != files[index].GetChecksum() || copied.GetSizeBytes() != files[index].GetSizeBytes() {
			return nil, fmt.Errorf("%w: %s differs from %s", compaction.ErrInvalidResult, copied.GetKey(), files[index].GetKey())
		}
	}
	return result.GetCopies(), nil
}
