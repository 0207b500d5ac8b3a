package milvusapi

import "context"

// ResendHeaders is what the headers of a gRPC catalog call state about its resends.
type ResendHeaders struct {
	// IdempotencyKey is the application's key for the call, or "".
	IdempotencyKey string
	// NodeCallKey is the identifier and the millisecond that the Node SDK keeps in a resend, or "".
	NodeCallKey string
	// IsFirstAttempt is set for a call of the Go SDK that lacks the header of its resends.
	IsFirstAttempt bool
}

// ParseResendHeaders returns the ResendHeaders of the call of ctx.
func ParseResendHeaders(ctx context.Context) ResendHeaders {
	return ResendHeaders{
		IdempotencyKey: getHeader(ctx, "idempotency-key"),
		NodeCallKey:    findNodeCallKey(ctx),
		IsFirstAttempt: isFirstAttempt(ctx),
	}
}
