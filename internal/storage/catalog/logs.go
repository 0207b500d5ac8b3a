package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
)

func formatLogRepairAttribute(log uint32) string { return fmt.Sprintf("catalog.log_repair.%d", log) }

// GetLogRepairMark returns a value that changes before each repair that loses records of a log, or nil.
func GetLogRepairMark(record *seguepb.CollectionRecord, log uint32) []byte {
	return record.GetAttributes()[formatLogRepairAttribute(log)]
}

// MarkLogRepair changes the repair mark of each collection with a shard on log. Their replicas then reload, also
// those that cannot reach the log's owner and have applied a lost chunk. losesRecords selects those that also get a loss mark.
func (m *Mirror) MarkLogRepair(ctx context.Context, log uint32, losesRecords func(collectionID uint64) bool) error {
	defer m.lossMarks.swapCount.Add(1)
	mark := []byte(rand.Text())
	setMark := func(record *seguepb.CollectionRecord) error {
		if record.Attributes == nil {
			record.Attributes = map[string][]byte{}
		}
		if losesRecords(record.GetId()) {
			ChangeLossMark(record)
		}
		record.Attributes[formatLogRepairAttribute(log)] = mark
		return nil
	}
	var group errgroup.Group
	group.SetLimit(recordConcurrency)
	for _, collectionID := range m.listCollectionsOfLog(log) {
		group.Go(func() error {
			_, err := m.UpdateCollection(ctx, collectionID, setMark)
			return err
		})
	}
	return group.Wait()
}

// listCollectionsOfLog returns the named collections that have a shard on log.
func (m *Mirror) listCollectionsOfLog(log uint32) (collectionIDs []uint64) {
	isOnLog := func(shard *seguepb.Shard) bool { return shard.GetLog() == log }
	for _, collectionID := range m.GetDirectory().GetCollections() {
		if slices.ContainsFunc(m.GetCollection(collectionID).GetShards(), isOnLog) {
			collectionIDs = append(collectionIDs, collectionID)
		}
	}
	return collectionIDs
}
