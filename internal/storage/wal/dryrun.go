package wal

import (
	"context"
	"errors"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
)

// A dry run is an attempt that reserves its keys and is never logged. Its message has a token of no term, so every
// owner answers with a conflict. Its options have the real token.

// failedDryRunSequence is the Sequence of the response to a dry run whose real token conflicts.
const failedDryRunSequence = 1

// ReserveKeys returns ErrConflict if AppendIf would, and logs nothing. Until AppendIf or ReleaseKeys, it then delays
// the later writes of the request's keys.
func (c *Client) ReserveKeys(ctx context.Context, request *Request) error {
	request.isTokenCached = false
	dryRun := *request
	dryRun.token, dryRun.dryRunToken = &seguepb.AppendToken{}, request.token
	sequence, err := c.AppendIf(ctx, &dryRun)
	request.checkedRevocation = dryRun.checkedRevocation
	switch {
	case errors.Is(err, ErrConflict) && sequence != failedDryRunSequence:
		return nil
	case errors.Is(err, ErrOutcomeUnknown):
		return request.wrapFailure(fmt.Errorf("%w: reserve keys: %s", ErrNotLogged, err.Error()))
	}
	return err
}

// makeDryRunResponse returns the response to a dry run. conflict is that of its real token, or nil.
func makeDryRunResponse(conflict *seguepb.AppendResponse) *seguepb.AppendResponse {
	if conflict == nil {
		return newConflictResponse()
	}
	conflict.Sequence = failedDryRunSequence
	return conflict
}
