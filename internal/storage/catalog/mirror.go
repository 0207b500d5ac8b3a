package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

const mirrorLoadConcurrency = 64

// Mirror is the leading coordinator's write-through copy of the directory, the collection records and
// the manifests. Each record carries the mirror's epoch before the mirror returns it, so an earlier
// coordinator can no longer change it. Getters never block, and their results must not be modified.
//
// A collection's record and manifests are written first, and the directory entry last.
type Mirror struct {
	catalog   *Catalog
	epoch     uint64
	fenced    chan struct{}
	fenceOnce sync.Once

	mutex sync.RWMutex
	// entries is indexed by collection ID, with the directory at 0.
	entries     map[uint64]map[location]*mirrorEntry
	subscribers []func(collectionID uint64)
}

type mirrorEntry struct {
	// writeSlot serializes updates, and guards ambiguous.
	writeSlot chan struct{}
	// ambiguous is set while a swap with an unknown outcome may still be applied.
	ambiguous bool
	stored    atomic.Pointer[storedRecord]
}

// LoadMirror stores epoch in the directory and in the record and manifests of each listed collection,
// dropped ones included.
func LoadMirror(ctx context.Context, catalog *Catalog, epoch uint64) (*Mirror, error) {
	m := &Mirror{catalog: catalog, epoch: epoch, fenced: make(chan struct{}), entries: map[uint64]map[location]*mirrorEntry{}}
	directory, err := m.UpdateDirectory(ctx, func(*seguepb.Directory) error { return nil })
	if err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(mirrorLoadConcurrency)
	for _, collectionID := range slices.AppendSeq(slices.Clone(directory.GetDroppedCollectionIds()), maps.Values(directory.GetCollections())) {
		group.Go(func() error {
			if _, err := m.update(groupContext, collectionID, locateCollection(collectionID), rewriteIfPresent); err != nil {
				return err
			}
			var shardGroup errgroup.Group
			shardGroup.SetLimit(mirrorLoadConcurrency)
			for _, shard := range m.GetCollection(collectionID).GetShards() {
				shardGroup.Go(func() error {
					_, err := m.update(groupContext, collectionID, locateManifest(collectionID, shard.GetId()), rewriteIfPresent)
					return err
				})
			}
			return shardGroup.Wait()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return m, nil
}

func rewriteIfPresent(record Record) error {
	if record.GetHeader() == nil {
		return ErrUnchanged
	}
	return nil
}

// Epoch returns the coordinator epoch of the mirror.
func (m *Mirror) Epoch() uint64 { return m.epoch }

// GetFencedSignal returns a channel that is closed when an update meets a later epoch. The coordinator must then stop leading.
func (m *Mirror) GetFencedSignal() <-chan struct{} { return m.fenced }

// VerifyEpoch reads the cluster record, and returns ErrFenced if a later coordinator has been elected.
func (m *Mirror) VerifyEpoch(ctx context.Context) error {
	cluster, err := m.catalog.ReadCluster(ctx)
	if epoch := cluster.GetHeader().GetEpoch(); err == nil && epoch > m.epoch {
		m.fenceOnce.Do(func() { close(m.fenced) })
		return fmt.Errorf("%s has epoch %d, above %d: %w", ClusterKey, epoch, m.epoch, ErrFenced)
	}
	return err
}

// Subscribe registers a function that is called after each change, with 0 for the directory. It runs
// on the updating goroutine and must not block.
func (m *Mirror) Subscribe(notify func(collectionID uint64)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.subscribers = append(m.subscribers, notify)
}

func getMirrored[R Record](m *Mirror, collectionID uint64, at location) (record R) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if entry := m.entries[collectionID][at]; entry != nil {
		if stored := entry.stored.Load(); stored != nil && stored.etag != "" {
			return stored.record.(R)
		}
	}
	return record
}

// GetDirectory returns the directory.
func (m *Mirror) GetDirectory() *seguepb.Directory {
	return getMirrored[*seguepb.Directory](m, 0, directoryLocation)
}

// GetCollection returns a collection's record, or nil.
func (m *Mirror) GetCollection(collectionID uint64) *seguepb.CollectionRecord {
	return getMirrored[*seguepb.CollectionRecord](m, collectionID, locateCollection(collectionID))
}

// GetManifest returns a shard's manifest, or nil.
func (m *Mirror) GetManifest(collectionID uint64, shardID uint32) *seguepb.Manifest {
	return getMirrored[*seguepb.Manifest](m, collectionID, locateManifest(collectionID, shardID))
}

// GetCollectionRecords returns the records of a collection, with every manifest that the mirror has loaded.
func (m *Mirror) GetCollectionRecords(collectionID uint64) CollectionRecords {
	records := NewCollectionRecords(m.GetDirectory(), collectionID)
	records.Collection = m.GetCollection(collectionID)
	for _, at := range m.listLocations(collectionID) {
		if at.kind != format.KindManifest {
			continue
		}
		if manifest := m.GetManifest(collectionID, at.shardID); manifest != nil {
			records.Manifests[at.shardID] = manifest
		}
	}
	return records
}

func (m *Mirror) listLocations(collectionID uint64) []location {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Collect(maps.Keys(m.entries[collectionID]))
}

func updateMirrored[R Record](ctx context.Context, m *Mirror, collectionID uint64, at location, mutate func(R) error) (record R, err error) {
	updated, err := m.update(ctx, collectionID, at, func(next Record) error { return mutate(next.(R)) })
	if err != nil {
		return record, err
	}
	return updated.(R), nil
}

// UpdateDirectory changes the directory. Its maps may be nil.
func (m *Mirror) UpdateDirectory(ctx context.Context, mutate func(*seguepb.Directory) error) (*seguepb.Directory, error) {
	return updateMirrored(ctx, m, 0, directoryLocation, mutate)
}

// UpdateCollection changes or creates a collection's record.
func (m *Mirror) UpdateCollection(ctx context.Context, collectionID uint64, mutate func(*seguepb.CollectionRecord) error) (*seguepb.CollectionRecord, error) {
	return updateMirrored(ctx, m, collectionID, locateCollection(collectionID), mutate)
}

// UpdateManifest changes or creates a shard's manifest. mutate sees the revision that the swap replaces.
func (m *Mirror) UpdateManifest(ctx context.Context, collectionID uint64, shardID uint32, mutate func(*seguepb.Manifest) error) (*seguepb.Manifest, error) {
	return updateMirrored(ctx, m, collectionID, locateManifest(collectionID, shardID), mutate)
}

// ResolvePendingSwaps resolves each swap with an unknown outcome on the records of a collection (0: the directory).
// Afterwards the mirror shows whether that swap was applied, and it cannot be applied later. Garbage
// collection calls it before it reads references.
func (m *Mirror) ResolvePendingSwaps(ctx context.Context, collectionID uint64) error {
	for _, at := range m.listLocations(collectionID) {
		if _, err := m.update(ctx, collectionID, at, func(Record) error { return ErrUnchanged }); err != nil {
			return err
		}
	}
	return nil
}

// ForgetManifest removes a manifest that was deleted from the bucket.
func (m *Mirror) ForgetManifest(collectionID uint64, shardID uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.entries[collectionID], locateManifest(collectionID, shardID))
}

// ForgetCollection removes a collection that was deleted from the bucket.
func (m *Mirror) ForgetCollection(collectionID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.entries, collectionID)
}

func (m *Mirror) getOrCreateEntry(collectionID uint64, at location) *mirrorEntry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[collectionID] == nil {
		m.entries[collectionID] = map[location]*mirrorEntry{}
	}
	if m.entries[collectionID][at] == nil {
		m.entries[collectionID][at] = &mirrorEntry{writeSlot: make(chan struct{}, 1)}
	}
	return m.entries[collectionID][at]
}

func (m *Mirror) update(ctx context.Context, collectionID uint64, at location, mutate func(Record) error) (Record, error) {
	entry := m.getOrCreateEntry(collectionID, at)
	select {
	case entry.writeSlot <- struct{}{}:
		defer func() { <-entry.writeSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if entry.stored.Load() == nil {
		stored, err := m.catalog.loadOrEmpty(ctx, at)
		if err != nil {
			return nil, err
		}
		entry.stored.Store(&stored)
	}
	if entry.ambiguous {
		// A successful swap changes the ETag that the ambiguous one depends on.
		if _, err := m.swap(ctx, collectionID, at, entry, func(Record) error { return nil }); err != nil {
			return nil, err
		}
	}
	return m.swap(ctx, collectionID, at, entry, mutate)
}

// swap requires entry.writeSlot.
func (m *Mirror) swap(ctx context.Context, collectionID uint64, at location, entry *mirrorEntry, mutate func(Record) error) (Record, error) {
	previous := *entry.stored.Load()
	stored, err := m.catalog.swap(ctx, at, previous, m.epoch, mutate)
	if errors.Is(err, ErrFenced) {
		m.fenceOnce.Do(func() { close(m.fenced) })
		return nil, err
	}
	entry.ambiguous = errors.Is(err, ErrOutcomeUnknown)
	if stored.etag != previous.etag {
		entry.stored.Store(&stored)
		m.mutex.RLock()
		subscribers := m.subscribers
		m.mutex.RUnlock()
		for _, notify := range subscribers {
			notify(collectionID)
		}
	}
	return stored.record, err
}
