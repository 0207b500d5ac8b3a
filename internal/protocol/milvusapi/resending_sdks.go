package milvusapi

import (
	"context"
	"strings"
)

// resendingSDK is a client whose unkeyed resends differ from its ordinary calls.
type resendingSDK int

const (
	otherClient resendingSDK = iota
	pythonSDK
	goSDK
)

// retryAttemptHeader is set, in this spelling, by the retry interceptor of the Go SDK on each attempt but the first.
const retryAttemptHeader = "x-retry-attempty"

// IsMarkedAsResend reports whether the client states that it has made an earlier attempt of the call of ctx.
func IsMarkedAsResend(ctx context.Context) bool { return getHeader(ctx, retryAttemptHeader) != "" }

func identifyResendingSDK(ctx context.Context) resendingSDK {
	switch userAgent := getHeader(ctx, "user-agent"); {
	case strings.Contains(userAgent, "grpc-python"):
		return pythonSDK
	case strings.Contains(userAgent, "grpc-go") && getHeader(ctx, "client-request-unixmsec") != "":
		return goSDK
	}
	return otherClient
}
