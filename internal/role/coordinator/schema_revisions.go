package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// findMissingSchemaRevision returns the ID of the collection of name if it needs a schema revision, and otherwise 0.
func (e *catalogEditor) findMissingSchemaRevision(name string) uint64 {
	directory := e.mirror.GetDirectory()
	collectionID := cmp.Or(directory.GetAliases()[name], directory.GetCollections()[name])
	record := e.mirror.GetCollection(collectionID)
	if len(catalog.ListAddedFields(record, name)) == 0 || e.mirror.CheckIntact(collectionID) != nil {
		return 0
	}
	// A stored revision can exceed that of a directory that was restored from a backup.
	revision, isFound := catalog.FindSchemaRevision(record, name)
	if isFound && revision <= directory.GetHeader().GetRevision() {
		return 0
	}
	return collectionID
}

// storeSchemaRevision requires the slot, and follows the swap that has moved name, whose revision is unknown before.
// A failure does not fail that move: the proxies refuse the dependent writes until storeMissingSchemaRevisions.
func (e *catalogEditor) storeSchemaRevision(ctx context.Context, name string) {
	collectionID := e.findMissingSchemaRevision(name)
	if collectionID == 0 {
		return
	}
	revision := e.mirror.GetDirectory().GetHeader().GetRevision()
	delete(e.publishedIDs, collectionID)
	_, err := e.mirror.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		catalog.SetSchemaRevision(record, name, revision)
		return nil
	})
	if err == nil {
		err = e.publishSettings(ctx, collectionID)
	}
	if err != nil {
		e.scheduler.logger.Debug("cannot store a schema revision", "name", name, "error", err)
	}
}

// storeMissingSchemaRevisions stores those that failed calls and leaders of d58eb88 have omitted.
func (e *catalogEditor) storeMissingSchemaRevisions(ctx context.Context) error {
	directory := e.mirror.GetDirectory()
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(directory.GetAliases())), maps.Keys(directory.GetCollections())) {
		if e.findMissingSchemaRevision(name) == 0 {
			continue
		}
		err := e.runExclusively(ctx, func(ctx context.Context) error {
			e.storeSchemaRevision(ctx, name)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
