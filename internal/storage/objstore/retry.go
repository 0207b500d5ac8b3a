package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// firstReadTimeout bounds the first attempt of a read, without its transfer time.
	firstReadTimeout = 2 * time.Second
)

// Retry calls attempt, with jittered exponential backoff, until it succeeds, ctx ends, or it returns
// ErrNotFound, ErrPreconditionFailed or ErrRejected.
func Retry(ctx context.Context, attempt func(context.Context) error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt(ctx)
		if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPreconditionFailed) ||
			errors.Is(err, ErrRejected) {
			recordProgress(ctx)
			return err
		}
		if !syncutil.Sleep(ctx, delay/2+rand.N(delay/2)) {
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
	}
}

// retryRead is Retry for a read of about byteCount bytes. It abandons a stalled attempt early, and then triples the
// timeout, so that a large object or a slow store still finishes.
func retryRead(ctx context.Context, byteCount int, attempt func(context.Context) error) error {
	timeout := firstReadTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
	return Retry(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := attempt(ctx)
		if ctx.Err() != nil {
			timeout = min(3*timeout, time.Hour)
		}
		return err
	})
}

// Read is Store.Get with retries.
func Read(ctx context.Context, store Store, key string) (data []byte, etag string, err error) {
	err = retryRead(ctx, 0, func(ctx context.Context) error {
		data, etag, err = store.Get(ctx, key)
		return err
	})
	return data, etag, err
}

// ReadRange is Store.GetRange with retries. Each attempt continues after the bytes of the earlier ones, because
// concurrent reads that share a slow link would otherwise all time out forever.
func ReadRange(ctx context.Context, store Store, key string, offset int64, buffer []byte) (byteCount int, err error) {
	err = retryRead(ctx, len(buffer), func(ctx context.Context) error {
		receivedCount, err := store.GetRange(ctx, key, offset+int64(byteCount), buffer[byteCount:])
		byteCount += receivedCount
		return err
	})
	return byteCount, err
}

// List is Store.List with retries.
func List(ctx context.Context, store Store, prefix, startAfter string, limit int) (objects []ObjectInfo, err error) {
	attempt := func(ctx context.Context) error {
		objects, err = store.List(ctx, prefix, startAfter, limit)
		return err
	}
	if limit > 0 && limit <= maxListKeys {
		err = retryRead(ctx, 0, attempt)
	} else {
		// A listing of many pages has a timeout for each.
		err = Retry(ctx, attempt)
	}
	return objects, err
}

// Delete is Store.Delete with retries.
func Delete(ctx context.Context, store Store, key string) error {
	return Retry(ctx, func(ctx context.Context) error { return store.Delete(ctx, key) })
}

// Write retries a conditional PUT with identical bytes. After a rejection it reads the object back,
// because an earlier attempt, also a gateway's, may have been applied.
// It returns ErrPreconditionFailed only if the object
// does not hold data now; no attempt can then be applied while the object keeps existing. Any other
// error leaves the outcome unknown.
func Write(ctx context.Context, store Store, key string, data []byte, options PutOptions) (etag string, err error) {
	err = Retry(ctx, func(ctx context.Context) error {
		etag, err = store.Put(ctx, key, data, options)
		return err
	})
	if !errors.Is(err, ErrPreconditionFailed) {
		return etag, err
	}
	stored, etag, readErr := Read(ctx, store, key)
	switch {
	case readErr == nil && bytes.Equal(stored, data):
		return etag, nil
	case readErr == nil || errors.Is(readErr, ErrNotFound):
		return "", err
	default:
		return "", readErr
	}
}

// Create writes an immutable object under a key that must be absent. pacer may be nil.
func Create(ctx context.Context, store Store, key string, data []byte, pacer Pacer) error {
	_, err := Write(ctx, store, key, data, PutOptions{Pacer: pacer})
	return err
}
