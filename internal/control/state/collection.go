package state

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Collection is a collection of the directory, as of the last step.
type Collection struct {
	ID      uint64
	Name    string
	Record  *seguepb.CollectionRecord
	Dropped bool
	// Shards is empty for a dropped collection.
	Shards []*Shard
	// ChangeCount increases when one of the collection's records changes.
	ChangeCount uint64
	// IsIntact is set from a passed audit until blocking damage appears. Without it, nothing of the collection is
	// committed or deleted, and its logs are not trimmed.
	IsIntact bool
	// IsAuditRequested is set until an audit starts.
	IsAuditRequested bool
	// HasOldFiles is set while a shard has a file that awaits conversion.
	HasOldFiles bool
	// ListingRequestTime is zero, or when garbage collection should look for files that no record names.
	ListingRequestTime time.Time
	// AbandonedAttempts has, by ID, the failure times of this term's attempts that never began a commit. Garbage
	// collection removes the entries.
	AbandonedAttempts map[string]time.Time

	shardsByID map[uint32]*Shard
	// reportedErrors has the errors that name an object of the collection, and whether an audit has taken each.
	reportedErrors map[string]bool
	// operationSlot serializes the operations that read or write several manifests: audits, garbage
	// collection, splits and snapshots.
	operationSlot chan struct{}
}

// Shard is a shard that its collection's record lists.
type Shard struct {
	Description *seguepb.Shard
	Manifest    *seguepb.Manifest
	// The latest reports. Each may be nil.
	LogState *seguepb.ShardLogState
	Replica  *seguepb.ReplicaReport
	// RequiredSequence is the highest read index up to which a caller has waited for a flush.
	RequiredSequence uint64
	// FailedNodeID ran the shard's last failed task.
	FailedNodeID string
}

// GetFlushSequence returns the first chunk that the shard's files do not include.
func (s *Shard) GetFlushSequence() uint64 { return s.Manifest.GetContents().GetFlushSequence() }

// FindShard returns a shard, or nil. The collection may be nil.
func (c *Collection) FindShard(shardID uint32) *Shard {
	if c == nil {
		return nil
	}
	return c.shardsByID[shardID]
}

// AcquireOperation waits until no other operation on several manifests of the collection runs.
func (c *Collection) AcquireOperation(ctx context.Context) (release func(), err error) {
	select {
	case c.operationSlot <- struct{}{}:
		return func() { <-c.operationSlot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// RequestListingLocked asks garbage collection for a listing at listingTime or earlier.
func (c *Collection) RequestListingLocked(listingTime time.Time) {
	if c.ListingRequestTime.IsZero() || listingTime.Before(c.ListingRequestTime) {
		c.ListingRequestTime = listingTime
	}
}

// RequestListing asks garbage collection for a listing of a collection, if that exists.
func (c *Cluster) RequestListing(collectionID uint64) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	if collection := c.Collections[collectionID]; collection != nil {
		collection.RequestListingLocked(time.Now())
		c.RequestStep()
	}
}

// syncDirectoryLocked follows the directory, and adds the collections that it changes to changed.
func (c *Cluster) syncDirectoryLocked(changed map[uint64]bool) {
	directory, listed := c.Mirror.GetDirectory(), map[uint64]bool{}
	syncEntry := func(collectionID uint64, name string, dropped bool) {
		listed[collectionID] = true
		collection := c.Collections[collectionID]
		if collection == nil {
			collection = &Collection{
				ID: collectionID, AbandonedAttempts: map[string]time.Time{}, operationSlot: make(chan struct{}, 1),
			}
			c.Collections[collectionID], changed[collectionID] = collection, true
		}
		if dropped != collection.Dropped {
			changed[collectionID] = true
			collection.RequestListingLocked(time.Now())
			collection.RequestAuditLocked()
		}
		collection.Name, collection.Dropped = name, dropped
	}
	for name, collectionID := range directory.GetCollections() {
		syncEntry(collectionID, name, false)
	}
	for _, collectionID := range directory.GetDroppedCollectionIds() {
		syncEntry(collectionID, "(dropped)", true)
	}
	for _, snapshot := range directory.GetSnapshots() {
		// Garbage collection releases the snapshot's references.
		if catalog.IsSnapshotDropping(snapshot) {
			changed[snapshot.GetCollection().GetId()] = true
		}
	}
	maps.DeleteFunc(c.Collections, func(collectionID uint64, _ *Collection) bool { return !listed[collectionID] })
}

func (c *Cluster) syncCollectionLocked(collection *Collection) {
	collection.Record = c.Mirror.GetCollection(collection.ID)
	collection.ChangeCount++
	var shards []*Shard
	shardsByID := make(map[uint32]*Shard, len(collection.Shards))
	for _, description := range collection.Record.GetShards() {
		manifest := c.Mirror.GetManifest(collection.ID, description.GetId())
		if collection.Dropped || manifest == nil || int(description.GetLog()) >= len(c.Logs) {
			continue
		}
		shard := collection.FindShard(description.GetId())
		if shard == nil {
			shard = &Shard{}
		}
		shard.Description, shard.Manifest = description, manifest
		shards, shardsByID[description.GetId()] = append(shards, shard), shard
	}
	c.ShardCount += len(shards) - len(collection.Shards)
	collection.Shards, collection.shardsByID = shards, shardsByID
}

// UpdateManifest changes a manifest that exists, unless its collection is damaged.
func (c *Cluster) UpdateManifest(
	ctx context.Context, collectionID uint64, shardID uint32, mutate func(*seguepb.Manifest) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, RecordTimeout)
	defer cancel()
	_, err := c.Mirror.UpdateManifest(ctx, collectionID, shardID, func(manifest *seguepb.Manifest) error {
		if manifest.GetHeader() == nil {
			return fmt.Errorf("%w: shard %d of collection %d has no manifest",
				compaction.ErrInputsChanged, shardID, collectionID)
		}
		if err := c.Mirror.CheckIntact(collectionID); err != nil {
			return err
		}
		return mutate(manifest)
	})
	return err
}

// WaitForFlush returns when every write acknowledged before the call is in a segment.
func (c *Cluster) WaitForFlush(ctx context.Context, collectionID uint64) error {
	readIndexes := map[uint32]uint64{}
	err := c.WaitForIntactCollection(ctx, collectionID, func(collection *Collection) bool {
		for _, shard := range collection.Record.GetShards() {
			readIndexes[shard.GetLog()] = 0
		}
		return true
	})
	if err != nil {
		return err
	}
	for log := range readIndexes {
		if readIndexes[log], err = c.LogClient.ReadIndex(ctx, log); err != nil {
			return err
		}
	}
	// A split may replace shards meanwhile. The children keep the log.
	return c.WaitForIntactCollection(ctx, collectionID, func(collection *Collection) bool {
		isFlushed := true
		for _, shard := range collection.Shards {
			readIndex := readIndexes[shard.Description.GetLog()]
			isFlushed = isFlushed && shard.GetFlushSequence() >= readIndex
			if shard.RequiredSequence < readIndex {
				shard.RequiredSequence = readIndex
				c.RequestStep()
			}
		}
		return isFlushed
	})
}
