package bulk

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// maxResendDuration ends the attempts of a write while the logs still remember its idempotency key.
const maxResendDuration = wal.ResendWindow - 30*time.Second

type upsertMethod = func(context.Context, *milvuspb.UpsertRequest, ...grpc.CallOption) (*milvuspb.MutationResult, error)

// limitResends returns the method for the attempts of one write. They end maxResendDuration after the start of the
// first that may have been applied.
func limitResends(service milvuspb.MilvusServiceClient) upsertMethod {
	var deadline time.Time
	var lastError error
	return func(
		ctx context.Context, request *milvuspb.UpsertRequest, options ...grpc.CallOption,
	) (result *milvuspb.MutationResult, _ error) {
		start, attemptDeadline := time.Now(), deadline
		if deadline.IsZero() {
			attemptDeadline = start.Add(maxResendDuration)
		} else if !start.Before(deadline) {
			return nil, fmt.Errorf("an attempt may have been applied, and after %v the cluster would not recognize a "+
				"later resend; the last attempt: %s", maxResendDuration, status.Convert(lastError).Message())
		}
		ctx, cancel := context.WithDeadline(ctx, attemptDeadline)
		defer cancel()
		if result, lastError = service.Upsert(ctx, request, options...); !isRefusedByProxy(lastError) {
			deadline = attemptDeadline
		}
		return result, lastError
	}
}

// isRefusedByProxy compares the message, because a broken connection and a load balancer give the same code.
func isRefusedByProxy(err error) bool {
	return status.Code(err) == codes.Unavailable &&
		strings.Contains(status.Convert(err).Message(), milvusapi.ErrUnavailable.Error()+": ")
}
