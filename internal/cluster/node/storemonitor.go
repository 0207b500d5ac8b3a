package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// A running node tests the store after failed requests, since a store restarts for a change of its layout.
	minStoreTestInterval = 10 * time.Second
	maxStoreTestInterval = 5 * time.Minute
	// confirmationCount further tests may confirm the failed test of a running node.
	confirmationCount = 3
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

// testRunningStore requires two failed tests, because the deletion of a probe by an operator also fails one.
func (m storeMonitor) testRunningStore(ctx context.Context) error {
	if err := m.checkMarker(ctx); err != nil {
		return err
	}
	if err := objstore.CheckCreations(ctx, m.store); !errors.Is(err, objstore.ErrUnsafeStore) {
		return err
	}
	var err error
	for range confirmationCount {
		testError := objstore.CheckCreations(ctx, m.store)
		if errors.Is(testError, objstore.ErrUnsafeStore) {
			return m.recordProof(ctx, testError)
		}
		err = cmp.Or(err, testError)
	}
	return err
}

// monitorStore returns objstore.ErrUnsafeStore when the store has become unsafe, or nil when ctx ends.
func (m storeMonitor) monitorStore(ctx context.Context, getErrorCount func() uint64) error {
	lastTestTime := time.Now().Add(-minStoreTestInterval)
	for testedCount, previousCount := uint64(0), uint64(0); syncutil.Sleep(ctx, gatePollInterval); {
		errorCount, elapsed := getErrorCount(), time.Since(lastTestTime)
		hasRecovered := errorCount != testedCount && errorCount == previousCount
		if previousCount = errorCount; elapsed < minStoreTestInterval ||
			elapsed < maxStoreTestInterval && !hasRecovered {
			continue
		}
		err := m.testRunningStore(ctx)
		if errors.Is(err, objstore.ErrUnsafeStore) {
			return err
		}
		if lastTestTime = time.Now(); err == nil {
			testedCount = errorCount
		}
	}
	return nil
}

// stopOnUnsafeStore is for a node that may own a log, whose fences rely on conditional creations.
func (p *process) stopOnUnsafeStore(ctx context.Context) {
	getErrorCount := func() uint64 {
		_, errorCount := p.store.GetRequestCounts()
		return errorCount
	}
	if err := p.newStoreMonitor().monitorStore(ctx, getErrorCount); err != nil {
		p.fail(err)
	}
}
