package catalog

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	lossMarkAttribute = "catalog.loss_mark"
	// formerLossMarksAttribute has the replaced marks, separated by commas. A collection's first mark is empty.
	formerLossMarksAttribute = "catalog.former_loss_marks"
	maxFormerLossMarkCount   = 64
)

// GetLossMark returns a value that changes before each repair that loses writes of a collection, or "".
func GetLossMark(record *seguepb.CollectionRecord) string {
	return string(record.GetAttributes()[lossMarkAttribute])
}

// ListFormerLossMarks returns the earlier results of GetLossMark, oldest first.
func ListFormerLossMarks(record *seguepb.CollectionRecord) []string {
	if GetLossMark(record) == "" {
		return nil
	}
	return strings.Split(string(record.GetAttributes()[formerLossMarksAttribute]), ",")
}

// ChangeLossMark gives record a new loss mark.
func ChangeLossMark(record *seguepb.CollectionRecord) {
	if record.Attributes == nil {
		record.Attributes = map[string][]byte{}
	}
	marks := append(ListFormerLossMarks(record), GetLossMark(record))
	marks = marks[max(0, len(marks)-maxFormerLossMarkCount):]
	record.Attributes[formerLossMarksAttribute] = []byte(strings.Join(marks, ","))
	record.Attributes[lossMarkAttribute] = []byte(rand.Text())
}

type lossMarkState struct {
	swapCount atomic.Uint64
	listener  func(context.Context)
}

// GetLossMarkSwapCount returns how many attempts to store a loss mark have ended. A failed one may have been applied.
func (m *Mirror) GetLossMarkSwapCount() uint64 { return m.lossMarks.swapCount.Load() }

// SetLossMarkListener makes MarkLoss call listener after it has stored a mark. It must precede any concurrent use of m.
func (m *Mirror) SetLossMarkListener(listener func(context.Context)) { m.lossMarks.listener = listener }

// MarkLoss stores a new loss mark.
func (m *Mirror) MarkLoss(ctx context.Context, collectionID uint64) error {
	_, err := m.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		ChangeLossMark(record)
		return nil
	})
	m.lossMarks.swapCount.Add(1)
	if err == nil && m.lossMarks.listener != nil {
		m.lossMarks.listener(ctx)
	}
	return err
}
