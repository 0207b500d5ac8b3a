package milvusapi

import (
	"context"
	"errors"
)

// The repetition of a keyed delete by filter finds none of the rows that the first attempt has deleted. So an attempt
// that completes leaves its count with a log.

var errRepeatedDelete = NewError(ErrOutcomeUnknown, "a delete with this idempotency key and filter was applied in "+
	"whole or in part, and its count is not known; send it with a new key to delete any rows that match now")

// deleteByFilter is deleteMatches, but returns the original count for the repetition of a keyed call.
func (s *Server) deleteByFilter(ctx context.Context, call *WriteRequest, selection deleteSelection) (int, error) {
	deletedCount, err := s.deleteMatches(ctx, call, selection)
	backend, canFindWrites := s.backend.(ResendBackend)
	callKey, isRepeated := findIdempotencyKey(ctx, call.Collection), errors.Is(err, errRepeatedDelete)
	if !canFindWrites || callKey == "" || err != nil && !isRepeated {
		return deletedCount, err
	}
	identity, err := selection.encodeIdentity(selection.sentFilter)
	if err != nil {
		return 0, err
	}
	hash := hashContent("count:"+callKey+":"+string(identity), call.Collection, call.Mutation)
	if !isRepeated {
		backend.RecordRowCount(ctx, call.Collection, hash, deletedCount)
		return deletedCount, nil
	}
	deletedCount, isFound, err := backend.FindRowCount(ctx, call.Collection, hash)
	if err == nil && !isFound {
		err = errRepeatedDelete
	}
	return deletedCount, err
}
