package writepath

import (
	"context"
	"errors"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// Each part of a write is logged under a schema epoch that its owner accepts, and has there the meaning that the client
// has sent. A part that an owner refuses for its epoch can follow writes that began after the change, so the parts that
// other logs have accepted do not exempt it. See journal/log/writes-across-schema-changes.md.

func isSettingsChange(err error) bool {
	return errors.Is(err, milvusapi.ErrStaleName) || errors.Is(err, wal.ErrSchemaOutdated)
}

// prepareNextRead reports whether the write takes a new token and reads again, after an attempt with attemptError.
func (o *writeOperation) prepareNextRead(ctx context.Context, attemptError error, tokenCount int) bool {
	if isSettingsChange(attemptError) {
		return tokenCount < maxTokenCount && o.adoptCurrentSettings(ctx)
	}
	return errors.Is(attemptError, wal.ErrConflict) && o.canRenewToken(tokenCount)
}

// adoptCurrentSettings reports whether the write continues with the collection's current schema epoch. The caller of
// Write repeats a write without a logged part as a whole, unless that would discard the scan of ReadRows.
func (o *writeOperation) adoptCurrentSettings(ctx context.Context) bool {
	if o.request.ReloadCollection == nil || !o.mayBeWritten() && !o.template.DependsOnRead {
		return false
	}
	collection, rows := o.request.ReloadCollection(ctx)
	if collection == nil {
		return false
	}
	reloaded := *o.request
	reloaded.Collection = collection
	if rows != nil {
		reloaded.Rows = rows
	}
	o.request = &reloaded
	// The other requests encode their rows after each read.
	if reloaded.MergeRows == nil && reloaded.ReadRows == nil {
		if _, err := o.encodeParts(ctx, reloaded.Mutation); err != nil {
			return false
		}
	}
	for _, part := range o.listUnloggedParts() {
		part.prepareRequest().SchemaEpoch = collection.GetCollection().GetSchema().GetEpoch()
	}
	return true
}
