package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// A chain is several ordinary appends, in which each row is computed from the previous one of its key. An owner admits
// a prefix of it without another write of its keys in between. See journal/log/partial-upsert.md.

// AppendChain makes one attempt for head, which has a token, and for its successors, which need none. It returns the
// length of the prefix of successors that is known to be logged. The caller must then call AppendIf for head and for
// that prefix. The rows of any other successor are invalid, since they include changes that may never be logged.
func (c *Client) AppendChain(ctx context.Context, head *Request, successors []*Request) (loggedCount int) {
	state := c.getLog(head.Log)
	ownerStatus, err := state.getRecentStatus(ctx)
	if err != nil {
		return 0
	}
	head.tokenDelay = time.Since(head.tokenReceiptTime)
	options := head.getAttemptOptions()
	requests, chain, byteCount := append([]*Request{head}, successors...), &seguepb.AppendBatchRequest{}, 0
	for _, request := range requests {
		message := request.encodeMessage()
		request.prepareAttempt(message, ownerStatus)
		if request != head {
			message.Token, message.CanOmitRows = head.token, false
			options.addMarker(request)
		}
		chain.Requests = append(chain.Requests, message)
		byteCount += getRecordsSize(message.Append.Records)
	}
	route, timeout := state.route.Load(), appendAttemptTimeout+getTransferDuration(byteCount, minBytesPerSecond)
	ctx = announceRecords(options.addHeaders(ctx), byteCount)
	var receiver peer.Peer
	response, err := callOwner(ctx, state, route, timeout, seguepb.LogClient.AppendChain, chain, grpc.Peer(&receiver))
	c.storeStatus(route, response.GetStatus())
	// An owner of d58eb88 or cb30d00 lacks the method, and one of 5ea03d12 refuses a chain of several keys.
	isSent := err == nil || receiver.Addr != nil && !errors.Is(err, errReceiveMemory) &&
		status.Code(err) != codes.Unimplemented && status.Code(err) != codes.InvalidArgument
	for index, request := range requests {
		result := attemptResult{isSent: isSent}
		if results := response.GetResults(); index < len(results) && results[index].GetResponse() != nil {
			result.response = results[index].Response
			result.response.Status = response.Status
		}
		request.applyBatchResult(result)
		if request == head {
			continue
		}
		isLogged := result.response.GetOutcome() == seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED
		if isLogged && loggedCount == index-1 {
			loggedCount++
		} else {
			request.batchResponse, request.MayBeLogged = nil, request.MayBeLogged || isLogged
		}
	}
	return loggedCount
}

// AppendChain implements seguepb.LogServer.
func (s *Server) AppendChain(
	ctx context.Context, chain *seguepb.AppendBatchRequest,
) (*seguepb.AppendBatchResponse, error) {
	requests, response := chain.GetRequests(), &seguepb.AppendBatchResponse{}
	for index := range requests {
		response.Results = append(response.Results,
			&seguepb.AppendResult{Index: uint32(index), Response: newConflictResponse()})
	}
	if err := validateChain(requests); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	head := requests[0]
	term := s.findTerm(head.Append.Log)
	if term == nil || !syncutil.IsClosed(term.active) {
		response.Results[0].Response.Outcome = seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER
		return response, nil
	}
	// The head is admitted, or reserves its keys, as if it wrote those of the whole chain.
	head.KeyHashes = listChainKeys(requests)
	pending, headResponse := term.admitAttempt(ctx, decodeAttempt(ctx, head), getRecordsSize(head.Append.Records))
	response.Results[0].Response = headResponse
	var admitted []*pendingAppend
	if pending != nil {
		admitted = append(admitted, pending)
		// Another attempt of the same request has other rows than those from which the successors are computed.
		if pending.attempt == head {
			admitted = append(admitted, term.admitSuccessors(ctx, requests[1:], pending)...)
			releaseReceiveMemory(ctx)
		}
	}
	for index, pending := range admitted {
		select {
		case <-pending.done:
			// An error leaves the response absent, which means that the records may be logged.
			response.Results[index].Response, _ = pending.getResponse(requests[index])
		case <-ctx.Done():
			return nil, newUnavailableError(head.Append.Log, ctx.Err())
		}
	}
	response.Status = term.getStatus()
	return response, nil
}

func validateChain(requests []*seguepb.AppendIfRequest) error {
	if len(requests) == 0 {
		return errors.New("the chain has no request")
	}
	for _, request := range requests {
		if _, err := validateRequest(request); err != nil {
			return err
		}
		if head := requests[0]; len(request.KeyHashes) == 0 || request.CollectionId != head.CollectionId ||
			request.Append.Log != head.Append.Log {
			return errors.New("the requests of a chain must each have rows, of the same collection and log")
		}
	}
	return nil
}

// listChainKeys returns the distinct key hashes of requests.
func listChainKeys(requests []*seguepb.AppendIfRequest) (keyHashes []byte) {
	isListed := map[keyHash]bool{}
	for _, request := range requests {
		for hash := range slices.Chunk(request.KeyHashes, keyHashBytes) {
			if !isListed[keyHash(hash)] {
				isListed[keyHash(hash)], keyHashes = true, append(keyHashes, hash...)
			}
		}
	}
	return keyHashes
}

// admitSuccessors admits a prefix of requests, up to one that is refused or whose key has been written since the
// admission of head. It passes the keys' reservations, because the chain's head has waited for them.
func (t *term) admitSuccessors(
	ctx context.Context, requests []*seguepb.AppendIfRequest, head *pendingAppend,
) (admitted []*pendingAppend) {
	isRefused := func(request *seguepb.AppendIfRequest) bool { return !t.canAdmitAtOnce(request) }
	if index := slices.IndexFunc(requests, isRefused); index >= 0 {
		requests = requests[:index]
	}
	if len(requests) == 0 {
		return nil
	}
	t.keys.mutex.Lock()
	defer t.keys.mutex.Unlock()
	table := t.keys.getTableLocked(requests[0].CollectionId, t.config.Clock())
	for index, request := range requests {
		// A revocation since the chain's token can have waited for the head's reservation, but waits for no successor.
		isRevoked := table.reservations.lastRevocation > request.Token.AdmittedCount
		request.Token = &seguepb.AppendToken{Term: t.nonce, AdmittedCount: head.Number}
		if isRevoked || table.hasConflict(request, false) {
			requests = requests[:index]
			break
		}
	}
	// The mutex keeps other writes from coming between the successors.
	predecessor := head
	for _, request := range requests {
		candidate := newPendingAppend(request, getRecordsSize(request.Append.Records))
		candidate.chainPredecessor, predecessor = predecessor, candidate
		table.fillOrder(&candidate.AppendOrder, request, t.getFirstQueuedNumber())
		if enqueued, _ := t.enqueueRequest(request, candidate, nil); enqueued != candidate {
			break
		}
		t.addKeysLocked(table, request, candidate.Number)
		admitted = append(admitted, candidate)
	}
	return admitted
}
