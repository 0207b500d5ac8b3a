package wal

import (
	"context"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

// Some options of the log's calls are gRPC metadata, because d58eb88 sends and expects them there. Only this file
// encodes and decodes them. An owner ignores an unknown header, so a new option must be a field of its request.

// numericHeader is a header with one decimal value.
type numericHeader string

// flagHeader is a header that is 1 or absent.
type flagHeader string

// binaryHeader is a header with any number of values.
type binaryHeader string

// The headers of AppendIf and AppendChain, which attemptOptions describes.
const (
	noticeHeader             flagHeader    = "segue-delivery-notice"
	undeliveredHeader        flagHeader    = "segue-undelivered-lookup"
	pendingResponseHeader    numericHeader = "segue-pending-response"
	singleSenderHeader       flagHeader    = "segue-single-sender"
	markerHeader             binaryHeader  = "segue-marker-bin"
	paddingHeader            numericHeader = "segue-padding-version"
	checkedRevocationHeader  numericHeader = "segue-checked-revocation"
	dryRunTermHeader         numericHeader = "segue-dry-run-term"
	dryRunCountHeader        numericHeader = "segue-dry-run-count"
	reservationTimeoutHeader numericHeader = "segue-reservation-timeout"
	blindHeader              flagHeader    = "segue-blind"
	startTimeHeader          numericHeader = "segue-start-time"
	// recordBytesHeader has the size of large records. It is a header, because the owner needs it before the request.
	recordBytesHeader numericHeader = "segue-record-bytes"
)

// The values of pendingResponseHeader.
const addPendingResponseValue, findPendingResponseValue = 1, 2

// The headers of the other calls.
const (
	// revocationHeader has the ID of the collection whose earlier tokens SyncAppendStatus revokes.
	revocationHeader numericHeader = "segue-revoke-tokens"
	// filterHeader has the Filter of that revocation. A lookup sends none.
	filterHeader binaryHeader = "segue-filter-bin"
	// tokenAgeHeader makes GetAppendStatus return the token of that many nanoseconds ago.
	tokenAgeHeader numericHeader = "segue-token-age"
	// backpressureHeader makes GetReadIndex a call of RequestBackpressure.
	backpressureHeader flagHeader = "segue-replica-full"
	// maxPushBytesHeader makes Follow skip each larger batch.
	maxPushBytesHeader numericHeader = "segue-max-push-bytes"
	// acceptsPartsHeader lets ReadTail state only the sizes of a large chunk's records. A local owner returns whole
	// batches, because its records are not copied.
	acceptsPartsHeader flagHeader = "segue-accepts-parts"
	// partOffsetHeader makes ReadTail return the part of their data that starts there.
	partOffsetHeader numericHeader = "segue-part-offset"
	// planDigestHeader has the result of digestLosses for the plan of the caller of RepairLog.
	planDigestHeader binaryHeader = "segue-repair-plan"
)

func (h binaryHeader) addValue(ctx context.Context, value string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, string(h), value)
}

func (h binaryHeader) listValues(ctx context.Context) []string {
	return metadata.ValueFromIncomingContext(ctx, string(h))
}

func (h numericHeader) addValue(ctx context.Context, value uint64) context.Context {
	return binaryHeader(h).addValue(ctx, strconv.FormatUint(value, 10))
}

func (h numericHeader) addUnlessZero(ctx context.Context, value uint64) context.Context {
	if value == 0 {
		return ctx
	}
	return h.addValue(ctx, value)
}

func (h numericHeader) findValue(ctx context.Context) (value uint64, exists bool) {
	values := binaryHeader(h).listValues(ctx)
	if len(values) == 0 {
		return 0, false
	}
	value, err := strconv.ParseUint(strings.Join(values, ","), 10, 64)
	return value, err == nil
}

// getValue returns 0 for an absent header.
func (h numericHeader) getValue(ctx context.Context) uint64 {
	value, _ := h.findValue(ctx)
	return value
}

func (h flagHeader) addIf(ctx context.Context, isSet bool) context.Context {
	if !isSet {
		return ctx
	}
	return numericHeader(h).addValue(ctx, 1)
}

func (h flagHeader) isSet(ctx context.Context) bool {
	_, exists := numericHeader(h).findValue(ctx)
	return exists
}

// addHeaders returns the context of a call with the options.
func (o attemptOptions) addHeaders(ctx context.Context) context.Context {
	switch o.operation {
	case operationAppend:
	case operationNotice:
		ctx = noticeHeader.addIf(ctx, true)
	case operationFindUndelivered:
		ctx = undeliveredHeader.addIf(ctx, true)
	case operationAddPendingResponse:
		ctx = pendingResponseHeader.addValue(ctx, addPendingResponseValue)
	case operationFindPendingResponse:
		ctx = pendingResponseHeader.addValue(ctx, findPendingResponseValue)
	}
	for _, marker := range o.markerIDs {
		ctx = markerHeader.addValue(ctx, string(marker[:]))
	}
	if o.checksFilters {
		ctx = checkedRevocationHeader.addValue(ctx, o.checkedRevocation)
	}
	if token := o.dryRunToken; token != nil {
		ctx = dryRunCountHeader.addValue(dryRunTermHeader.addValue(ctx, token.Term), token.AdmittedCount)
	}
	ctx = singleSenderHeader.addIf(ctx, o.hasSingleSender)
	ctx = blindHeader.addIf(ctx, o.isBlind)
	ctx = paddingHeader.addUnlessZero(ctx, uint64(o.paddingVersion))
	ctx = reservationTimeoutHeader.addUnlessZero(ctx, uint64(o.reservationTimeout))
	return startTimeHeader.addUnlessZero(ctx, o.startTime)
}

// decodeAttemptOptions is the inverse of addHeaders, in the owner.
func decodeAttemptOptions(ctx context.Context) attemptOptions {
	options := attemptOptions{
		operation:          decodeOperation(ctx),
		hasSingleSender:    singleSenderHeader.isSet(ctx),
		isBlind:            blindHeader.isSet(ctx),
		paddingVersion:     uint32(paddingHeader.getValue(ctx)),
		reservationTimeout: time.Duration(reservationTimeoutHeader.getValue(ctx)),
		startTime:          startTimeHeader.getValue(ctx),
	}
	for _, marker := range markerHeader.listValues(ctx) {
		if len(marker) == len(chunk.RequestID{}) {
			options.markerIDs = append(options.markerIDs, chunk.RequestID([]byte(marker)))
		}
	}
	options.checkedRevocation, options.checksFilters = checkedRevocationHeader.findValue(ctx)
	if term, isDryRun := dryRunTermHeader.findValue(ctx); isDryRun {
		options.dryRunToken = &seguepb.AppendToken{Term: term, AdmittedCount: dryRunCountHeader.getValue(ctx)}
	}
	return options
}

func decodeOperation(ctx context.Context) attemptOperation {
	switch pendingResponse := pendingResponseHeader.getValue(ctx); {
	case noticeHeader.isSet(ctx):
		return operationNotice
	case pendingResponse == addPendingResponseValue:
		return operationAddPendingResponse
	case pendingResponse == findPendingResponseValue:
		return operationFindPendingResponse
	case undeliveredHeader.isSet(ctx):
		return operationFindUndelivered
	}
	return operationAppend
}
