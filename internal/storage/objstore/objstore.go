// Package objstore is the interface to the bucket that holds all durable state.
package objstore

import (
	"context"
	"errors"
	"fmt"
)

var (
	// ErrNotFound reports that the key is absent.
	ErrNotFound = errors.New("object not found")
	// ErrPreconditionFailed reports that a conditional PUT was rejected.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrRejected reports an error that a retry cannot fix, such as wrong credentials or a missing bucket.
	ErrRejected = errors.New("request rejected")
	// ErrTooLarge is an ErrRejected: the store or its gateway limits the size of a PUT.
	ErrTooLarge = fmt.Errorf("%w for its size", ErrRejected)
)

// Pacer blocks until byteCount more bytes may be transferred.
type Pacer func(ctx context.Context, byteCount int) error

// PutOptions sets the condition of a PUT. Every PUT is conditional.
type PutOptions struct {
	// Parallel lets the store create a large object over several connections, with more requests.
	// Only the caller's context bounds such a PUT.
	Parallel bool
	// IfMatch is the ETag that the object must have. If it is empty, the key must be absent.
	IfMatch string
	// Pacer, if set, limits the rate at which the body is sent.
	Pacer Pacer
}

// ObjectInfo describes a listed object.
type ObjectInfo struct {
	Key       string
	SizeBytes int64
}

// Store makes one attempt per call. A Put that fails with an error other than ErrPreconditionFailed
// is ambiguous: it may have been applied, or may be applied later.
type Store interface {
	Get(ctx context.Context, key string) (data []byte, etag string, err error)
	// GetRange fills buffer from offset, and returns fewer bytes only at the end of the object. With an error, it
	// returns the count of the bytes that it has received.
	GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error)
	Put(ctx context.Context, key string, data []byte, options PutOptions) (etag string, err error)
	// Delete succeeds for an absent key.
	Delete(ctx context.Context, key string) error
	// List returns, in key order, the keys with prefix that are above startAfter; at most limit of
	// them if limit is positive.
	List(ctx context.Context, prefix, startAfter string, limit int) ([]ObjectInfo, error)
}
