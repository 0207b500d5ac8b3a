package wal

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Chunks state no time. An owner therefore stores the ends that its log had whole minutes earlier, by the monotonic
// clock that also expires its request IDs. A successor deducts the age of a lost chunk from ResendWindow.

const (
	agedEndInterval = time.Minute
	agedEndCount    = int(ResendWindow / agedEndInterval)
)

// agedEnds has, at each index, an end below which the chunks are at least getAgedEndAge(index) old, or 0.
type agedEnds [agedEndCount]uint64

func getAgedEndAge(index int) time.Duration { return time.Duration(index+1) * agedEndInterval }

// getMinAge returns a lower bound of the age of the chunks below end.
func (a *agedEnds) getMinAge(end uint64) time.Duration {
	for index, agedEnd := range slices.Backward(a[:]) {
		if agedEnd >= end {
			return getAgedEndAge(index)
		}
	}
	return 0
}

// storeAgedEnds returns when the term has ended.
func (t *term) storeAgedEnds() {
	var writers [agedEndCount]*catalog.AgedEndWriter
	for index := range writers {
		writers[index] = t.config.Catalog.NewAgedEndWriter(t.bucket.log, getAgedEndAge(index))
	}
	var ends agedEnds
	for t.waitForFenceEnd() {
		copy(ends[1:], ends[:])
		// A successor can reuse the sequence of a chunk that is not acknowledged, but none below the stored end.
		t.mutex.Lock()
		ends[0] = t.storedEnd
		t.mutex.Unlock()
		if !syncutil.Sleep(t.ctx, agedEndInterval) {
			return
		}
		ctx, cancel := context.WithTimeout(t.ctx, endRetryTimeout)
		err := runParallel(ctx, agedEndCount, func(ctx context.Context, index int) error {
			if ends[index] == 0 {
				return nil
			}
			return writers[index].RaiseEnd(ctx, ends[index])
		})
		if cancel(); err != nil {
			t.logger.Debug("could not store the aged ends", "error", err)
		}
	}
}

// readAgedEnds omits an end above the term's fence, which belongs to another history of the log.
func (t *term) readAgedEnds() (*agedEnds, error) {
	ctx, cancel := context.WithTimeout(t.ctx, recoveryTimeout)
	defer cancel()
	var ends agedEnds
	err := runParallel(ctx, agedEndCount, func(ctx context.Context, index int) error {
		end, err := t.config.Catalog.ReadAgedEnd(ctx, t.bucket.log, getAgedEndAge(index))
		if end <= t.fenceSequence {
			ends[index] = end
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &ends, nil
}
