package milvusapi

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/transport/unary"
)

// These are the defaults of the Java SDK's own retries.
const (
	javaRetryDuration = 210 * time.Second
	minJavaRetryDelay = 10 * time.Millisecond
	maxJavaRetryDelay = 3 * time.Second
)

const (
	// maxJavaAttemptGap bounds the time between two attempts of a call, including an upload.
	maxJavaAttemptGap = 3 * maxJavaRetryDelay
	// javaRefusalPeriod is shorter than the retries of a call.
	javaRefusalPeriod = javaRetryDuration - 2*maxJavaAttemptGap
)

func isJavaChange(userAgent, method string) bool {
	return isJavaSDK(userAgent) && method != "Search" && method != "Query"
}

// refusalSeries tracks the changes of the Java SDK that get no request memory, and so never reach runHandler.
type refusalSeries struct {
	mutex               sync.Mutex
	startTime, lastTime time.Time
}

// allowRetry records the refusal of call, and reports whether its code may be UNAVAILABLE.
func (s *refusalSeries) allowRetry(call *unary.Call) bool {
	method := strings.TrimPrefix(cmp.Or(call.ListHeaderValues(":path")...), MethodPrefix)
	return !isJavaChange(cmp.Or(call.ListHeaderValues(userAgentHeader)...), method) || !s.recordRefusal(time.Now())
}

// recordRefusal reports whether the refusal must end its call. An attempt does not identify its call, so that holds
// for the last maxJavaAttemptGap of each javaRefusalPeriod. A call that is always refused has an attempt there.
func (s *refusalSeries) recordRefusal(now time.Time) (isFinal bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.lastTime) > maxJavaAttemptGap {
		s.startTime = now
	}
	s.lastTime = now
	return now.Sub(s.startTime)%javaRefusalPeriod >= javaRefusalPeriod-maxJavaAttemptGap
}

// runHandler calls handler. When its retries of UNAVAILABLE end, the Java SDK returns null instead of throwing, so a
// refused change would look successful. The proxy therefore retries for that SDK, and ends with a code that it throws.
// Reads keep their refusals, which shed load: no program can use a null result unawares.
func runHandler(ctx context.Context, method string, request any, handler grpc.UnaryHandler) (any, error) {
	startTime := time.Now()
	for delay := minJavaRetryDelay; ; delay = min(3*delay, maxJavaRetryDelay) {
		response, err := handler(ctx, request)
		if !errors.Is(err, ErrUnavailable) || !isJavaChange(getHeader(ctx, userAgentHeader), method) {
			return response, err
		}
		if time.Since(startTime) >= javaRetryDuration || !syncutil.Sleep(ctx, delay) {
			return nil, NewError(context.DeadlineExceeded, "every attempt was refused; the last: %v", err)
		}
	}
}
