package coordinator

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// recordNameRelease requires the slot. It remembers the collection of a name that a rename or an alias change takes
// away, since the directory does not.
func (e *catalogEditor) recordNameRelease(name string, collectionID uint64) {
	if e.previousIDs == nil || len(e.previousIDs) >= maxTrackedNameCount {
		e.previousIDs = map[string]uint64{}
	}
	if collectionID != 0 {
		e.previousIDs[name] = collectionID
	}
}

// listPredecessors requires the slot. It returns the records of the collections that are known to have had name.
func (e *catalogEditor) listPredecessors(name string) (records []*seguepb.CollectionRecord) {
	collectionIDs := []uint64{e.previousIDs[name]}
	for _, dropped := range e.listDropsOfName(name) {
		collectionIDs = append(collectionIDs, dropped.ID)
	}
	for _, collectionID := range collectionIDs {
		if record := e.mirror.GetCollection(collectionID); record != nil {
			records = append(records, record)
		}
	}
	return records
}

// storePredecessors requires the slot. A swap of the directory must follow, so that the proxies read the record.
func (e *catalogEditor) storePredecessors(ctx context.Context, collectionID uint64, name string) error {
	record, predecessors := e.mirror.GetCollection(collectionID), e.listPredecessors(name)
	addPredecessors := func(record *seguepb.CollectionRecord) error {
		return catalog.AddPredecessors(record, name, predecessors)
	}
	// An update of a damaged record would fail also if it changed nothing.
	if record == nil || errors.Is(addPredecessors(proto.CloneOf(record)), catalog.ErrUnchanged) {
		return nil
	}
	delete(e.publishedIDs, collectionID)
	_, err := e.mirror.UpdateCollection(ctx, collectionID, addPredecessors)
	return err
}
