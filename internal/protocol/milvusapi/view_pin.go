package milvusapi

import (
	"errors"
	"sync"
)

// maxPinAttempts bounds the executions of a call whose reads do not get one view.
const maxPinAttempts = 3

// ErrViewChanged is the ErrUnavailable of a pinned read that has not got the view of an earlier one.
var ErrViewChanged = NewError(ErrUnavailable, "the rows have changed between the reads of this call")

// ViewPin makes the reads of one call use one view of each shard, and one expiry bound.
type ViewPin struct {
	// IsLastRead is set before the last read, after which the query nodes release the views.
	IsLastRead bool
	// The backend locks Mutex during each read. It guards the fields below.
	Mutex sync.Mutex
	// IsIgnored is set by the backend if a query node lacks feature.RetainedViews. Each read then has its own view.
	IsIgnored bool
	// State belongs to the backend.
	State any
}

// runPinned repeats call with a new pin while it fails with ErrViewChanged.
func runPinned[Result any](call func(pin *ViewPin) (Result, error)) (result Result, err error) {
	for range maxPinAttempts {
		if result, err = call(&ViewPin{}); !errors.Is(err, ErrViewChanged) {
			break
		}
	}
	return result, err
}
