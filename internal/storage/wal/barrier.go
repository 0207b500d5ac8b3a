package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// barrierTimeout bounds one attempt of a barrier, which waits for the owner's whole queue.
const barrierTimeout = 15 * time.Second

// BarrierResult describes a completed barrier.
type BarrierResult struct {
	// EndSequence is above every append that an earlier directory or gate has admitted.
	EndSequence uint64
	// IsPartial is set if the owner's binary has no barrier. It then refuses only the collections that the
	// directory does not list, and has not waited for any append.
	IsPartial bool
}

// RunBarrier returns when every later append and read index of the log reflects the directory and the gate
// as they were at the call. It retries until ctx ends.
func (c *Client) RunBarrier(ctx context.Context, log uint32) (BarrierResult, error) {
	state, request := c.getLog(log), &seguepb.LogRequest{Log: log}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		route := state.route.Load()
		response, err := callOwner(ctx, state, route, barrierTimeout, seguepb.LogClient.RunBarrier, request)
		isPartial := status.Code(err) == codes.Unimplemented
		if isPartial {
			response, err = callOwner(ctx, state, route, controlTimeout, seguepb.LogClient.RefreshDirectory, request)
		}
		if err == nil {
			return BarrierResult{EndSequence: response.GetEndSequence(), IsPartial: isPartial}, nil
		}
		if !syncutil.SleepOrWake(ctx, delay, route.replaced) {
			return BarrierResult{}, fmt.Errorf("barrier of log %d: %w", log, errors.Join(ctx.Err(), err))
		}
	}
}

// RunBarrier implements seguepb.LogServer. It waits for an active term, because until then a predecessor with
// an older directory can still state a read index.
func (s *Server) RunBarrier(ctx context.Context, request *seguepb.LogRequest) (*seguepb.LogEnd, error) {
	term, err := s.waitForTerm(ctx, request.GetLog(), getActiveStage)
	if err != nil {
		return nil, err
	}
	if err := term.runBarrier(ctx); err != nil {
		return nil, newUnavailableError(request.GetLog(), err)
	}
	return &seguepb.LogEnd{EndSequence: term.getEnd()}, nil
}

// RefreshDirectory implements seguepb.LogServer.
func (s *Server) RefreshDirectory(ctx context.Context, request *seguepb.LogRequest) (*seguepb.LogEnd, error) {
	return s.RunBarrier(ctx, request)
}

func (t *term) runBarrier(ctx context.Context) error {
	if err := t.server.directory.refresh(ctx); err != nil {
		return err
	}
	if err := t.waitForAdmitted(ctx); err != nil {
		return err
	}
	// The probe shows that every later fence follows the call, and an owner reads the directory after its fence.
	if err := t.probeBucket(ctx); err != nil {
		return err
	}
	t.pruneMemory()
	return nil
}
