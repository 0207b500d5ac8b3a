package milvusapi

import (
	"context"
	"strings"
)

// resendingSDK is a client that resends a call without a key after a broken connection.
type resendingSDK int

const (
	otherClient resendingSDK = iota
	pythonSDK
	goSDK
	// javaOrNodeSDK marks no resend, and calls Connect only on its first connection.
	javaOrNodeSDK
)

// retryAttemptHeader is set, in this spelling, by the retry interceptor of the Go SDK on each attempt but the first.
const retryAttemptHeader = "x-retry-attempty"

// IsMarkedAsResend reports whether the client states that it has made an earlier attempt of the call of ctx.
func IsMarkedAsResend(ctx context.Context) bool { return getHeader(ctx, retryAttemptHeader) != "" }

func identifyResendingSDK(ctx context.Context) resendingSDK {
	switch userAgent := getHeader(ctx, "user-agent"); {
	case strings.Contains(userAgent, "grpc-python"):
		return pythonSDK
	case isJavaSDK(userAgent) || isNodeSDK(userAgent):
		return javaOrNodeSDK
	case strings.Contains(userAgent, "grpc-go") && getHeader(ctx, "client-request-unixmsec") != "":
		return goSDK
	}
	return otherClient
}
