package milvusapi

import (
	"context"

	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A write from before a repair with a loss may be saved or lost. So its resend is neither applied nor acknowledged.

var errWriteBeforeLoss = NewError(ErrOutcomeUnknown, "this call wrote nothing, because an equal one with its key "+
	"preceded a repair that may have lost it; check its rows, and send it with a new key to apply it again")

// listKeysBeforeLosses returns the result of findIdempotencyKey under each former loss mark of collection.
func listKeysBeforeLosses(ctx context.Context, collection *Collection) (callKeys []string) {
	unmarkedKey := findApplicationKey(ctx, collection)
	if unmarkedKey == "" {
		return nil
	}
	for _, mark := range catalog.ListFormerLossMarks(collection.GetCollection()) {
		callKeys = append(callKeys, mark+unmarkedKey)
	}
	return callKeys
}

// checkWritesBeforeLosses returns errWriteBeforeLoss if a log has a part of the call under a former loss mark. The key
// column of mutation is empty for automatic keys.
func (s *Server) checkWritesBeforeLosses(ctx context.Context, collection *Collection, mutation record.Mutation) error {
	name := GetRequestedName(collection)
	if lookup, isLookup := s.backend.(*lookupBackend); isLookup {
		name = lookup.formerName
	}
	for _, callKey := range listKeysBeforeLosses(ctx, collection) {
		id := deriveResendID(callKey, collection, mutation)
		request := &WriteRequest{Collection: collection, Mutation: mutation, ResendID: id}
		if mutation.Rows.Keys().Len() == 0 {
			// The hash of id selects the log of automatic keys, and any FirstAutomaticID matches the logged one.
			request.Rows, request.FirstAutomaticID = column.Batch{{Width: len(id), Data: id[:]}}, 1
		}
		isLogged, err := s.hasLoggedPart(ctx, request, name)
		if err != nil {
			return err
		}
		if isLogged {
			return errWriteBeforeLoss
		}
	}
	return nil
}
