package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

const (
	// DefaultRetryTimeout outlasts a failover, and the flush that ends the backpressure of a log.
	DefaultRetryTimeout = 5 * time.Minute
	// firstContactTimeout replaces the retry timeout until the cluster has answered once.
	firstContactTimeout = 5 * time.Second
	attemptTimeout      = 2 * time.Minute
	minRetryDelay       = 20 * time.Millisecond
	maxRetryDelay       = time.Second
	retryNoticeInterval = 5 * time.Second
)

// client calls the Milvus service with retries. A write needs an idempotency key.
type client struct {
	service      milvuspb.MilvusServiceClient
	retryTimeout time.Duration

	// mutex guards the fields below, and the calls to observer.
	mutex           sync.Mutex
	observer        Observer
	progress        Progress
	hasAnswered     bool
	lastRetryNotice time.Time
}

func newClient(service milvuspb.MilvusServiceClient, retryTimeout time.Duration, observer Observer) *client {
	return &client{service: service, retryTimeout: cmp.Or(retryTimeout, DefaultRetryTimeout), observer: observer}
}

func (c *client) reportNotice(message string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.observer != nil {
		c.observer.ReportNotice(fmt.Sprintf(message, arguments...))
	}
}

func (c *client) addProgress(rowCount int, fraction float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress = Progress{c.progress.RowCount + int64(rowCount), min(c.progress.Fraction+fraction, 1)}
	if c.observer != nil {
		c.observer.ReportProgress(c.progress)
	}
}

// recordAttempt reports whether a call that began elapsed ago, and whose attempt returned err, is repeated.
func (c *client) recordAttempt(err error, elapsed time.Duration) (shouldRetry bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if code := status.Code(
		err,
	); code != codes.Unavailable && code != codes.DeadlineExceeded &&
		code != codes.ResourceExhausted {
		c.hasAnswered = true
		return false
	}
	if elapsed > c.retryTimeout || !c.hasAnswered && elapsed > firstContactTimeout {
		return false
	}
	if c.observer != nil && elapsed > maxRetryDelay && time.Since(c.lastRetryNotice) > retryNoticeInterval {
		c.lastRetryNotice = time.Now()
		c.observer.ReportNotice("retrying: " + status.Convert(err).Message())
	}
	return true
}

// refusalError is a nonzero Status in a response.
type refusalError struct{ status *commonpb.Status }

func (e *refusalError) Error() string { return e.status.GetReason() }

func isRefusal(err, class error) bool {
	var refusal *refusalError
	return errors.As(err, &refusal) && refusal.status.GetCode() == milvusapi.GetErrorCodes(class).Code
}

// isAlreadyExists compares the reason, because invalid and unsupported requests have the same code.
func isAlreadyExists(err error) bool {
	var refusal *refusalError
	return errors.As(err, &refusal) && strings.HasPrefix(refusal.Error(), milvusapi.ErrAlreadyExists.Error())
}

// callWithRetry repeats method under backpressure and during a failover.
func callWithRetry[Request, Response any](ctx context.Context, c *client,
	method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	start := time.Now()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		response, err := method(attemptContext, request, grpc.MaxCallRecvMsgSize(milvusapi.MaxResponseBytes))
		cancel()
		if ctx.Err() != nil {
			return response, ctx.Err()
		}
		if !c.recordAttempt(err, time.Since(start)) {
			return response, cmp.Or(err, findRefusal(response))
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
			return response, ctx.Err()
		}
	}
}

func findRefusal(response any) error {
	result, _ := response.(*commonpb.Status)
	if holder, hasStatus := response.(interface{ GetStatus() *commonpb.Status }); hasStatus {
		result = holder.GetStatus()
	}
	if result.GetCode() != 0 {
		return &refusalError{result}
	}
	return nil
}

// collection is a collection as the cluster describes it.
type collection struct {
	description *milvuspb.DescribeCollectionResponse
	schema      *seguepb.Schema
	key         *seguepb.Field
	// omitsAddedFields makes a read skip the fields that schema lacks, instead of failing.
	omitsAddedFields bool
	// partitionName, unless it is empty, selects the rows that are read.
	partitionName string
	// allPartitions, unless it is nil, is the latest list of the partitions of an export of all.
	allPartitions atomic.Pointer[partitionList]
}

func (c *collection) getMetric(fieldName string) string {
	return c.description.GetStatus().GetExtraInfo()[milvusapi.MetricInfoPrefix+fieldName]
}

// selectDatabase returns the context and the local name for the calls on the collection DATABASE.NAME, or NAME.
func (c *client) selectDatabase(ctx context.Context, name string) (_ context.Context, localName string, err error) {
	database, localName, isQualified := strings.Cut(name, ".")
	if !isQualified {
		return ctx, name, nil
	}
	// An earlier release could give a collection of the default database a name with a period.
	response, err := callWithRetry(
		ctx,
		c,
		c.service.HasCollection,
		&milvuspb.HasCollectionRequest{CollectionName: name},
	)
	if response.GetValue() || err != nil && !isRefusal(err, milvusapi.ErrInvalid) {
		return ctx, name, err
	}
	return metadata.AppendToOutgoingContext(ctx, milvusapi.DatabaseHeader, database), localName, nil
}

func (c *client) describeCollection(ctx context.Context, name string) (*collection, error) {
	description, err := callWithRetry(
		ctx,
		c,
		c.service.DescribeCollection,
		&milvuspb.DescribeCollectionRequest{CollectionName: name},
	)
	if err != nil {
		return nil, err
	}
	decoded, err := milvusapi.DecodeSchema(description.GetSchema())
	if err != nil {
		return nil, err
	}
	// No file and no request has values of these fields.
	decoded.Fields = slices.DeleteFunc(decoded.Fields, schema.IsFunctionOutput)
	return &collection{description: description, schema: decoded, key: schema.FindPrimaryKey(decoded)}, nil
}
