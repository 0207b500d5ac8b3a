package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

const abandonTimeout = 5 * time.Second

// Creation is a collection between the allocation of its ID and its directory entry.
type Creation struct {
	ID     uint64
	mirror *Mirror
	// isIDUsed is set if an object has shown that the ID is that of a collection which the directory has lost.
	isIDUsed atomic.Bool
	// The mirror's mutex guards the following fields. No log is trimmed above its entry in startSequences.
	startSequences map[uint32]uint64
	isEnded        bool
}

// BeginCreation allocates an ID above that of every collection in the directory or in the bucket. The caller
// must call End.
func (m *Mirror) BeginCreation(ctx context.Context) (*Creation, error) {
	if !m.isReconciled.Load() {
		if err := m.ReconcileDirectory(ctx); err != nil {
			return nil, err
		}
	}
	directory, err := m.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		directory.LastCollectionId++
		return nil
	})
	if err != nil {
		return nil, err
	}
	creation := &Creation{ID: directory.GetLastCollectionId(), mirror: m}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.creations[creation.ID] = creation
	return creation, nil
}

// Commit creates the record and a manifest with the contents of each shard, by shard ID, and then lists the
// collection as name. It raises a flush sequence that a trim may pass, and replaces no object.
func (c *Creation) Commit(
	ctx context.Context, name string, record *seguepb.CollectionRecord, contents map[uint32]*seguepb.ShardContents,
) error {
	if _, err := c.mirror.ClaimTrimPoints(ctx, record.GetShards()); err != nil {
		return err
	}
	startSequences := c.holdTrimPoints(record.GetShards())
	record.Id, record.Header = c.ID, nil
	c.setMark(record, contents)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	group.Go(func() error { return c.createRecord(groupContext, locateCollection(c.ID), record) })
	for _, shard := range record.GetShards() {
		manifest := &seguepb.Manifest{Contents: contents[shard.GetId()]}
		// No chunk below a log's end has a row of a collection that is not listed yet.
		manifest.Contents.FlushSequence = max(manifest.Contents.GetFlushSequence(), startSequences[shard.GetLog()])
		group.Go(func() error { return c.createRecord(groupContext, locateManifest(c.ID, shard.GetId()), manifest) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := c.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		return SetCollectionName(directory, c.ID, name)
	})
	if err != nil {
		return err
	}
	return c.mirror.clearCreationMark(ctx, c.ID)
}

func (c *Creation) holdTrimPoints(shards []*seguepb.Shard) map[uint32]uint64 {
	m := c.mirror
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c.startSequences = map[uint32]uint64{}
	for _, shard := range shards {
		c.startSequences[shard.GetLog()] = max(m.trimPoints[shard.GetLog()], m.trimLimits[shard.GetLog()])
	}
	return c.startSequences
}

func (c *Creation) createRecord(ctx context.Context, at location, record Record) error {
	_, err := c.mirror.update(ctx, at, func(next Record) error {
		if next.GetHeader() != nil {
			c.isIDUsed.Store(true)
			return fmt.Errorf("%s exists, although ID %d was unused", at.key, c.ID)
		}
		proto.Merge(next, record)
		return nil
	})
	return err
}

// End hands the objects of a collection that the directory does not list to garbage collection. If that fails,
// ReconcileDirectory repeats it.
func (c *Creation) End(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonTimeout)
	defer cancel()
	c.mirror.mutex.Lock()
	c.isEnded = true
	c.mirror.mutex.Unlock()
	_ = c.release(ctx)
}

func (c *Creation) release(ctx context.Context) error {
	m := c.mirror
	_, err := m.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		if c.isIDUsed.Load() || slices.Contains(ListCollectionIDs(directory), c.ID) {
			return ErrUnchanged
		}
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, c.ID)
		return nil
	})
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.creations, c.ID)
	return nil
}
