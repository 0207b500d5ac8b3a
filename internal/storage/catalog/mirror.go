package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// Mirror is the leading coordinator's write-through copy of the directory, the collection records and
// the manifests. Each record carries the mirror's epoch before the mirror returns it, so an earlier
// coordinator can no longer change it. Getters never block, and their results must not be modified.
// For a damaged record they return its latest intact copy, and updates fail with ErrDamaged.
//
// A collection's record and manifests are written first, and the directory entry last.
type Mirror struct {
	lossMarks                            lossMarkState
	lastHolders                          lastHolders
	removalLocks, deferrableRemovalLocks removalLocks

	catalog    *Catalog
	epoch      uint64
	fenced     chan struct{}
	fenceOnce  sync.Once
	shadowWake chan struct{}
	// restorationSlot is held while RestoreShadows writes.
	restorationSlot *semaphore.Weighted
	// isReconciled is set when ReconcileDirectory has succeeded.
	isReconciled atomic.Bool
	// minRevisions has the entries of the records that were damaged at the load. It does not change afterwards.
	minRevisions MinRevisions

	mutex sync.RWMutex
	// entries is indexed by collection ID, with the directory at 0.
	entries         map[uint64]map[location]*mirrorEntry
	recordDamages   map[uint64]map[location]*Damage
	findings        map[uint64][]Damage
	creations       map[uint64]*Creation
	subscribers     []func(collectionID uint64)
	outdatedShadows map[location]bool
	// unlistedIDs awaits QuarantineUnlistedCollections. It is replaced, never modified.
	unlistedIDs []uint64
	// By log: the highest stored trim point, and a bound of every trim that is planned.
	trimPoints, trimLimits map[uint32]uint64
}

type mirrorEntry struct {
	// writeSlot serializes updates, and guards ambiguous.
	writeSlot chan struct{}
	// ambiguous is set while a swap with an unknown outcome may still be applied.
	ambiguous bool
	stored    atomic.Pointer[storedRecord]
	// inherited is the version of an earlier epoch that the mirror has continued from, or nil. writeSlot guards it.
	inherited Record
	// shadowSlot serializes the writes of the shadow, and guards shadow, the last version of it that was seen.
	shadowSlot *semaphore.Weighted
	shadow     storedRecord
	// hadShadow is set once the shadow has been current in this term. Before that, the record may be an outdated one.
	hadShadow atomic.Bool
}

func newEmptyMirror(catalog *Catalog, epoch uint64) *Mirror {
	return &Mirror{
		catalog: catalog, epoch: epoch, fenced: make(chan struct{}), shadowWake: make(chan struct{}, 1),
		entries: map[uint64]map[location]*mirrorEntry{}, recordDamages: map[uint64]map[location]*Damage{},
		findings: map[uint64][]Damage{}, creations: map[uint64]*Creation{}, outdatedShadows: map[location]bool{},
		trimPoints: map[uint32]uint64{}, trimLimits: map[uint32]uint64{}, restorationSlot: semaphore.NewWeighted(1),
	}
}

// Epoch returns the coordinator epoch of the mirror.
func (m *Mirror) Epoch() uint64 { return m.epoch }

// GetFencedSignal returns a channel that is closed when an update meets a later epoch. The coordinator must then stop leading.
func (m *Mirror) GetFencedSignal() <-chan struct{} { return m.fenced }

// VerifyEpoch reads the cluster record, and returns ErrFenced if a later coordinator has been elected.
func (m *Mirror) VerifyEpoch(ctx context.Context) error {
	cluster, err := m.catalog.ReadCluster(ctx)
	if epoch := cluster.GetHeader().GetEpoch(); err == nil && epoch > m.epoch {
		return m.noteFence(fmt.Errorf("%s has epoch %d, above %d: %w", ClusterKey, epoch, m.epoch, ErrFenced))
	}
	return err
}

// noteFence returns err, and closes the fenced signal for ErrFenced.
func (m *Mirror) noteFence(err error) error {
	if errors.Is(err, ErrFenced) {
		m.fenceOnce.Do(func() { close(m.fenced) })
	}
	return err
}

// Subscribe registers a function that is called after each change of a record or of its damage, with 0 for the directory.
// It runs on the updating goroutine and must not block.
func (m *Mirror) Subscribe(notify func(collectionID uint64)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.subscribers = append(m.subscribers, notify)
}

func (m *Mirror) notifySubscribers(collectionID uint64) {
	m.mutex.RLock()
	subscribers := m.subscribers
	m.mutex.RUnlock()
	for _, notify := range subscribers {
		notify(collectionID)
	}
}

// getRecord returns a record, or nil.
func (m *Mirror) getRecord(at location) Record {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if entry := m.entries[at.collectionID][at]; entry != nil {
		if stored := entry.stored.Load(); stored != nil && stored.record.GetHeader() != nil {
			return stored.record
		}
	}
	return nil
}

func getMirrored[R Record](m *Mirror, at location) R {
	record, _ := m.getRecord(at).(R)
	return record
}

// GetDirectory returns the directory.
func (m *Mirror) GetDirectory() *seguepb.Directory {
	return getMirrored[*seguepb.Directory](m, directoryLocation)
}

// GetCollection returns a collection's record, or nil.
func (m *Mirror) GetCollection(collectionID uint64) *seguepb.CollectionRecord {
	return getMirrored[*seguepb.CollectionRecord](m, locateCollection(collectionID))
}

// GetManifest returns a shard's manifest, or nil.
func (m *Mirror) GetManifest(collectionID uint64, shardID uint32) *seguepb.Manifest {
	return getMirrored[*seguepb.Manifest](m, locateManifest(collectionID, shardID))
}

// GetCollectionRecords returns the records of a collection, with every manifest that the mirror has loaded.
func (m *Mirror) GetCollectionRecords(collectionID uint64) CollectionRecords {
	records := NewCollectionRecords(m.GetDirectory(), collectionID)
	for _, at := range m.listLocations(collectionID) {
		if at.kind != format.KindManifest {
			continue
		}
		if manifest := m.GetManifest(collectionID, at.shardID); manifest != nil {
			records.Manifests[at.shardID] = manifest
		}
	}
	// The record is read last, so it has the codebook of every segment above.
	records.Collection = m.GetCollection(collectionID)
	return records
}

func (m *Mirror) listLocations(collectionID uint64) []location {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Collect(maps.Keys(m.entries[collectionID]))
}

func updateMirrored[R Record](ctx context.Context, m *Mirror, at location, mutate func(R) error) (record R, err error) {
	updated, err := m.update(ctx, at, func(next Record) error { return mutate(next.(R)) })
	if err != nil {
		return record, err
	}
	// The log and the audit make up for a manifest's outdated shadow. Nothing else has a name or a setting.
	if at.kind != format.KindManifest {
		if err := m.writeShadow(ctx, at, false); err != nil {
			return record, fmt.Errorf("%w: store the shadow of %s: %w", ErrOutcomeUnknown, at.key, err)
		}
	}
	return updated.(R), nil
}

// UpdateDirectory changes the directory. Its maps may be nil.
func (m *Mirror) UpdateDirectory(
	ctx context.Context,
	mutate func(*seguepb.Directory) error,
) (*seguepb.Directory, error) {
	return updateMirrored(ctx, m, directoryLocation, mutate)
}

// UpdateCollection changes or creates a collection's record.
func (m *Mirror) UpdateCollection(
	ctx context.Context,
	collectionID uint64,
	mutate func(*seguepb.CollectionRecord) error,
) (*seguepb.CollectionRecord, error) {
	return updateMirrored(ctx, m, locateCollection(collectionID), mutate)
}

// UpdateManifest changes or creates a shard's manifest. mutate sees the revision that the swap replaces.
func (m *Mirror) UpdateManifest(
	ctx context.Context,
	collectionID uint64,
	shardID uint32,
	mutate func(*seguepb.Manifest) error,
) (*seguepb.Manifest, error) {
	return updateMirrored(ctx, m, locateManifest(collectionID, shardID), mutate)
}

// ResolvePendingSwaps resolves each swap with an unknown outcome on the records of a collection (0: the directory).
// Afterwards the mirror shows whether that swap was applied, and it cannot be applied later. Garbage
// collection calls it before it reads references.
func (m *Mirror) ResolvePendingSwaps(ctx context.Context, collectionID uint64) error {
	for _, at := range m.listLocations(collectionID) {
		if _, err := m.update(ctx, at, func(Record) error { return ErrUnchanged }); err != nil {
			return err
		}
	}
	return nil
}

// acquireEntry returns the entry of a record with its slot held.
func (m *Mirror) acquireEntry(ctx context.Context, at location) (entry *mirrorEntry, release func(), err error) {
	m.mutex.Lock()
	if m.entries[at.collectionID] == nil {
		m.entries[at.collectionID] = map[location]*mirrorEntry{}
	}
	if m.entries[at.collectionID][at] == nil {
		m.entries[at.collectionID][at] = &mirrorEntry{
			writeSlot:  make(chan struct{}, 1),
			shadowSlot: semaphore.NewWeighted(1),
		}
	}
	entry = m.entries[at.collectionID][at]
	m.mutex.Unlock()
	select {
	case entry.writeSlot <- struct{}{}:
		return entry, func() { <-entry.writeSlot }, nil
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

func (m *Mirror) update(ctx context.Context, at location, mutate func(Record) error) (Record, error) {
	entry, release, err := m.acquireEntry(ctx, at)
	if err != nil {
		return nil, err
	}
	defer release()
	if damage := m.getRecordDamage(at); damage != nil {
		return nil, damage
	}
	if entry.stored.Load() == nil {
		stored, err := m.catalog.loadOrEmpty(ctx, at)
		if err != nil {
			return nil, err
		}
		entry.stored.Store(&stored)
	}
	defer func(previous *storedRecord) {
		if entry.stored.Load() != previous {
			m.requestShadowWrite(at)
		}
	}(entry.stored.Load())
	if entry.ambiguous {
		// A successful swap changes the ETag that the ambiguous one depends on.
		if _, err := m.swap(ctx, at, entry, *entry.stored.Load(), func(Record) error { return nil }); err != nil {
			return nil, err
		}
	}
	return m.swap(ctx, at, entry, *entry.stored.Load(), mutate)
}

// swap continues from current, and requires entry.writeSlot.
func (m *Mirror) swap(
	ctx context.Context, at location, entry *mirrorEntry, current storedRecord, mutate func(Record) error,
) (Record, error) {
	stored, err := m.catalog.swap(ctx, at, current, m.epoch, mutate)
	if errors.Is(m.noteFence(err), ErrFenced) {
		return nil, err
	}
	if damage, isDamage := errors.AsType[*Damage](err); isDamage && damage.at == at {
		return nil, cmp.Or(m.reportRecordDamage(ctx, entry, stored.etag, damage), err)
	}
	isReplaced := stored.etag != current.etag
	entry.ambiguous = errors.Is(err, ErrOutcomeUnknown) || entry.ambiguous && !isReplaced
	// The ETag stays when the copy of a missing record is no longer required.
	previous := entry.stored.Load()
	if previous == nil || stored.etag != previous.etag || isOlder(stored.record, previous.record) {
		if directory, isDirectory := stored.record.(*seguepb.Directory); isDirectory {
			m.lastHolders.observeSwap(m.GetDirectory(), directory)
		}
		entry.stored.Store(&stored)
		m.notifySubscribers(at.collectionID)
	}
	return stored.record, err
}
