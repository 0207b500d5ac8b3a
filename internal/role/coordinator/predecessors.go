package coordinator

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// storePredecessors requires the slot. A swap of the directory must follow, so that the proxies read the record.
func (e *catalogEditor) storePredecessors(ctx context.Context, collectionID uint64, name string) error {
	// A repeated alias change must not increase the name's version.
	if e.mirror.GetDirectory().GetAliases()[name] == collectionID {
		return nil
	}
	predecessors, err := e.mirror.ListPredecessors(ctx, name)
	if err != nil {
		return err
	}
	record, previous := e.mirror.GetCollection(collectionID), e.mirror.FindLastPredecessor(name, predecessors)
	addPredecessors := func(record *seguepb.CollectionRecord) error {
		err := catalog.AddPredecessors(record, name, predecessors)
		catalog.InheritSchemaRevision(record, previous, name)
		return err
	}
	// An update of a damaged record would fail also if it changed nothing.
	if record == nil || errors.Is(addPredecessors(proto.CloneOf(record)), catalog.ErrUnchanged) {
		return nil
	}
	delete(e.publishedIDs, collectionID)
	_, err = e.mirror.UpdateCollection(ctx, collectionID, addPredecessors)
	return err
}
