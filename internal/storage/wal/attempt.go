package wal

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

// attemptOperation is what an AppendIf does. Only operationAppend can have records.
type attemptOperation uint8

const (
	// operationAppend logs the request unless its ID is logged. Without records or padding, it only looks for that
	// ID, and ends the request's reservation.
	operationAppend attemptOperation = iota
	// operationNotice adds the ID of a delivery notice or a marker.
	operationNotice
	// operationFindUndelivered is a lookup by prefix that prefers a request without a notice.
	operationFindUndelivered
	// These operations have the ID of the notice of a response that may be pending.
	operationAddPendingResponse
	operationFindPendingResponse
)

// attemptOptions is what an attempt has besides its message. The attempts of a batch have the zero value.
type attemptOptions struct {
	operation attemptOperation
	// hasSingleSender states that no other process has sent the ID, so its seen sequence holds for every attempt.
	hasSingleSender bool
	// markerIDs has the MarkerID of the request, and of each successor in its chain.
	markerIDs      []chunk.RequestID
	paddingVersion uint32
	// checksFilters asks for the filters of the revocations after the admission number checkedRevocation.
	checksFilters     bool
	checkedRevocation uint64
	// dryRunToken is the real token of a dry run, and otherwise nil.
	dryRunToken *seguepb.AppendToken

	// The remaining fields apply to an uncached token. isBlind states that no read has followed it.
	isBlind bool
	// startTime is Request.StartTime in Unix nanoseconds, or 0.
	startTime uint64
	// reservationTimeout, unless it is 0, replaces the default for a slow client.
	reservationTimeout time.Duration
}

// appendAttempt is one attempt of a request, in the owner.
type appendAttempt struct {
	*seguepb.AppendIfRequest
	attemptOptions
}

// decodeAttempt returns the attempt of a unary call.
func decodeAttempt(ctx context.Context, request *seguepb.AppendIfRequest) *appendAttempt {
	attempt := &appendAttempt{request, decodeAttemptOptions(ctx)}
	if len(request.GetAppend().GetRecords()) > 0 {
		attempt.operation = operationAppend
	}
	if !hasUncachedToken(request) {
		attempt.isBlind, attempt.dryRunToken = false, nil
	}
	return attempt
}

// getAttemptOptions returns those of the request's next attempt.
func (r *Request) getAttemptOptions() attemptOptions {
	options := attemptOptions{
		operation: r.operation, hasSingleSender: r.MayBeLogged && !r.IsResendable,
		paddingVersion: r.PaddingVersion, dryRunToken: r.dryRunToken,
		checksFilters: r.MatchesFilter != nil, checkedRevocation: r.checkedRevocation,
	}
	options.addMarker(r)
	if r.isTokenCached {
		return options
	}
	options.isBlind, options.startTime = !r.PrecedesRead(), uint64(r.StartTime.UnixNano())
	if timeout := 2 * r.tokenDelay; timeout > reservationTimeout && !r.DependsOnRead {
		options.reservationTimeout = timeout
	}
	return options
}

func (o *attemptOptions) addMarker(request *Request) {
	for _, marker := range []chunk.RequestID{request.MarkerID, request.KindMarkerID} {
		if marker != (chunk.RequestID{}) {
			o.markerIDs = append(o.markerIDs, marker)
		}
	}
}
