package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// barrierTimeout bounds one attempt of a barrier, which waits for the owner's whole queue.
const barrierTimeout = 15 * time.Second

// RunBarrier returns when every later append and read index of the log reflects the directory and the gate
// as they were at the call. It retries until ctx ends. endSequence is above every append that an earlier
// directory or gate has admitted.
func (c *Client) RunBarrier(ctx context.Context, log uint32) (endSequence uint64, err error) {
	state, request := c.getLog(log), &seguepb.LogRequest{Log: log}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		route := state.route.Load()
		response, err := callOwner(ctx, state, route, barrierTimeout, seguepb.LogClient.RunBarrier, request)
		if err == nil {
			return response.GetEndSequence(), nil
		}
		if !syncutil.SleepOrWake(ctx, delay, route.replaced) {
			return 0, fmt.Errorf("barrier of log %d: %w", log, errors.Join(ctx.Err(), err))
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
