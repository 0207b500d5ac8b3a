package milvusapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/transport/security"
)

// The classes of failure. Of these, only ErrOutcomeUnknown can follow a change to the rows.
var (
	// ErrUnavailable marks a transient failure. This attempt had no effect and may be sent again. An earlier attempt of
	// the same call may have been applied.
	ErrUnavailable = errors.New("unavailable")
	// ErrBackpressure is the ErrUnavailable of a collection that refuses writes, possibly for longer than the logs
	// remember an idempotency key.
	ErrBackpressure = fmt.Errorf("%w: this attempt wrote no row: backpressure", ErrUnavailable)
	// ErrOutcomeUnknown marks a write of which any part may have been applied, or may still be.
	ErrOutcomeUnknown      = errors.New("outcome unknown")
	ErrInvalid             = errors.New("invalid parameter")
	ErrMalformed           = errors.New("malformed request")
	ErrUnsupported         = errors.New("unsupported feature")
	ErrAlreadyExists       = errors.New("already exists")
	ErrCollectionNotFound  = errors.New("collection not found")
	ErrCollectionNotLoaded = errors.New("collection not loaded")
	ErrSchemaMismatch      = errors.New("collection schema mismatch")
	ErrPartitionNotFound   = errors.New("partition not found")
	ErrIndexNotFound       = errors.New("index not found")
	ErrDatabaseNotFound    = errors.New("database not found")
	ErrAliasNotFound       = errors.New("alias not found")
)

// ErrorCodes is the wire form of an error's class.
type ErrorCodes struct {
	// Code is the Milvus error code.
	Code int32
	// LegacyCode is the older code, which the Node SDK reads.
	LegacyCode commonpb.ErrorCode //nolint:staticcheck // Deprecated, but still on the wire.
	// GRPCCode is OK for an error that travels in the Status field of the response.
	GRPCCode codes.Code
}

// errorClasses is searched in order. Every SDK retries Unavailable and none retries DeadlineExceeded.
var errorClasses = []struct {
	sentinel error
	codes    ErrorCodes
}{
	{ErrOutcomeUnknown, ErrorCodes{10001, commonpb.ErrorCode_UnexpectedError, codes.DeadlineExceeded}},
	{access.ErrResendOvertaken, ErrorCodes{10001, commonpb.ErrorCode_UnexpectedError, codes.DeadlineExceeded}},
	{ErrUnavailable, ErrorCodes{2, commonpb.ErrorCode_NotReadyServe, codes.Unavailable}},
	{access.ErrUnavailable, ErrorCodes{2, commonpb.ErrorCode_NotReadyServe, codes.Unavailable}},
	{security.ErrUnauthenticated, ErrorCodes{1800, commonpb.ErrorCode_PermissionDenied, codes.Unauthenticated}},
	{access.ErrDenied, ErrorCodes{1401, commonpb.ErrorCode_PermissionDenied, codes.PermissionDenied}},
	{access.ErrInvalid, ErrorCodes{1100, commonpb.ErrorCode_IllegalArgument, codes.OK}},
	{ErrInvalid, ErrorCodes{1100, commonpb.ErrorCode_IllegalArgument, codes.OK}},
	{ErrUnsupported, ErrorCodes{1100, commonpb.ErrorCode_IllegalArgument, codes.OK}},
	{ErrAlreadyExists, ErrorCodes{1100, commonpb.ErrorCode_IllegalArgument, codes.OK}},
	{ErrCollectionNotFound, ErrorCodes{100, commonpb.ErrorCode_CollectionNotExists, codes.OK}},
	{ErrCollectionNotLoaded, ErrorCodes{101, commonpb.ErrorCode_UnexpectedError, codes.OK}},
	{ErrSchemaMismatch, ErrorCodes{109, commonpb.ErrorCode_SchemaMismatch, codes.OK}},
	{ErrPartitionNotFound, ErrorCodes{200, commonpb.ErrorCode_MetaFailed, codes.OK}},
	{ErrIndexNotFound, ErrorCodes{700, commonpb.ErrorCode_IndexNotExist, codes.OK}},
	{ErrDatabaseNotFound, ErrorCodes{800, commonpb.ErrorCode_UnexpectedError, codes.OK}},
	{ErrAliasNotFound, ErrorCodes{1600, commonpb.ErrorCode_UnexpectedError, codes.OK}},
	{context.DeadlineExceeded, ErrorCodes{10001, commonpb.ErrorCode_UnexpectedError, codes.DeadlineExceeded}},
	{context.Canceled, ErrorCodes{10000, commonpb.ErrorCode_UnexpectedError, codes.Canceled}},
}

// GetErrorCodes returns the codes of an error that a method of Server returned.
func GetErrorCodes(err error) ErrorCodes {
	for _, class := range errorClasses {
		if errors.Is(err, class.sentinel) {
			return class.codes
		}
	}
	return ErrorCodes{65535, commonpb.ErrorCode_UnexpectedError, codes.OK}
}

// NewError returns an error of the class sentinel. It includes only the text of its arguments, so
// the class of an error among them does not show through.
func NewError(sentinel error, message string, arguments ...any) error {
	return fmt.Errorf("%w: %s", sentinel, fmt.Sprintf(message, arguments...))
}

// NewIncompleteError refuses a request for a collection whose shards do not cover the hash space.
func NewIncompleteError(collection *Collection) error {
	return NewError(ErrUnavailable, "the shards of collection %q do not partition the hash space", collection.GetName())
}

func newInvalidError(message string, arguments ...any) error {
	return NewError(ErrInvalid, message, arguments...)
}

func newUnsupportedError(message string, arguments ...any) error {
	return NewError(ErrUnsupported, message, arguments...)
}
