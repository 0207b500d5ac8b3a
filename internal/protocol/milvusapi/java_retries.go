package milvusapi

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// These are the defaults of the Java SDK's own retries.
const (
	javaRetryDuration = 210 * time.Second
	minJavaRetryDelay = 10 * time.Millisecond
	maxJavaRetryDelay = 3 * time.Second
)

// runHandler calls handler. When its retries of UNAVAILABLE end, the Java SDK returns null instead of throwing, so a
// refused change would look successful. The proxy therefore retries for that SDK, and ends with a code that it throws.
// Reads keep their refusals, which shed load: no program can use a null result unawares.
func runHandler(ctx context.Context, method string, request any, handler grpc.UnaryHandler) (any, error) {
	startTime, isRead := time.Now(), method == "Search" || method == "Query"
	for delay := minJavaRetryDelay; ; delay = min(3*delay, maxJavaRetryDelay) {
		response, err := handler(ctx, request)
		if !errors.Is(err, ErrUnavailable) || isRead || !strings.Contains(getHeader(ctx, "user-agent"), "grpc-java") {
			return response, err
		}
		if time.Since(startTime) >= javaRetryDuration || !syncutil.Sleep(ctx, delay) {
			return nil, NewError(context.DeadlineExceeded, "every attempt was refused; the last: %v", err)
		}
	}
}
