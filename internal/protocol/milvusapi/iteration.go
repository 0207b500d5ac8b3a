package milvusapi

import (
	"context"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/filter"
)

// iterationHandle is all that the client of a search iterator keeps for the server, apart from its last score. It
// has handleMarker, a random ID and the fingerprint of the rows of the first page's views. It travels both as the
// session timestamp and in the token, because each SDK returns at least one of them. It is 0 before the first page.
type iterationHandle uint64

const (
	// handleMarker is above every timestamp that a clock produces, and below the sign bit of Java's long.
	handleMarker    = 1 << 62
	fingerprintBits = 32
	tokenPrefix     = "segue"
)

func (h iterationHandle) isValid() bool { return h/handleMarker == 1 }

func (h iterationHandle) formatToken() string {
	return tokenPrefix + strconv.FormatUint(uint64(h), 16)
}

// findHandle returns the handle in the token or the guarantee timestamp of a page, or 0.
func findHandle(token string, timestamp uint64) iterationHandle {
	number, _ := strconv.ParseUint(strings.TrimPrefix(token, tokenPrefix), 16, 64)
	for _, handle := range []iterationHandle{iterationHandle(number), iterationHandle(timestamp)} {
		if handle.isValid() {
			return handle
		}
	}
	return 0
}

// iteration runs the searches of one page on the rows of the iterator's first page.
type iteration struct {
	backend    DataBackend
	collection *Collection
	id         uint64
	// handle stays 0 if a query node does not support iterations. Such a node searches its current rows.
	handle iterationHandle
}

func newIteration(backend DataBackend, collection *Collection, handle iterationHandle) *iteration {
	id := uint64(handle) >> fingerprintBits
	if handle == 0 {
		id = (handleMarker | rand.Uint64N(handleMarker)) >> fingerprintBits
	}
	return &iteration{backend: backend, collection: collection, id: id, handle: handle}
}

// runSearch fails instead of returning a page of other rows, which could repeat or skip a replaced one.
func (i *iteration) runSearch(ctx context.Context, search SearchRequest) (SearchResult, error) {
	// The first protocol adds the keys that it has returned to the filter of each page.
	rowFilter := filter.RemoveKeyExclusions(getSchema(i.collection), search.Filter)
	search.Iteration = &seguepb.Iteration{Id: i.id, Filter: rowFilter}
	search.IsContinuation = i.handle != 0
	result, err := i.backend.Search(ctx, i.collection, &search)
	if err != nil || result.Fingerprint == nil {
		return result, err
	}
	handle := iterationHandle(i.id<<fingerprintBits | uint64(*result.Fingerprint))
	if search.IsContinuation && handle != i.handle {
		return SearchResult{}, newInvalidError("the search iterator has expired, and must be started again: " +
			"its view was idle for too long or its query node has restarted, and matching rows have changed since")
	}
	i.handle = handle
	return result, nil
}
