package catalog

import (
	"context"
	"crypto/rand"

	"github.com/segue-db/segue/api/seguepb"
)

const lossMarkAttribute = "catalog.loss_mark"

// GetLossMark returns a value that changes before each repair that loses writes of a collection, or "".
func GetLossMark(record *seguepb.CollectionRecord) string {
	return string(record.GetAttributes()[lossMarkAttribute])
}

// ChangeLossMark gives record a new loss mark.
func ChangeLossMark(record *seguepb.CollectionRecord) {
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	record.Attributes[lossMarkAttribute] = []byte(rand.Text())
}

// MarkLoss stores a new loss mark.
func (m *Mirror) MarkLoss(ctx context.Context, collectionID uint64) error {
	_, err := m.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		ChangeLossMark(record)
		return nil
	})
	return err
}
