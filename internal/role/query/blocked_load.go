package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
)

const (
	// keyIndexReleaseDelay lets a refused load first try the memory of the node indexes and of the retained views.
	keyIndexReleaseDelay = 2 * time.Second
	// A replica whose load still fails after keyIndexReleaseTimeout indexes its current segments again, and keeps that
	// index for keyIndexRetentionTime.
	keyIndexReleaseTimeout, keyIndexRetentionTime = 10 * time.Second, time.Minute
	// keyIndexRefusalTime includes the attempt that follows keyIndexReleaseTimeout.
	keyIndexRefusalTime = keyIndexReleaseTimeout + 2*time.Second
)

var errKeyIndexMissing = fmt.Errorf("%w for the key index, so each lookup of keys is a scan", memory.ErrExhausted)

// handleLoadFailure gives a load that keeps lacking memory that of the current key index. A running replica can so load
// what it could load after a restart. It requires loadMutex and a loaded manifest.
func (r *replica) handleLoadFailure(ctx context.Context, loadError error) {
	switch now := time.Now(); {
	case now.Before(r.nextKeyIndexChangeTime):
	case r.shard.LacksKeyIndex():
		if r.shard.ReloadManifest(ctx) == nil && !r.shard.LacksKeyIndex() {
			r.nextKeyIndexChangeTime = time.Now().Add(keyIndexRetentionTime)
		}
	case !errors.Is(loadError, memory.ErrExhausted):
		r.nextKeyIndexChangeTime = time.Time{}
		r.isReleasingKeyIndex.Store(false)
	case r.nextKeyIndexChangeTime.IsZero():
		r.nextKeyIndexChangeTime = now.Add(keyIndexReleaseDelay)
	case !r.isReleasingKeyIndex.Load():
		// Each batch of writes will cost a scan, so their refusal precedes the release by one attempt.
		r.isReleasingKeyIndex.Store(true)
		r.env.NotifyChange()
	default:
		r.logger.Warn("releasing the key index for a load; writes are refused for some seconds", "error", loadError)
		r.keyIndexReleaseTime.Store(new(now))
		r.shard.ReleaseKeyIndex()
		r.nextKeyIndexChangeTime = now.Add(keyIndexReleaseTimeout)
		r.isReleasingKeyIndex.Store(false)
	}
}

// isReplacingKeyIndex reports whether writes should wait for the next key index. Other replicas can take its memory, so
// that ends after keyIndexRefusalTime. Writes are then refused only while their scans make the replica lag.
func (r *replica) isReplacingKeyIndex() bool {
	releaseTime := r.keyIndexReleaseTime.Load()
	return r.isReleasingKeyIndex.Load() ||
		releaseTime != nil && r.shard.LacksKeyIndex() && time.Since(*releaseTime) < keyIndexRefusalTime
}

// finishLoad follows a successful LoadManifest. It returns an error, so that the load is repeated, if the key index is
// missing. It requires loadMutex.
func (r *replica) finishLoad() error {
	r.nextKeyIndexChangeTime = time.Time{}
	r.isReleasingKeyIndex.Store(false)
	if r.shard.LacksKeyIndex() {
		return errKeyIndexMissing
	}
	return nil
}
