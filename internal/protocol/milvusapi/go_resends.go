package milvusapi

import (
	"context"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// The Go SDK numbers the attempts of a call. A load balancer can cause the delivery notice of an attempt whose response it
// then loses, so for a later attempt every equal write counts. That is needless if this proxy has refused all earlier
// attempts, as under overload, and would then fail a call that equals an earlier one.

// goAttempt is one content hash of an attempt.
type goAttempt struct {
	// callHash covers the content hash and the client's identifier.
	callHash uint64
	// followsOnlyRefusals is set if each earlier attempt has had ErrUnavailable on this connection.
	followsOnlyRefusals bool
}

// getAttemptNumber returns 0 for a first attempt.
func getAttemptNumber(ctx context.Context) int {
	number, _ := strconv.Atoi(getHeader(ctx, retryAttemptHeader))
	return number
}

// mayFollowAppliedAttempt reports whether the call is a marked resend, of which an attempt with contentHash may be logged.
func (c *writeCall) mayFollowAppliedAttempt(ctx context.Context, contentHash uint64) bool {
	if !isGoSDKCall(ctx) {
		return false
	}
	callHash := contentHash + xxhash.Sum64String(getHeader(ctx, "identifier"))
	index := slices.IndexFunc(c.goAttempts, func(attempt goAttempt) bool { return attempt.callHash == callHash })
	if index < 0 {
		refusedCount := getConnectionHistory(ctx).takeRefusedAttemptCount(callHash)
		index = len(c.goAttempts)
		c.goAttempts = append(c.goAttempts,
			goAttempt{callHash, !IsMarkedAsResend(ctx) || refusedCount > 0 && refusedCount == getAttemptNumber(ctx)})
	}
	return !c.goAttempts[index].followsOnlyRefusals
}

// recordRefusedAttempt follows ErrUnavailable.
func (c *writeCall) recordRefusedAttempt(ctx context.Context) {
	for _, attempt := range c.goAttempts {
		if attempt.followsOnlyRefusals {
			getConnectionHistory(ctx).setRefusedAttemptCount(attempt.callHash, getAttemptNumber(ctx)+1)
		}
	}
}
