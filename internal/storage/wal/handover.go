package wal

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A reassigned owner states the end until its successor can, and then confirms that it has stopped. It writes a release
// only if it cannot wait for that handover, since no read index may follow a release. See journal/log/log-handover.md.

const (
	// releaseWaitTimeout is how long a successor waits for an answer of its predecessor. One that is still
	// releasing says so after releaseProgressDelay.
	releaseWaitTimeout   = 500 * time.Millisecond
	releaseProgressDelay = 200 * time.Millisecond
	// offerTimeout is how long an abandoned ownership still waits for its successor's call.
	offerTimeout = 150 * time.Millisecond
)

// handoverState is the predecessor's side of a handover.
type handoverState struct {
	// offered is closed when the term, which was active, has written its last data chunk.
	offered chan struct{}
	// accepted is closed when a successor has learnt the term's end.
	accepted     chan struct{}
	markAccepted func()
	// finished is closed when the term has stopped stating the end at a successor's request.
	finished     chan struct{}
	markFinished func()
	// overdue is closed releaseTimeout after the reassignment of an active term.
	overdue chan struct{}
}

func newHandoverState() *handoverState {
	h := &handoverState{offered: make(chan struct{}), accepted: make(chan struct{}), finished: make(chan struct{})}
	h.overdue = make(chan struct{})
	h.markAccepted = sync.OnceFunc(func() { close(h.accepted) })
	h.markFinished = sync.OnceFunc(func() { close(h.finished) })
	return h
}

// waitForSuccessor gives a reassigned term releaseTimeout to pass the log on. If the bucket prevents that, the term
// states the end for as long as it has a lease, like an owner that has missed its reassignment.
func (t *term) waitForSuccessor() {
	syncutil.Sleep(t.ctx, releaseTimeout)
	close(t.handover.overdue)
	for t.isNeededForReads() && syncutil.Sleep(t.ctx, leaseMargin) {
	}
}

// isNeededForReads is false without a lease, and for an abandoned ownership.
func (t *term) isNeededForReads() bool {
	end, _ := t.getLeasedEnd()
	return end != 0 && !syncutil.IsClosed(t.owned.abandoned)
}

// passLogOn ends an active term that has no PUT in flight.
func (t *term) passLogOn() error {
	if t.waitForHandover() {
		return nil
	}
	if err := t.ctx.Err(); err != nil {
		return err
	}
	// The successor skips its wait, so this term must stop stating the end first.
	t.closeAdmission()
	end := t.getEnd()
	if err := t.bucket.createChunk(t.ctx, end, chunk.EncodeRelease(t.makeIdentity(end))); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceEndLocked(nil)
	return nil
}

// waitForHandover returns false if the log needs a release.
func (t *term) waitForHandover() bool {
	t.mutex.Lock()
	t.refuseQueuedLocked()
	t.mutex.Unlock()
	close(t.handover.offered)
	select {
	case <-t.handover.accepted:
	case <-t.owned.abandoned:
		syncutil.SleepOrWake(t.owned.handoverContext, offerTimeout, t.handover.accepted)
	case <-t.owned.handoverContext.Done():
	case <-t.ctx.Done():
	}
	if !syncutil.IsClosed(t.handover.accepted) {
		return false
	}
	select {
	case <-t.handover.finished:
		return true
	case <-t.owned.handoverContext.Done():
	case <-t.ctx.Done():
	}
	return false
}

// WaitForRelease implements seguepb.LogServer.
func (s *Server) WaitForRelease(ctx context.Context, request *seguepb.LogRequest) (*seguepb.LogEnd, error) {
	owned := s.getOwnership(request.GetLog())
	if owned == nil {
		return &seguepb.LogEnd{}, nil
	}
	for {
		term := owned.term.Load()
		var offered <-chan struct{}
		if term != nil && owned.handoverContext.Err() == nil && !term.isClosed() {
			offered = term.handover.offered
		}
		select {
		case <-owned.done:
			return &seguepb.LogEnd{EndSequence: owned.lastEnd}, nil
		case <-offered:
			if owned.handoverContext.Err() != nil {
				// The fence of an accepted handover would race the release.
				continue
			}
			term.handover.markAccepted()
			return &seguepb.LogEnd{EndSequence: term.getEnd(), HandoverTerm: term.nonce}, nil
		case <-time.After(releaseProgressDelay):
			if owned.ctx.Err() != nil && term != nil && term.ctx.Err() == nil {
				return &seguepb.LogEnd{Releasing: !syncutil.IsClosed(term.handover.overdue)}, nil
			}
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// FinishHandover implements seguepb.LogServer.
func (s *Server) FinishHandover(_ context.Context, request *seguepb.FinishHandoverRequest) (*seguepb.LogEnd, error) {
	term, err := s.findOfferingTerm(request)
	if err != nil {
		return nil, err
	}
	term.closeAdmission()
	term.handover.markFinished()
	return &seguepb.LogEnd{EndSequence: term.getEnd()}, nil
}

// findOfferingTerm returns the term that request names, if it has written its last data chunk.
func (s *Server) findOfferingTerm(request *seguepb.FinishHandoverRequest) (*term, error) {
	term := s.findTerm(request.GetLog())
	if term == nil || term.nonce != request.GetTerm() || !syncutil.IsClosed(term.handover.offered) {
		return nil, newUnavailableError(request.GetLog(), "the term has not offered a handover, or has ended")
	}
	return term, nil
}

// predecessor is what a successor has learnt from the previous owner.
type predecessor struct {
	client seguepb.LogClient
	// end is a lower bound of the log's end, or 0.
	end uint64
	// handoverTerm is 0 unless the predecessor waits for FinishHandover.
	handoverTerm uint64
	// keyValue is that of the ownership key before the fence, or nil.
	keyValue []byte
}

// waitForPredecessor gives the previous owner time to offer a handover, or to release the log.
func (t *term) waitForPredecessor() predecessor {
	if t.owned.assignment.Load().GetPreviousOwnerDown() {
		return predecessor{}
	}
	ctx, cancel := context.WithTimeout(t.ctx, releaseWaitTimeout)
	defer cancel()
	// The key is more exact than the previous assignment, whose owner may never have become active.
	address := t.owned.previousAddress
	keyValue, err := t.config.Keys.GetValue(ctx, formatKeyName(t.bucket.log))
	if err == nil {
		address = parseKeyAddress(keyValue)
	}
	if address == "" || address == t.config.Address {
		return predecessor{}
	}
	connection, err := t.config.Connect(address)
	if err != nil {
		return predecessor{}
	}
	client, request := seguepb.NewLogClient(connection), &seguepb.LogRequest{Log: t.bucket.log, AcceptsHandover: true}
	// A fence before the answer costs the wait for the lease. A predecessor gives up after releaseTimeout.
	for {
		callContext, cancelCall := context.WithTimeout(t.ctx, releaseWaitTimeout)
		response, _ := client.WaitForRelease(callContext, request)
		cancelCall()
		if !response.GetReleasing() {
			return predecessor{client, response.GetEndSequence(), response.GetHandoverTerm(), keyValue}
		}
	}
}

// copyPredecessorNames replaces the read of a damaged directory after the fence at sequence. A predecessor that ends
// there has the names of every completed barrier, and a later barrier needs this term.
func (t *term) copyPredecessorNames(ctx context.Context, previous predecessor, sequence uint64) error {
	if previous.handoverTerm == 0 || previous.end != sequence {
		return errors.New("no predecessor offers a handover at the fence")
	}
	directory := t.server.directory
	knownHeader := cmp.Or(directory.latest.Load().names.GetHeader(), &seguepb.RecordHeader{})
	return runAll(ctx, t.config.CheckGate, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, readIndexTimeout)
		defer cancel()
		request := &seguepb.LogRequest{Log: t.bucket.log, KnownDirectory: knownHeader}
		response, err := previous.client.GetReadIndex(ctx, request)
		directory.applyNewerNames(response.GetDirectory())
		return err
	})
}

// finishHandover runs once this term is established. It reports whether no earlier owner can still state the end:
// the predecessor has stopped, and no other owner has written between its last chunk and this term's fence.
func (t *term) finishHandover(previous predecessor) bool {
	if previous.handoverTerm == 0 {
		return false
	}
	// A slow validation uses up the lease of the fence.
	if t.getRenewalDelay() <= 0 {
		_, _ = t.confirmations.getResult(t.ctx)
	}
	ctx, cancel := context.WithTimeout(t.ctx, releaseWaitTimeout)
	defer cancel()
	request := &seguepb.FinishHandoverRequest{Log: t.bucket.log, Term: previous.handoverTerm}
	_, err := previous.client.FinishHandover(ctx, request)
	return err == nil && previous.end == t.fenceSequence
}
