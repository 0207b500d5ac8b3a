package wal

import (
	"context"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// directoryView is the set of collections that accept appends. Reads of the directory are serialized,
// so the view never moves back.
type directoryView struct {
	reads         batcher[struct{}]
	collectionIDs atomic.Pointer[map[uint64]bool]
}

func newDirectoryView(ctx context.Context, records *catalog.Catalog) *directoryView {
	view := &directoryView{}
	view.collectionIDs.Store(new(map[uint64]bool))
	view.reads.execute = func() (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, controlTimeout)
		defer cancel()
		directory, err := records.ReadDirectory(ctx)
		if err == nil {
			collectionIDs := make(map[uint64]bool, len(directory.GetCollections()))
			for _, collectionID := range directory.GetCollections() {
				collectionIDs[collectionID] = true
			}
			view.collectionIDs.Store(&collectionIDs)
		}
		return struct{}{}, err
	}
	return view
}

// refresh makes the view at least as new as the directory was at the call.
func (v *directoryView) refresh(ctx context.Context) error {
	_, err := v.reads.getResult(ctx)
	return err
}

func (v *directoryView) hasCollection(collectionID uint64) bool {
	return (*v.collectionIDs.Load())[collectionID]
}

// hasCollections reports whether every record's collection exists. It reads the directory before it
// reports false, because the collection may be new.
func (v *directoryView) hasCollections(ctx context.Context, records []*seguepb.LogRecord) (bool, error) {
	for _, record := range records {
		if !v.hasCollection(record.CollectionId) {
			if err := v.refresh(ctx); err != nil || !v.hasCollection(record.CollectionId) {
				return false, err
			}
		}
	}
	return true, nil
}
