package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// appendTimeout bounds an Append without its transfer time. It covers several takeovers, and starts again
	// while a new owner makes progress with the request IDs of its predecessors.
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

// CheckAppend returns an ErrNotLogged if a new request for the log must be refused.
// Call it for every log of a request before the first Append: the owner accepts a request that has
// passed the check up to higher limits. It sends no RPC if the owner has answered recently, and
// waits during a takeover.
func (c *Client) CheckAppend(ctx context.Context, log uint32) error {
	status, err := c.getLog(log).getRecentStatus(ctx)
	if err != nil {
		return fmt.Errorf("log %d: %w", log, err)
	}
	if sequence := status.GetDamagedSequence(); sequence != 0 {
		return fmt.Errorf("%w: %w", ErrNotLogged, &DamagedError{Log: log, Sequence: sequence})
	}
	if status.GetBackpressure() {
		return fmt.Errorf("log %d: %w", log, ErrBackpressure)
	}
	return nil
}

// getRecentStatus returns the cached status, or waits for one until appendTimeout.
func (l *logClient) getRecentStatus(ctx context.Context) (*appendStatus, error) {
	if status := l.getCachedStatus(); status != nil {
		return status, nil
	}
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		replaced := l.route.Load().replaced
		status, err := l.statusRequests.getResult(ctx)
		if err == nil {
			return status, nil
		}
		if !syncutil.SleepOrWake(ctx, delay, replaced) {
			return nil, fmt.Errorf("%w: %w", ErrNoOwner, errors.Join(ctx.Err(), err))
		}
	}
}

func (l *logClient) getCachedStatus() *appendStatus {
	if status := l.route.Load().status.Load(); status != nil && l.config.Clock()-status.receivedAt < statusMaxAge {
		return status
	}
	return nil
}

func (l *logClient) fetchStatus() (*appendStatus, error) {
	if status := l.getCachedStatus(); status != nil {
		return status, nil
	}
	l.statusRequestTime.CompareAndSwap(nil, new(l.config.Clock()))
	route := l.route.Load()
	response, err := callOwner(
		l.ctx,
		l,
		route,
		controlTimeout,
		seguepb.LogClient.GetAppendStatus,
		&seguepb.LogRequest{Log: l.bucket.log},
	)
	if err == nil {
		l.statusRequestTime.Store(nil)
	}
	return l.storeStatus(route, response), err
}

// IsAwaitingOwner reports whether writes to the log wait for an owner that answers, as in a takeover.
func (c *Client) IsAwaitingOwner(log uint32) bool {
	requestTime := c.getLog(log).statusRequestTime.Load()
	return requestTime != nil && c.config.Clock()-*requestTime >= statusMaxAge
}

// storeStatus caches an owner's answer; nil clears the cache.
func (c *Client) storeStatus(route *route, response *seguepb.AppendStatus) (status *appendStatus) {
	if response != nil {
		c.versions.observeStatus(response)
		status = &appendStatus{response, c.config.Clock()}
	}
	route.status.Store(status)
	return status
}

// AppendIf logs the records of a request with a token, atomically and at most once, and returns their chunk's sequence.
// It retries across takeovers, and may be called again after ErrConflict. Every other error matches ErrNotLogged or
// ErrOutcomeUnknown.
func (c *Client) AppendIf(ctx context.Context, request *Request) (sequence uint64, err error) {
	if response := request.batchResponse; response != nil {
		request.batchResponse = nil
		return response.GetSequence(), request.applyResponse(response)
	}
	if err := c.checkVersion(ctx, request); err != nil {
		return 0, err
	}
	message := request.encodeMessage()
	byteCount, err := validateRequest(message)
	if err != nil {
		return 0, request.wrapFailure(fmt.Errorf("%w: %w", ErrInvalidRecords, err))
	}
	transferDuration := getTransferDuration(byteCount, minBytesPerSecond)
	deadline := time.Now().Add(appendTimeout + transferDuration)

	request.tokenDelay = time.Since(request.tokenReceiptTime)
	for {
		attemptsContext, cancel := context.WithDeadline(ctx, deadline)
		response, err := c.getLog(request.Log).sendAttempts(
			attemptsContext, request, message, appendAttemptTimeout+transferDuration)
		cancel()
		if err != nil {
			return 0, request.wrapFailure(err)
		}
		if response.GetOutcome() == seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER {
			deadline = time.Now().Add(appendTimeout + transferDuration)
			continue
		}
		if !request.passRevocations(response) {
			return response.GetSequence(), request.applyResponse(response)
		}
		message = request.encodeMessage()
	}
}

// sendAttempts returns the first response that a repetition cannot change, or NOT_OWNER if a new owner has loaded more
// request IDs. It sets request.MayBeLogged as soon as an attempt may be logged. From then on the seen sequence is
// fixed, since that attempt can still be in transit.
func (l *logClient) sendAttempts(
	ctx context.Context, request *Request, message *seguepb.AppendIfRequest, timeout time.Duration,
) (*seguepb.AppendResponse, error) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		status, err := l.getRecentStatus(ctx)
		if err != nil {
			return nil, err
		}
		request.prepareAttempt(message, status)
		route := l.route.Load()
		var receiver peer.Peer
		callContext := announceRecords(
			request.getAttemptOptions().addHeaders(ctx),
			getRecordsSize(message.Append.Records),
		)
		response, err := callOwner(
			callContext, l, route, timeout, seguepb.LogClient.AppendIf, message, grpc.Peer(&receiver))
		l.storeStatus(route, response.GetStatus())
		switch response.GetOutcome() {
		case seguepb.AppendOutcome_APPEND_OUTCOME_BACKPRESSURE:
			if !request.MayBeLogged {
				return response, nil
			}
		case seguepb.AppendOutcome_APPEND_OUTCOME_SEEN_SEQUENCE_EXPIRED:
			if request.MayBeLogged {
				return nil, fmt.Errorf("the owner's deduplication table starts after sequence %d", request.seenSequence)
			}
		case seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER:
			if response.GetSequence() > request.loadedChunkCount {
				request.loadedChunkCount = response.GetSequence()
				return response, nil
			}
		case seguepb.AppendOutcome_APPEND_OUTCOME_UNSPECIFIED:
			// gRPC sets the peer once it has opened a stream, and sends nothing before that.
			request.MayBeLogged = request.MayBeLogged || err == nil || receiver.Addr != nil
		default:
			return response, nil
		}
		if !syncutil.SleepOrWake(ctx, delay, route.replaced) {
			return nil, fmt.Errorf("%w: %w", ErrNoOwner, errors.Join(ctx.Err(), err))
		}
	}
}

// recordOverheadBytes approximates the memory of a record without its data.
const recordOverheadBytes = 192

func getRecordsSize(records []*seguepb.LogRecord) (byteCount int) {
	for _, record := range records {
		byteCount += recordOverheadBytes + len(record.GetData())
	}
	return byteCount
}
