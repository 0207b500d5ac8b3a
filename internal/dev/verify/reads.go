package verify

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/segue-db/segue/internal/dev/history"
)

func newScan(collectionName string, strong bool, firstSlot, endSlot int64) *history.Operation {
	return &history.Operation{
		Kind: history.KindScan, Collection: collectionName, Strong: strong, FirstSlot: firstSlot, EndSlot: endSlot,
	}
}

// newCount returns a count of all rows.
func newCount(collectionName string, strong bool) *history.Operation {
	return &history.Operation{
		Kind:       history.KindCount,
		Collection: collectionName,
		Strong:     strong,
		EndSlot:    math.MaxInt64,
	}
}

// drawQuery returns the vector of a written row.
func (w *workload) drawQuery(random *rand.Rand) []float32 {
	return getVector(random.Int64N(w.lastVersion.Load()))
}

// sendRead performs and records a read. Only a search needs query.
func (w *workload) sendRead(
	ctx context.Context, sender rowClient, t table, operation *history.Operation, filter string, query []float32,
) error {
	return w.recordRequest(operation, func() error {
		if operation.Kind == history.KindSearch {
			return sender.searchRows(ctx, t, operation, filter, query)
		}
		return sender.queryRows(ctx, t, operation, filter)
	})
}

// readRange reads a range of slots with a random API call that has a complete answer.
func (w *workload) readRange(
	ctx context.Context, random *rand.Rand, c *collection, strong bool, firstSlot, endSlot int64,
) {
	operation, filter := newScan(c.name, strong, firstSlot, endSlot), formatRangeFilter(firstSlot, endSlot)
	if c.hasFeatures && random.IntN(2) == 0 {
		w.readRangeByFeature(ctx, random, c.table, operation)
		return
	}
	switch random.IntN(5) {
	case 0, 1:
		// The limit leaves room for a duplicate.
		operation.Kind, operation.Limit = history.KindSearch, endSlot-firstSlot+1
	case 2:
		operation.Kind = history.KindCount
	case 3:
		if c.keyType != autoKey {
			filter, operation.Detail = c.formatKeyFilter(listSlots(firstSlot, endSlot)), "by key"
		}
	}
	_ = w.sendRead(ctx, w.drawClient(random), c.table, operation, filter, w.drawQuery(random))
}

func (w *workload) sendRandomRead(ctx context.Context, random *rand.Rand) {
	c, strong := w.collections[random.IntN(len(w.collections))], random.IntN(3) == 0
	operation, filter := newCount(c.name, strong), ""
	firstSlot := random.Int64N(c.endSlot.Load())
	switch choice := random.IntN(100); {
	case choice < 15:
		operation.Kind, operation.Limit = history.KindSearch, 10<<random.IntN(3)
	case choice < 20:
	case choice < 35:
		operation.EndSlot, filter = permanentSlotCount, formatRangeFilter(0, permanentSlotCount)
	case choice < 42:
		// The filter matches more rows than the limit, at any selectivity.
		operation.Kind, operation.Limit = history.KindSearch, 10<<random.IntN(3)
		operation.FirstSlot, operation.EndSlot = firstSlot, firstSlot+operation.Limit+c.endSlot.Load()>>random.IntN(7)
		filter = formatRangeFilter(operation.FirstSlot, operation.EndSlot)
	case choice < 45:
		w.readRange(ctx, random, c, strong, firstSlot/2, firstSlot/2+minSlotCount)
		return
	case choice < 62:
		w.readRange(ctx, random, c, strong, permanentSlotCount, permanentSlotCount+hotSlotCount)
		return
	case choice < 77:
		firstSlot = c.recentSlot.Load()
		fallthrough
	default:
		w.readRange(ctx, random, c, strong, firstSlot, firstSlot+1+random.Int64N(64))
		return
	}
	_ = w.sendRead(ctx, w.drawClient(random), c.table, operation, filter, w.drawQuery(random))
}
