package wal

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

func newUnavailableError(log uint32, cause any) error {
	return status.Errorf(codes.Unavailable, "log %d: %v", log, cause)
}

const notOwnerMessage = "this node is not the owner"

// findTerm returns the log's current term, or nil.
func (s *Server) findTerm(log uint32) *term {
	if owned := s.getOwnership(log); owned != nil {
		return owned.term.Load()
	}
	return nil
}

// waitForTerm returns the log's current term when it has reached a stage.
func (s *Server) waitForTerm(ctx context.Context, log uint32, getStage func(*term) <-chan struct{}) (*term, error) {
	if term := s.findTerm(log); term != nil {
		select {
		case <-getStage(term):
			return term, nil
		case <-term.ended:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil, newUnavailableError(log, notOwnerMessage)
}

func getEstablishedStage(t *term) <-chan struct{} { return t.established }
func getActiveStage(t *term) <-chan struct{}      { return t.active }

// GetReadIndex implements seguepb.LogServer.
func (s *Server) GetReadIndex(ctx context.Context, request *seguepb.LogRequest) (*seguepb.LogEnd, error) {
	term, err := s.waitForTerm(ctx, request.GetLog(), getEstablishedStage)
	if err != nil {
		return nil, err
	}
	term.recordBackpressureRequest(ctx)
	end, err := term.getReadIndex(ctx)
	if err != nil {
		return nil, newUnavailableError(request.GetLog(), err)
	}
	return &seguepb.LogEnd{
		EndSequence: end, Directory: s.directory.findNewerNames(request.GetKnownDirectory()),
		DamagedSequence: term.getDamagedSequence(), TermFenceSequence: term.fenceSequence,
	}, nil
}

// Follow implements seguepb.LogServer. A slow receiver blocks only its own goroutine.
func (s *Server) Follow(request *seguepb.FollowRequest, stream grpc.ServerStreamingServer[seguepb.LogBatch]) error {
	term, err := s.waitForTerm(stream.Context(), request.GetLog(), getEstablishedStage)
	if err != nil {
		return err
	}
	selectors := groupSelectors(request.GetSelectors()...)
	next := request.GetFromSequence()
	if end := term.getEnd(); next == 0 || next > end {
		next = end
	}
	maxBytes, hasMaxBytes := maxPushBytesHeader.findValue(stream.Context())
	for isFirst := true; ; isFirst = false {
		ended := syncutil.IsClosed(term.ended)
		batch, appended := term.readTail(selectors, next, ^uint64(0))
		if hasMaxBytes && uint64(getRecordsSize(batch.Records)) > maxBytes {
			// Each subscriber reads its own records in the gap, when it has the memory.
			batch = &seguepb.LogBatch{FromSequence: batch.EndSequence, EndSequence: batch.EndSequence}
		}
		if isFirst || batch.EndSequence > next {
			batch.TermFenceSequence = term.fenceSequence
			if err := stream.Send(batch); err != nil {
				return err
			}
			next = batch.EndSequence
			continue
		}
		if ended {
			return newUnavailableError(request.GetLog(), notOwnerMessage)
		}
		select {
		case <-appended:
		case <-term.ended:
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}

// ReadTail implements seguepb.LogServer.
func (s *Server) ReadTail(ctx context.Context, request *seguepb.ReadTailRequest) (*seguepb.LogBatch, error) {
	term, err := s.waitForTerm(ctx, request.GetLog(), getEstablishedStage)
	if err != nil {
		return nil, err
	}
	batch := term.readSelected(ctx, request.GetSelector(), request.GetFromSequence(), request.GetEndSequence())
	if offset, hasOffset := partOffsetHeader.findValue(ctx); hasOffset {
		return term.extractPart(batch, offset), nil
	}
	if acceptsPartsHeader.isSet(ctx) {
		batch = term.limitBatch(batch)
	}
	batch.TermFenceSequence = term.fenceSequence
	return batch, nil
}
