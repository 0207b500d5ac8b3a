package precondition

import (
	"context"
	"slices"
	"strconv"

	"google.golang.org/grpc/metadata"
)

const (
	// callKey holds Call.ID, Call.RequestHash, Call.IsFirstAttempt and Call.IsMarkedResend. Releases up to 0.6.0 omit
	// and ignore the last.
	callKey = "segue-call"
	// equalCallsKey holds call IDs: Call.AnsweredIDs in a request, and those of the earlier equal calls in a trailer.
	equalCallsKey = "segue-equal-calls"
)

// Call is one gRPC call of a client that changes the catalog. A resend is another Call with the same RequestHash.
type Call struct {
	// ID is random. It is 0 for a REST call, and for a call through a proxy that does not identify its calls.
	ID uint64
	// RequestHash covers the method, the request, and the client's key for the call if it has one.
	RequestHash uint64
	// IsFirstAttempt is set if the client is known to mark its resends, and has not marked this call.
	IsFirstAttempt bool
	// IsMarkedResend is set if the client states that it has made an earlier attempt.
	IsMarkedResend bool
	// AnsweredIDs has the equal calls that this one cannot repeat, because its connection has answered them.
	AnsweredIDs []uint64
}

// AppendCall returns a context whose outgoing calls belong to call.
func AppendCall(ctx context.Context, call Call) context.Context {
	values := []uint64{call.ID, call.RequestHash, 0, 0}
	if call.IsFirstAttempt {
		values[2] = 1
	}
	if call.IsMarkedResend {
		values[3] = 1
	}
	pairs := slices.Concat(formatPairs(callKey, values), formatPairs(equalCallsKey, call.AnsweredIDs))
	return metadata.AppendToOutgoingContext(ctx, pairs...)
}

// GetCall returns the Call of an incoming call, or the zero Call.
func GetCall(ctx context.Context) Call {
	values := parseNumbers(metadata.ValueFromIncomingContext(ctx, callKey))
	if len(values) < 3 {
		return Call{}
	}
	return Call{
		ID: values[0], RequestHash: values[1], IsFirstAttempt: values[2] == 1,
		IsMarkedResend: len(values) > 3 && values[3] == 1,
		AnsweredIDs:    parseNumbers(metadata.ValueFromIncomingContext(ctx, equalCallsKey)),
	}
}

// EncodeEqualCalls returns the trailer that names the earlier equal calls of a call.
func EncodeEqualCalls(callIDs []uint64) metadata.MD {
	return metadata.Pairs(formatPairs(equalCallsKey, callIDs)...)
}

// DecodeEqualCalls is the inverse of EncodeEqualCalls.
func DecodeEqualCalls(trailer metadata.MD) []uint64 { return parseNumbers(trailer.Get(equalCallsKey)) }

func formatPairs(key string, numbers []uint64) (pairs []string) {
	for _, number := range numbers {
		pairs = append(pairs, key, strconv.FormatUint(number, 16))
	}
	return pairs
}

// parseNumbers returns 0 for a malformed value.
func parseNumbers(values []string) (numbers []uint64) {
	for _, value := range values {
		number, _ := strconv.ParseUint(value, 16, 64)
		numbers = append(numbers, number)
	}
	return numbers
}
