package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

func locateLogEnd(log uint32) location {
	return location{key: fmt.Sprintf("%slog-ends/%d", ShadowsPrefix, log), kind: format.KindCounter}
}

// ReadLogEnd returns the stored lower bound of a log's end, or 0 if that is absent or corrupt.
func (c *Catalog) ReadLogEnd(ctx context.Context, log uint32) (uint64, error) {
	counter, err := readExisting[*seguepb.CounterRecord](ctx, c, locateLogEnd(log))
	if IsUnreadable(err) {
		return 0, nil
	}
	return counter.GetValue(), err
}

// RaiseLogEnd stores that every chunk below end has existed. That reveals the loss of a log's last chunks.
func (c *Catalog) RaiseLogEnd(ctx context.Context, log uint32, end uint64) error {
	stored, err := c.load(ctx, locateLogEnd(log))
	if err != nil && !IsUnreadable(err) {
		return err
	}
	_, err = c.swap(ctx, locateLogEnd(log), stored, 0, func(next Record) error {
		counter := next.(*seguepb.CounterRecord)
		counter.Value = max(counter.GetValue(), end)
		return nil
	})
	return err
}

func formatLogRepairAttribute(log uint32) string { return fmt.Sprintf("catalog.log_repair.%d", log) }

// GetLogRepairMark returns a value that changes before each repair that loses records of a log, or nil.
func GetLogRepairMark(record *seguepb.CollectionRecord, log uint32) []byte {
	return record.GetAttributes()[formatLogRepairAttribute(log)]
}

// MarkLogRepair changes the repair mark of each collection with a shard on log. Their replicas then reload, also
// those that cannot reach the log's owner and have applied a lost chunk.
func (m *Mirror) MarkLogRepair(ctx context.Context, log uint32) error {
	mark := []byte(rand.Text())
	setMark := func(record *seguepb.CollectionRecord) error {
		if record.Attributes == nil {
			record.Attributes = map[string][]byte{}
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
