package unary

import (
	"fmt"
	"math"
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

var timeoutUnits = [len(timeoutUnitLetters)]time.Duration{
	time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour,
}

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

// isWellFormed applies the rules of RFC 9113, sections 8.2.2 and 8.3.1, which the framer leaves to a server.
func isWellFormed(frame *http2.MetaHeadersFrame) bool {
	for _, field := range frame.Fields {
		switch field.Name {
		case ":status", ":protocol", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return false
		case "te":
			if field.Value != "trailers" {
				return false
			}
		}
	}
	return frame.PseudoValue("method") != "" && frame.PseudoValue("scheme") != "" && frame.PseudoValue("path") != ""
}

func isGRPCRequest(fields []hpack.HeaderField) bool {
	subtype, isGRPC := strings.CutPrefix(findHeader(fields, "content-type"), contentType)
	hasValidSubtype := subtype == "" || subtype[0] == '+' || subtype[0] == ';'
	return isGRPC && hasValidSubtype && findHeader(fields, ":method") == "POST"
}
