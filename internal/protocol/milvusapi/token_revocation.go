package milvusapi

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// TokenRevocation is the revocation of a collection's tokens that the writes of one connection share. After it, no
// attempt of a connection that had broken before can be logged. Each revocation makes every write in progress
// conflict, so one for each of many concurrent writes would sustain itself (journal/log/write-stalls.md).
type TokenRevocation struct {
	slot   *semaphore.Weighted
	isDone atomic.Bool
}

// NewTokenRevocation returns a revocation that is not done.
func NewTokenRevocation() *TokenRevocation { return &TokenRevocation{slot: semaphore.NewWeighted(1)} }

// IsDone is false for a nil receiver.
func (r *TokenRevocation) IsDone() bool { return r != nil && r.isDone.Load() }

// RevokeOnce returns nil when a call of revoke, by any caller, has succeeded. A nil receiver always calls it.
func (r *TokenRevocation) RevokeOnce(ctx context.Context, revoke func() error) error {
	if r == nil {
		return revoke()
	}
	if err := r.slot.Acquire(ctx, 1); err != nil {
		return NewError(
			ErrUnavailable,
			"this attempt wrote no row: wait for the connection's revocation of tokens: %v",
			err,
		)
	}
	defer r.slot.Release(1)
	if r.IsDone() {
		return nil
	}
	err := revoke()
	r.isDone.Store(err == nil)
	return err
}
