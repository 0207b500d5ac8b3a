package coordinator

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// listPredecessors requires the slot. It returns the records of the collections that are known to have had name.
func (e *catalogEditor) listPredecessors(ctx context.Context, name string) ([]*seguepb.CollectionRecord, error) {
	records, err := e.mirror.ListNameReleases(ctx, name)
	for _, dropped := range e.listDropsOfName(name) {
		if record := e.mirror.GetCollection(dropped.ID); record != nil {
			records = append(records, record)
		}
	}
	return records, err
}

// storePredecessors requires the slot. A swap of the directory must follow, so that the proxies read the record.
func (e *catalogEditor) storePredecessors(ctx context.Context, collectionID uint64, name string) error {
	// A repeated alias change must not increase the name's version.
	if e.mirror.GetDirectory().GetAliases()[name] == collectionID {
		return nil
	}
	predecessors, err := e.listPredecessors(ctx, name)
	if err != nil {
		return err
	}
	record := e.mirror.GetCollection(collectionID)
	addPredecessors := func(record *seguepb.CollectionRecord) error {
		return catalog.AddPredecessors(record, name, predecessors)
	}
	// An update of a damaged record would fail also if it changed nothing.
	if record == nil || errors.Is(addPredecessors(proto.CloneOf(record)), catalog.ErrUnchanged) {
		return nil
	}
	delete(e.publishedIDs, collectionID)
	_, err = e.mirror.UpdateCollection(ctx, collectionID, addPredecessors)
	return err
}
