package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A shadow is a second copy of a record, stored just after it. It shows a rollback of the record, and a repair
// restores the record from it. An update of the directory or of a collection's record waits for it; a trim or a
// deletion waits for those of the manifests. It may still be absent or outdated, so the audit checks a restored record
// like any other. See journal/log/damage.md.

const (
	shadowConcurrency = 16
	shadowTimeout     = 30 * time.Second
	shadowRetryDelay  = time.Second
)

func (m *Mirror) requestShadowWrite(at location) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.outdatedShadows[at] = true
	syncutil.Notify(m.shadowWake)
}

// RunShadowWriter keeps the shadows of the mirror's records current until ctx ends.
func (m *Mirror) RunShadowWriter(ctx context.Context, logger *slog.Logger) {
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-m.shadowWake:
		}
		err := m.writeOutdatedShadows(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			logger.Warn("cannot store the shadow of a record; retrying", "error", err)
		}
		hasFailed = err != nil
		if hasFailed {
			syncutil.Sleep(ctx, shadowRetryDelay)
		}
	}
}

func (m *Mirror) writeOutdatedShadows(ctx context.Context) error {
	m.mutex.Lock()
	locations := m.outdatedShadows
	m.outdatedShadows = map[location]bool{}
	m.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(shadowConcurrency)
	for at := range locations {
		group.Go(func() error {
			err := m.writeShadow(ctx, at, true)
			if err != nil {
				m.requestShadowWrite(at)
			}
			return err
		})
	}
	return group.Wait()
}

// StoreShadows returns when the shadow of each record of a collection is as recent as the record was at the call.
func (m *Mirror) StoreShadows(ctx context.Context, collectionID uint64) error {
	for _, at := range m.listLocations(collectionID) {
		if err := m.writeShadow(ctx, at, false); err != nil {
			return fmt.Errorf("store the shadow of %s: %w", at.key, err)
		}
	}
	return nil
}

// RestoreShadows reads each shadow that has been current in this term, and replaces it if it is missing, corrupt or
// outdated. A leader calls it before it discards the mirror, which may have the last copy of a record.
func (m *Mirror) RestoreShadows(ctx context.Context) error {
	if err := m.VerifyEpoch(ctx); err != nil {
		return err
	}
	if err := m.restorationSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.restorationSlot.Release(1)
	var group errgroup.Group
	group.SetLimit(recordConcurrency)
	for _, at := range m.listShadowedLocations() {
		group.Go(func() error { return m.writeShadow(ctx, at, true) })
	}
	return group.Wait()
}

// excludeFromRestoration keeps RestoreShadows from storing the shadow of a record that the caller is about to delete.
func (m *Mirror) excludeFromRestoration(ctx context.Context, locations ...location) error {
	if err := m.restorationSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.restorationSlot.Release(1)
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, at := range locations {
		if entry := m.entries[at.collectionID][at]; entry != nil {
			entry.hadShadow.Store(false)
		}
	}
	return nil
}

// listShadowedLocations omits a diverged record, whose shadow an operator may have replaced.
func (m *Mirror) listShadowedLocations() (locations []location) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for collectionID, entries := range m.entries {
		for at, entry := range entries {
			damage := m.recordDamages[collectionID][at]
			if entry.hadShadow.Load() && (damage == nil || !damage.HasDiverged) {
				locations = append(locations, at)
			}
		}
	}
	return locations
}

// writeShadow makes a record's shadow current. Without mustRead, it trusts one that was current when last seen.
func (m *Mirror) writeShadow(ctx context.Context, at location, mustRead bool) (err error) {
	m.mutex.RLock()
	entry := m.entries[at.collectionID][at]
	m.mutex.RUnlock()
	if entry == nil {
		return nil
	}
	if err := entry.shadowSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer entry.shadowSlot.Release(1)
	record := m.getRecord(at)
	if record != nil && (mustRead || entry.shadow.record == nil || isOlder(entry.shadow.record, record)) {
		entry.shadow, err = m.catalog.writeShadow(ctx, at, record, entry.shadow)
		entry.hadShadow.CompareAndSwap(false, err == nil)
	}
	return err
}

// loadWithShadow reads an optional record and its shadow. Each is empty if it is absent or corrupt.
func (c *Catalog) loadWithShadow(ctx context.Context, at location) (stored, shadow storedRecord, err error) {
	var group errgroup.Group
	for target, source := range map[*storedRecord]location{&stored: at, &shadow: at.locateShadow()} {
		group.Go(func() (err error) {
			if *target, err = c.load(ctx, source); IsUnreadable(err) {
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	return stored, shadow, err
}

// writeShadow stores record as the shadow of at, unless that is as recent, and returns the shadow. lastSeen is
// empty, or an earlier result that saves a read.
func (c *Catalog) writeShadow(
	ctx context.Context, at location, record Record, lastSeen storedRecord,
) (storedRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, shadowTimeout)
	defer cancel()
	for shadow, needsRead := lastSeen, lastSeen.record == nil || !isOlder(lastSeen.record, record); ; needsRead = true {
		var err error
		if needsRead {
			shadow, err = c.load(ctx, at.locateShadow())
		}
		if err != nil && !IsUnreadable(err) {
			return storedRecord{}, err
		}
		if !isOlder(shadow.record, record) {
			return shadow, nil
		}
		etag, err := c.write(ctx, at.locateShadow(), record, shadow.etag)
		if err == nil {
			return storedRecord{record, etag}, nil
		}
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return storedRecord{}, err
		}
	}
}
