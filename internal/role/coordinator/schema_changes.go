package coordinator

import (
	"context"
	"maps"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A schema changes in the record, then its epoch rises in the directory, and then a barrier makes each log refuse the
// appends of earlier epochs. See journal/control/schema-changes.md.

// applySchemaChange is schema.ApplyChange with the checks of a creation. change may be nil.
func (e *catalogEditor) applySchemaChange(
	ctx context.Context, record *seguepb.CollectionRecord, change *seguepb.SchemaChange, names []string,
) error {
	if change == nil {
		return nil
	}
	fieldCount := len(record.GetSchema().GetFields())
	if err := schema.ApplyChange(record, change, e.expiry.prepareSchemaChange(ctx, record, change)...); err != nil {
		return newInvalidError("%v", err)
	}
	if field := change.GetAddedField(); field != nil && len(record.GetSchema().GetFields()) > fieldCount {
		catalog.RecordAddedField(record, names, field.GetName())
	}
	return validateSchema(record.GetSchema())
}

// listCurrentNames returns the name and the aliases of a collection.
func listCurrentNames(directory *seguepb.Directory, collectionID uint64) []string {
	return append(
		catalog.ListAliases(directory.GetAliases(), collectionID),
		findCollectionName(directory, collectionID),
	)
}

// listSchemaEpochs returns what Directory.schema_epochs should be. No entry decreases, so that it reveals an
// outdated record.
func (e *catalogEditor) listSchemaEpochs() map[uint64]uint64 {
	directory, epochs := e.mirror.GetDirectory(), map[uint64]uint64{}
	for _, collectionID := range directory.GetCollections() {
		epoch := directory.GetSchemaEpochs()[collectionID]
		if epoch = max(epoch, e.mirror.GetCollection(collectionID).GetSchema().GetEpoch()); epoch > 0 {
			epochs[collectionID] = epoch
		}
	}
	return epochs
}

// publishSchemaEpochs requires the slot. It completes the changes that a failed call or an earlier leader has stored
// only in a record. A barrier must follow.
func (e *catalogEditor) publishSchemaEpochs(ctx context.Context) error {
	if e.hasCurrentSchemaEpochs() {
		return nil
	}
	return e.raiseDirectoryRevision(ctx)
}

func (e *catalogEditor) hasCurrentSchemaEpochs() bool {
	return maps.Equal(e.listSchemaEpochs(), e.mirror.GetDirectory().GetSchemaEpochs())
}

// finishSchemaChanges requires the slot, and precedes a change. A partition is usable before the barrier of its
// creation, so an outdated proxy could otherwise acknowledge rows in a dropped one of the same name.
func (e *catalogEditor) finishSchemaChanges(ctx context.Context) error {
	if err := e.publishSchemaEpochs(ctx); err != nil {
		return err
	}
	return e.finishNameChanges(ctx)
}
