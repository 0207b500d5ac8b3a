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
	maxStoreTestInterval = 5 * time.Minute
	// testRoundCount is for a running node.
	testRoundCount         = 4
	confirmationRoundCount = 12
	markerTimeout          = 30 * time.Second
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

// confirmFailure returns testError, and whether a further test has failed too, after which it has stored the proof.
// One failure proves nothing lasting: the deletion of a probe also causes it. Nor does a stale or damaged response.
func (m storeMonitor) confirmFailure(ctx context.Context, testError error) (isConfirmed bool, _ error) {
	if !errors.Is(testError, objstore.ErrConditionIgnored) {
		return false, testError
	}
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	for round := 0; round < confirmationRoundCount && !isConfirmed && ctx.Err() == nil; round++ {
		isConfirmed = errors.Is(objstore.CheckCreations(ctx, m.store), objstore.ErrConditionIgnored) ||
			errors.Is(objstore.CheckConsistency(ctx, m.store), objstore.ErrConditionIgnored)
	}
	if !isConfirmed {
		return false, testError
	}
	err := objstore.Create(ctx, m.store, m.markerKey, []byte(testError.Error()), nil)
	if err != nil && !errors.Is(err, objstore.ErrPreconditionFailed) {
		return true, fmt.Errorf("%w; storing that result has failed: %s", testError, err.Error())
	}
	return true, m.addRemedy(testError)
}

// testRunningStore ignores a failure that is not confirmed.
func (m storeMonitor) testRunningStore(ctx context.Context) error {
	err := m.checkMarker(ctx)
	if err != nil {
		return err
	}
	for round := 0; round < testRoundCount && err == nil; round++ {
		err = objstore.CheckCreations(ctx, m.store)
	}
	if isConfirmed, err := m.confirmFailure(ctx, err); isConfirmed || !errors.Is(err, objstore.ErrUnsafeStore) {
		return err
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
