package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A fence can be lost. A successor therefore becomes active only if its fence has outlasted the predecessor's lease,
// and an owner whose lease has expired looks for other signs of a successor.

// holdFence waits for the stored end above the term's fence, and returns nil if that fence still exists at deadline.
func (t *term) holdFence(deadline time.Time) error {
	if !t.waitForFenceEnd() || !syncutil.Sleep(t.ctx, time.Until(deadline)) {
		return t.ctx.Err()
	}
	prefix, _, err := t.bucket.probeChunk(t.ctx, t.fenceSequence)
	if err == nil && !chunk.HasOwnerNonce(prefix, t.nonce) {
		// The predecessor may have renewed its lease, and probes only this key.
		err = t.bucket.createChunk(t.ctx, t.fenceSequence, chunk.EncodeFence(t.makeIdentity(t.fenceSequence)))
		return errors.Join(fmt.Errorf("the fence at sequence %d was lost", t.fenceSequence), err)
	}
	return err
}

func (t *term) isLeaseExpired() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.config.Clock() >= t.leaseEnd
}

// checkExpiredLease completes a PUT or a probe that has met no fence. If the lease has expired, it requires that the
// ownership key is unchanged, or that the bucket has no sign of a later chunk.
func (t *term) checkExpiredLease(ctx context.Context) error {
	if !t.isLeaseExpired() {
		return nil
	}
	keyContext, cancel := context.WithTimeout(ctx, keyHedgeDelay)
	value, err := t.config.Keys.GetValue(keyContext, formatKeyName(t.bucket.log))
	cancel()
	if err == nil && t.isConfirmedKey(value) {
		return nil
	}
	b, end := t.bucket, t.getEnd()
	var storedEnd, listedEnd, probedEnd, trimPoint uint64
	var isReplaced bool
	err = runAll(ctx,
		// The chunk being written may have been lost since its PUT.
		func(ctx context.Context) (err error) { isReplaced, err = t.hasForeignChunk(ctx, end); return err },
		func(ctx context.Context) (err error) {
			storedEnd, err = b.catalog.ReadMainLogEnd(ctx, b.log)
			return err
		},
		// A successor may have stored no end.
		func(ctx context.Context) (err error) { listedEnd, err = b.findListedEnd(ctx, end); return err },
		func(ctx context.Context) (err error) { trimPoint, err = b.readTrimPoint(ctx); return ignoreDamage(err) },
		func(ctx context.Context) (err error) {
			probedEnd, err = b.probeSequences(ctx, []uint64{end + 1})
			return err
		},
	)
	t.mutex.Lock()
	ownEnd, writtenEnd := t.tail.getEnd(), t.tail.getEnd()
	if t.writing {
		writtenEnd++
	}
	t.mutex.Unlock()
	if isReplaced || storedEnd > ownEnd || max(listedEnd, probedEnd, trimPoint) > writtenEnd {
		return t.noteSuccessor()
	}
	return err
}
