package wal

import (
	"context"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// A request that cannot renew its token would fail at every revocation. So the owner keeps the filter of each
// revoking delete, and the request passes those that its sender has found to match none of its rows.

const (
	// A filter above maxFilterBytes, or before the last maxRevocationCount of its collection, matches every row.
	maxFilterBytes     = 4 << 10
	maxRevocationCount = 1 << 12
)

type revocation struct {
	number uint64
	// filter is empty to match every row.
	filter string
}

// addRevocationHeaders adds the gRPC metadata with which SyncAppendStatus revokes tokens.
func (r *Request) addRevocationHeaders(ctx context.Context) context.Context {
	ctx = revocationHeader.addValue(ctx, r.CollectionID)
	switch {
	case r.IsLookup:
		return ctx
	case len(r.Filter) > maxFilterBytes:
		return filterHeader.addValue(ctx, "")
	}
	return filterHeader.addValue(ctx, string(r.Filter))
}

func (k *keyTable) addRevocation(number uint64, filters []string) {
	for _, filter := range filters {
		k.revocations = append(k.revocations, revocation{number, filter})
	}
	for len(k.revocations) > maxRevocationCount {
		k.revocations = k.revocations[1:]
		k.revocations[0].filter = ""
	}
}

// listFilters returns the distinct filters of the revocations after an admission number.
func (k *keyTable) listFilters(afterNumber uint64) (filters [][]byte) {
	isListed := map[string]bool{}
	for _, entry := range k.revocations {
		if entry.number > afterNumber && !isListed[entry.filter] {
			isListed[entry.filter] = true
			filters = append(filters, []byte(entry.filter))
		}
	}
	return filters
}

// checkRevocations returns the conflict of a request whose token is revoked, or nil.
func (k *keyTable) checkRevocations(request *appendAttempt) *seguepb.AppendResponse {
	lastRevocation := k.reservations.getLastRevocation(request.AppendIfRequest)
	if request.DependsOnRead || lastRevocation <= request.Token.AdmittedCount {
		return nil
	}
	if lastRevocation <= request.checkedRevocation {
		return nil
	}
	conflict := newConflictResponse()
	if request.checksFilters {
		conflict.RevocationFilters = k.listFilters(max(request.Token.AdmittedCount, request.checkedRevocation))
		conflict.LastRevocation = k.reservations.lastRevocation
	}
	return conflict
}

// passRevocations reports whether response is a conflict with only deletes of other rows. The next attempt then has
// the same token, and reserves its keys at a conflict, so that the third one meets no further revocation.
func (r *Request) passRevocations(response *seguepb.AppendResponse) bool {
	mayMatch := func(filter []byte) bool { return len(filter) == 0 || r.MatchesFilter(filter) }
	if response.GetLastRevocation() <= r.checkedRevocation ||
		slices.ContainsFunc(response.RevocationFilters, mayMatch) {
		return false
	}
	r.checkedRevocation, r.isTokenCached = response.LastRevocation, false
	return true
}
