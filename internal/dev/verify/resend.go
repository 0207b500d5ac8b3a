package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
)

const (
	// maxAttemptCount is that of the Go SDK.
	maxAttemptCount = 6
	resendDelay     = 10 * time.Millisecond
	// An attempt's connection breaks after one of these times: around the PUT of its chunk, or when a balancer
	// would give up on a proxy.
	maxShortConnectionTime = 30 * time.Millisecond
	longConnectionTime     = 2 * time.Second
)

// resendingClient writes as the SDKs do by default: after UNAVAILABLE or a broken connection, it sends the same
// call again, to any proxy. It breaks its own connections, so the proxy may still execute an abandoned attempt.
// It is not safe for concurrent use.
type resendingClient struct {
	// The embedded client performs the reads.
	*client
	random *rand.Rand
	// idempotencyKey, if set, is sent with each attempt.
	idempotencyKey string
}

func (c *resendingClient) putRows(ctx context.Context, t table, operation *history.Operation, upsert bool) error {
	return c.resendWrite(ctx, func(ctx context.Context, attempt *client) error {
		return attempt.putRows(ctx, t, operation, upsert)
	})
}

func (c *resendingClient) deleteRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	return c.resendWrite(ctx, func(ctx context.Context, attempt *client) error {
		return attempt.deleteRows(ctx, t, operation, filter)
	})
}

func withIdempotencyKey(ctx context.Context, key string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "idempotency-key", key)
}

// resendWrite returns a refusalError only if every attempt was refused.
func (c *resendingClient) resendWrite(ctx context.Context, send func(context.Context, *client) error) error {
	if c.idempotencyKey != "" {
		ctx = withIdempotencyKey(ctx, c.idempotencyKey)
	}
	var err error
	mayBeApplied := false
	for attempt := range maxAttemptCount {
		err = c.sendAttempt(ctx, attempt, send)
		mayBeApplied = mayBeApplied || !isRefusal(err)
		// grpc-go reports a connection that its own side has closed as Canceled.
		isRetryable := status.Code(err) == codes.Unavailable || status.Code(err) == codes.Canceled
		if !isRetryable || !syncutil.Sleep(ctx, resendDelay<<attempt) {
			break
		}
	}
	if mayBeApplied && isRefusal(err) {
		return fmt.Errorf("after an attempt with an unknown outcome: %s", err.Error())
	}
	return err
}

// sendAttempt calls send with a connection of its own. The last attempt's connection does not break.
func (c *resendingClient) sendAttempt(
	ctx context.Context, attempt int, send func(context.Context, *client) error,
) error {
	endpoint := c.selectEndpoint(c.random.IntN(len(c.connections)))
	connection, err := dialClient(endpoint.config)
	if err != nil {
		return refusalError{err}
	}
	defer connection.close()
	if attempt < maxAttemptCount-1 {
		connectionTime := longConnectionTime
		if attempt == 0 && c.random.IntN(2) == 0 {
			connectionTime = drawDuration(c.random, 0, maxShortConnectionTime)
		}
		defer time.AfterFunc(connectionTime, connection.close).Stop()
	}
	return send(ctx, connection)
}
