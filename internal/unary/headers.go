package unary

import (
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// maxStatusMessageBytes keeps the trailers below the 8 KiB that some clients accept.
	maxStatusMessageBytes = 7 << 10
	maxTimeoutDigits      = 8
	timeoutUnitLetters    = "numSMH"
)

var timeoutUnits = [len(timeoutUnitLetters)]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}

// findHeader returns the first value of the header name, or "".
func findHeader(fields []hpack.HeaderField, name string) string {
	for _, field := range fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// parseTimeout decodes a grpc-timeout that is not empty.
func parseTimeout(text string) (time.Duration, error) {
	digits := text[:len(text)-1]
	unitIndex := strings.IndexByte(timeoutUnitLetters, text[len(digits)])
	count, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || unitIndex < 0 || len(digits) > maxTimeoutDigits {
		return 0, status.Errorf(codes.Internal, "grpc-timeout %.64q is malformed", text)
	}
	// The bound keeps the sum with the current time in range.
	return time.Duration(min(count, uint64(math.MaxInt64/2/timeoutUnits[unitIndex]))) * timeoutUnits[unitIndex], nil
}

func formatTimeout(timeout time.Duration) string {
	unitIndex, timeout := 0, max(timeout, 0)
	for timeout/timeoutUnits[unitIndex] >= 1e8 {
		unitIndex++
	}
	return strconv.FormatInt(int64(timeout/timeoutUnits[unitIndex]), 10) + timeoutUnitLetters[unitIndex:unitIndex+1]
}

// encodeStatusMessage returns the percent-encoded value of grpc-message. It truncates between characters.
func encodeStatusMessage(message string) string {
	encoded := make([]byte, 0, min(len(message), maxStatusMessageBytes))
	for _, character := range message {
		if len(encoded) >= maxStatusMessageBytes {
			break
		} else if character >= ' ' && character <= '~' && character != '%' {
			encoded = append(encoded, byte(character))
			continue
		}
		for _, unit := range []byte(string(character)) {
			encoded = fmt.Appendf(encoded, "%%%02X", unit)
		}
	}
	// A header value must not start or end with a space.
	return strings.Trim(string(encoded), " ")
}

// decodeStatus returns the error in the trailers of a response.
func decodeStatus(fields []hpack.HeaderField) error {
	code, err := strconv.ParseUint(findHeader(fields, "grpc-status"), 10, 32)
	if err != nil {
		return status.Errorf(codes.Unknown, "the response has no valid grpc-status; its HTTP status is %q", findHeader(fields, ":status"))
	}
	message := findHeader(fields, "grpc-message")
	if decoded, err := url.PathUnescape(message); err == nil {
		message = decoded
	}
	return status.Error(codes.Code(code), message)
}

// errStreamRefused reports a call that the server has not started.
var errStreamRefused = status.Error(codes.Unavailable, "the server has refused the stream")

func convertResetCode(code http2.ErrCode) error {
	switch code {
	case http2.ErrCodeRefusedStream:
		return errStreamRefused
	case http2.ErrCodeCancel:
		return status.Error(codes.Canceled, "the peer has canceled the stream")
	}
	return status.Errorf(codes.Internal, "the peer has reset the stream with %v", code)
}
