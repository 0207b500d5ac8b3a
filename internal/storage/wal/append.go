package wal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// appendTimeout bounds an Append without its transfer time. It covers several takeovers.
	appendTimeout = 15 * time.Second
	// appendAttemptTimeout bounds one attempt without its transfer time.
	appendAttemptTimeout = 5 * time.Second
	// statusMaxAge keeps the seen sequence within the chunks whose request IDs a successor loads.
	statusMaxAge = 250 * time.Millisecond
)

type appendStatus struct {
	*seguepb.AppendStatus
	receivedAt time.Duration
}

// CheckAppend returns ErrBackpressure or ErrNoOwner if a new request for the log must be refused.
// Call it for every log of a request before the first Append: the owner accepts a request that has
// passed the check up to higher limits. It sends no RPC if the owner has answered recently, and
// waits during a takeover.
func (c *Client) CheckAppend(ctx context.Context, log uint32) error {
	state := c.getLog(log)
	status := state.getCachedStatus()
	if status == nil {
		ctx, cancel := context.WithTimeout(ctx, appendTimeout)
		defer cancel()
		var err error
		if status, err = state.waitForStatus(ctx); err != nil {
			return fmt.Errorf("log %d: %w: %w", log, ErrNoOwner, err)
		}
	}
	if status.GetBackpressure() {
		return fmt.Errorf("log %d: %w", log, ErrBackpressure)
	}
	return nil
}

func (l *logClient) getCachedStatus() *appendStatus {
	if status := l.route.Load().status.Load(); status != nil && l.config.Clock()-status.receivedAt < statusMaxAge {
		return status
	}
	return nil
}

// waitForStatus returns a recent status of the active owner.
func (l *logClient) waitForStatus(ctx context.Context) (*appendStatus, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		if status := l.getCachedStatus(); status != nil {
			return status, nil
		}
		replaced := l.route.Load().replaced
		status, err := l.statusRequests.getResult(ctx)
		if err == nil {
			return status, nil
		}
		if !syncutil.SleepOrWake(ctx, delay, replaced) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

func (l *logClient) fetchStatus() (*appendStatus, error) {
	if status := l.getCachedStatus(); status != nil {
		return status, nil
	}
	route := l.route.Load()
	response, err := callOwner(l.ctx, l, route, controlTimeout, seguepb.LogClient.GetAppendStatus, &seguepb.LogRequest{Log: l.bucket.log})
	return l.storeStatus(route, response), err
}

// storeStatus caches an owner's answer; nil clears the cache.
func (l *logClient) storeStatus(route *route, response *seguepb.AppendStatus) (status *appendStatus) {
	if response != nil {
		status = &appendStatus{response, l.config.Clock()}
	}
	route.status.Store(status)
	return status
}

// Append logs the records of one request, atomically and at most once, and returns their chunk's
// sequence. It retries across takeovers. Every error matches ErrNotLogged or ErrOutcomeUnknown.
func (c *Client) Append(ctx context.Context, log uint32, records []Record) (sequence uint64, err error) {
	request := &seguepb.AppendRequest{Log: log, RequestId: make([]byte, len(chunk.RequestID{}))}
	_, _ = rand.Read(request.RequestId) // It never fails.
	for _, record := range records {
		request.Records = append(request.Records, &seguepb.LogRecord{
			CollectionId: record.CollectionID, Range: record.Range, Version: record.Version, Data: record.Data,
			RowCount: uint32(min(max(record.RowCount, 0), schema.MaxChunkRows+1)),
		})
	}
	byteCount, err := validateRequest(request)
	if err != nil {
		return 0, fmt.Errorf("log %d: %w: %w", log, ErrInvalidRecords, err)
	}
	transferDuration := getTransferDuration(byteCount, minBytesPerSecond)
	ctx, cancel := context.WithTimeout(ctx, appendTimeout+transferDuration)
	defer cancel()

	sequence, err = c.getLog(log).sendAttempts(ctx, request, appendAttemptTimeout+transferDuration)
	switch {
	case err == nil:
		return sequence, nil
	case request.Retry:
		// The cause is not wrapped, because it may match ErrNotLogged.
		return 0, fmt.Errorf("log %d: %w: %s", log, ErrOutcomeUnknown, err.Error())
	default:
		return 0, fmt.Errorf("log %d: %w", log, err)
	}
}

// sendAttempts sets request.Retry as soon as an attempt may be logged. From then on, SeenSequence
// is fixed, and only a LOGGED outcome is conclusive: an earlier attempt can still be in transit.
func (l *logClient) sendAttempts(ctx context.Context, request *seguepb.AppendRequest, timeout time.Duration) (uint64, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		status, err := l.waitForStatus(ctx)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrNoOwner, err)
		}
		if !request.Retry {
			request.SeenSequence = status.GetEndSequence()
		}
		route := l.route.Load()
		var receiver peer.Peer
		response, err := callOwner(ctx, l, route, timeout, seguepb.LogClient.Append, request, grpc.Peer(&receiver))
		l.storeStatus(route, response.GetStatus())
		switch response.GetOutcome() {
		case seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED:
			return response.GetSequence(), nil
		case seguepb.AppendOutcome_APPEND_OUTCOME_COLLECTION_DROPPED:
			return 0, ErrCollectionDropped
		case seguepb.AppendOutcome_APPEND_OUTCOME_INVALID:
			return 0, ErrInvalidRecords
		case seguepb.AppendOutcome_APPEND_OUTCOME_BACKPRESSURE:
			if !request.Retry {
				return 0, ErrBackpressure
			}
		case seguepb.AppendOutcome_APPEND_OUTCOME_SEEN_SEQUENCE_EXPIRED:
			if request.Retry {
				return 0, fmt.Errorf("the owner's deduplication table starts after sequence %d", request.SeenSequence)
			}
		case seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER:
		default:
			// gRPC sets the peer once it has opened a stream, and sends nothing before that.
			request.Retry = request.Retry || err == nil || receiver.Addr != nil
		}
		if !syncutil.SleepOrWake(ctx, delay, route.replaced) {
			return 0, fmt.Errorf("%w: %w", ErrNoOwner, errors.Join(ctx.Err(), err))
		}
	}
}

// validateRequest returns the size of a well-formed request's records.
func validateRequest(request *seguepb.AppendRequest) (byteCount int, err error) {
	if length := len(request.GetRequestId()); length != len(chunk.RequestID{}) {
		return 0, fmt.Errorf("request ID has %d bytes, expected %d", length, len(chunk.RequestID{}))
	}
	if byteCount = getRecordsSize(request.GetRecords()); byteCount > MaxAppendBytes {
		return 0, fmt.Errorf("records have %d bytes, above the limit of %d", byteCount, MaxAppendBytes)
	}
	return byteCount, chunk.ValidateRecords(request.GetRecords())
}

// recordOverheadBytes approximates the memory of a record without its data.
const recordOverheadBytes = 192

func getRecordsSize(records []*seguepb.LogRecord) (byteCount int) {
	for _, record := range records {
		byteCount += recordOverheadBytes + len(record.GetData())
	}
	return byteCount
}
