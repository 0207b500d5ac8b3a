package unary

import (
	"log/slog"
	"runtime/debug"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrPanicked has the code INTERNAL.
var ErrPanicked = status.Error(codes.Internal, "the call has met a defect of the proxy, whose log has the details")

// RecoverPanic must be deferred directly. It logs a panic, and sets *err to ErrPanicked, so that one call ends no other.
// The code that it covers must leave no shared state behind. A write does: its keys would stay queued.
func RecoverPanic(err *error) {
	if value := recover(); value != nil {
		slog.Error("a call has panicked", "panic", value, "stack", string(debug.Stack()))
		*err = ErrPanicked
	}
}
