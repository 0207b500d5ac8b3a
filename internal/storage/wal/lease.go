package wal

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

const (
	// leaseDuration is how long an owner may state the end, from the first attempt of a request that
	// confirmed its ownership. A successor waits leaseMargin longer, for differences in clock rate.
	// Every generation must use the same duration.
	leaseDuration = time.Second
	leaseMargin   = 100 * time.Millisecond
	// renewalLead is the remaining lease at which a renewal starts.
	renewalLead = 500 * time.Millisecond
	// keyHedgeDelay is how long a renewal waits for the bucket before it also reads the ownership key.
	keyHedgeDelay = 150 * time.Millisecond
	// keyWriteTimeout equals the timeout of the write by which the leader tests etcd before it moves a log.
	keyWriteTimeout = 2 * time.Second
	// keyProbeTimeout bounds the bucket probe that confirms the ownership key. It exceeds leaseDuration, because only a
	// confirmed key gives a lease while the bucket is slower than that.
	keyProbeTimeout = slowReadTimeout
)

var errTermClosed = errors.New("the owner's term has ended")

func formatKeyName(log uint32) string { return fmt.Sprintf("logs/%d", log) }

// parseKeyAddress returns the address in an ownership key's value, or "".
func parseKeyAddress(value []byte) string {
	_, address, _ := bytes.Cut(value, []byte(" "))
	return string(address)
}

// keyWrite is a successful write of the ownership key, or zero.
type keyWrite struct {
	value      []byte
	finishTime time.Time
}

// writeKey stores a value that is new in each attempt, so the key never returns to an earlier value.
func (t *term) writeKey(ctx context.Context) (keyWrite, error) {
	ctx, cancel := context.WithTimeout(ctx, keyWriteTimeout)
	defer cancel()
	value := []byte(rand.Text() + " " + t.config.Address)
	previous, err := t.config.Keys.SwapValue(ctx, formatKeyName(t.bucket.log), value)
	if err != nil {
		return keyWrite{}, err
	}
	if t.isConfirmedKey(previous) {
		// No successor has changed the key, so value needs no probe of the bucket.
		t.mutex.Lock()
		t.confirmedKey = value
		t.mutex.Unlock()
	}
	return keyWrite{value, time.Now()}, nil
}

// isCurrentKey reports whether the etcd that is now in use has had the value of written since its time.
func (t *term) isCurrentKey(written keyWrite) bool {
	if written.value == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(t.ctx, keyWriteTimeout)
	defer cancel()
	value, err := t.config.Keys.GetValue(ctx, formatKeyName(t.bucket.log))
	return err == nil && bytes.Equal(value, written.value)
}

// confirmKey reads the ownership key and then probes the bucket. A successor changes the key after
// its fence, so until the key changes, no successor acknowledges a write. An absent key proves
// nothing, because etcd can lose a successor's value.
func (t *term) confirmKey(mustWrite bool) error {
	ctx, cancel := context.WithTimeout(t.ctx, leaseDuration)
	defer cancel()
	for ; ; mustWrite = true {
		if mustWrite {
			if _, err := t.writeKey(ctx); err != nil {
				return err
			}
			syncutil.Notify(t.keyWritten)
		}
		value, err := t.config.Keys.GetValue(ctx, formatKeyName(t.bucket.log))
		if err != nil || t.isConfirmedKey(value) {
			return err
		}
		if len(value) == 0 {
			continue
		}
		probeCtx, cancelProbe := context.WithTimeout(t.ctx, keyProbeTimeout)
		err = t.probeBucket(probeCtx)
		if cancelProbe(); err != nil {
			return err
		}
		t.mutex.Lock()
		t.confirmedKey = value
		t.mutex.Unlock()
		return nil
	}
}

func (t *term) isConfirmedKey(value []byte) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(value) > 0 && bytes.Equal(value, t.confirmedKey)
}

// probeBucket returns nil if the log had no later fence at the call, and then extends the lease.
// Fences are never deleted, so the result does not depend on the trim point. A successor's fence is
// at this term's end, or one later if the chunk being written has arrived.
func (t *term) probeBucket(ctx context.Context) error {
	startedAt := t.config.Clock()
	t.mutex.Lock()
	end, probeCount := t.tail.getEnd(), 1
	if t.writing {
		probeCount = 2
	}
	closed := t.closed
	t.mutex.Unlock()
	if closed {
		return errTermClosed
	}
	// The last step saves a round trip if the lease has expired before the probes.
	isExpired := t.isLeaseExpired()
	err := runParallel(ctx, probeCount+1, func(ctx context.Context, i int) error {
		if i == probeCount {
			return t.checkExpiredLease(ctx)
		}
		isForeign, err := t.hasForeignChunk(ctx, end+uint64(i))
		if isForeign {
			return t.noteSuccessor()
		}
		return err
	})
	if err == nil && !isExpired {
		err = t.checkExpiredLease(ctx)
	}
	if err == nil {
		t.extendLease(startedAt)
	}
	return err
}

// hasForeignChunk counts another owner's data chunk, and a damaged fence, like an intact fence.
func (t *term) hasForeignChunk(ctx context.Context, sequence uint64) (bool, error) {
	prefix, exists, err := t.bucket.probeChunk(ctx, sequence)
	return exists && !chunk.HasOwnerNonce(prefix, t.nonce), err
}

// noteSuccessor returns errFenced, and ends the term unless a handover expects the successor. The lease then still
// holds, and the ownership key can renew it.
func (t *term) noteSuccessor() error {
	if !syncutil.IsClosed(t.handover.accepted) {
		t.cancel(errFenced)
	}
	return errFenced
}

// probeKey extends the lease if the ownership key is unchanged since it was confirmed.
func (t *term) probeKey(ctx context.Context) error {
	startedAt := t.config.Clock()
	value, err := t.config.Keys.GetValue(ctx, formatKeyName(t.bucket.log))
	if err != nil {
		return err
	}
	if !t.isConfirmedKey(value) {
		return errors.New("the ownership key has not been confirmed by a bucket probe")
	}
	if !t.isOwnerRecorded() {
		return errors.New("the bucket does not list this owner, so etcd may have been replaced")
	}
	t.extendLease(startedAt)
	return nil
}

func (t *term) confirmOwnership() error {
	ctx, cancel := context.WithTimeout(t.ctx, leaseDuration)
	defer cancel()
	_, err := runHedged(ctx, keyHedgeDelay,
		func(ctx context.Context) (struct{}, error) { return struct{}{}, t.probeBucket(ctx) },
		func(ctx context.Context) (struct{}, error) { return struct{}{}, t.probeKey(ctx) })
	return err
}

func (t *term) extendLease(firstAttemptAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.extendLeaseLocked(firstAttemptAt)
}

func (t *term) extendLeaseLocked(firstAttemptAt time.Duration) {
	t.leaseEnd = max(t.leaseEnd, firstAttemptAt+leaseDuration)
}

func (t *term) getRenewalDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.leaseEnd - renewalLead - t.config.Clock()
}

// renewLease keeps the lease valid until the term ends, so that a read index waits for no request.
func (t *term) renewLease() {
	for delay := time.Duration(0); syncutil.Sleep(t.ctx, max(delay, minRetryDelay)); {
		delay = t.getRenewalDelay()
		if delay <= 0 {
			if _, err := t.confirmations.getResult(t.ctx); err != nil {
				delay = maxRetryDelay
			}
		}
	}
}

// getLeasedEnd returns 0 without an error if the lease has expired.
func (t *term) getLeasedEnd() (uint64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.closed || t.ctx.Err() != nil:
		return 0, errTermClosed
	case t.config.Clock() >= t.leaseEnd:
		return 0, nil
	}
	return t.tail.getEnd(), nil
}

// getReadIndex returns the end under a valid lease.
func (t *term) getReadIndex(ctx context.Context) (uint64, error) {
	for {
		if end, err := t.getLeasedEnd(); end != 0 || err != nil {
			return end, err
		}
		if _, err := t.confirmations.getResult(ctx); err != nil {
			return 0, fmt.Errorf("renew the lease: %w", err)
		}
	}
}
