package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// A running node tests the store after each outage, since a store restarts for a change of its layout.
	minStoreTestInterval = 10 * time.Second
	maxStoreTestInterval = 15 * time.Minute
	// A test of a running node has testRoundCount rounds, and up to maxTestRoundCount after a failed one.
	testRoundCount    = 4
	maxTestRoundCount = 16
	markerTimeout     = 30 * time.Second
)

// storeMonitor keeps the proof of an unsafe store in the bucket, because a store that fails only some tests would
// pass one after a few restarts.
type storeMonitor struct {
	store     objstore.Store
	markerKey string
}

func (p *process) newStoreMonitor() storeMonitor {
	return storeMonitor{p.store, catalog.FormatUnsafeMarkerKey(p.config.S3.Endpoint)}
}

// checkMarker returns objstore.ErrUnsafeStore if a node has stored a proof.
func (m storeMonitor) checkMarker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	proof, _, err := objstore.Read(ctx, m.store, m.markerKey)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return m.addRemedy(fmt.Errorf("%w: an earlier test has found %.300q", objstore.ErrUnsafeStore, proof))
}

func (m storeMonitor) addRemedy(err error) error {
	return fmt.Errorf("%w; correct or replace the store, and then delete the object %q", err, m.markerKey)
}

// recordProof stores testError if it shows a fault that can lose data. A listing that lags cannot, and may be transient.
func (m storeMonitor) recordProof(ctx context.Context, testError error) error {
	if !errors.Is(testError, objstore.ErrConditionIgnored) && !errors.Is(testError, objstore.ErrStaleObject) {
		return testError
	}
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	err := objstore.Create(ctx, m.store, m.markerKey, []byte(testError.Error()), nil)
	if err != nil && !errors.Is(err, objstore.ErrPreconditionFailed) {
		return fmt.Errorf("%w; storing that result has failed: %s", testError, err.Error())
	}
	return m.addRemedy(testError)
}

// testRunningStore requires two failed rounds, because the deletion of a probe by an operator also fails one.
func (m storeMonitor) testRunningStore(ctx context.Context) error {
	if err := m.checkMarker(ctx); err != nil {
		return err
	}
	for round, hasFailed := 0, false; round < testRoundCount || hasFailed && round < maxTestRoundCount; round++ {
		switch err := objstore.CheckCreations(ctx, m.store); {
		case err == nil:
		case !errors.Is(err, objstore.ErrUnsafeStore):
			return err
		case hasFailed:
			return m.recordProof(ctx, err)
		default:
			hasFailed = true
		}
	}
	return nil
}

// monitorStore returns objstore.ErrUnsafeStore when the store has become unsafe, or nil when ctx ends.
func (m storeMonitor) monitorStore(ctx context.Context, getOutageCount func() uint64) error {
	lastTestTime := time.Now().Add(-minStoreTestInterval)
	for testedCount, previousCount := uint64(0), uint64(0); syncutil.Sleep(ctx, gatePollInterval); {
		outageCount, elapsed := getOutageCount(), time.Since(lastTestTime)
		hasRecovered := outageCount != testedCount && outageCount == previousCount
		if previousCount = outageCount; elapsed < minStoreTestInterval ||
			elapsed < maxStoreTestInterval && !hasRecovered {
			continue
		}
		err := m.testRunningStore(ctx)
		if errors.Is(err, objstore.ErrUnsafeStore) {
			return err
		}
		if lastTestTime = time.Now(); err == nil {
			testedCount = outageCount
		}
	}
	return nil
}

// stopOnUnsafeStore is for a node that may own a log, whose fences rely on conditional creations.
func (p *process) stopOnUnsafeStore(ctx context.Context) {
	if err := p.newStoreMonitor().monitorStore(ctx, p.store.GetOutageCount); err != nil {
		p.fail(err)
	}
}
