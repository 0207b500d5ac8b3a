package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A shadow is a second copy of a record, stored just after it. It shows a rollback of the record, and a repair
// restores the record from it. No safety property depends on it: it may be absent or outdated, and the audit
// judges a restored record like any other. See journal/damage.md.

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
			err := m.catalog.writeShadow(ctx, at, m.getRecord(at))
			if err != nil {
				m.requestShadowWrite(at)
			}
			return err
		})
	}
	return group.Wait()
}

// writeShadow stores record, which may be nil, as the shadow of at, unless that is as recent.
func (c *Catalog) writeShadow(ctx context.Context, at location, record Record) error {
	if record == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shadowTimeout)
	defer cancel()
	for {
		shadow, err := c.load(ctx, at.locateShadow())
		if err != nil && !IsUnreadable(err) {
			return err
		}
		if !isOlder(shadow.record, record) {
			return nil
		}
		_, err = c.write(ctx, at.locateShadow(), record, shadow.etag)
		if !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
	}
}
