package verify

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/segue-db/segue/internal/dev/history"
)

// selectSlots returns up to count distinct slots that are at least minSlot.
func (w *workload) selectSlots(random *rand.Rand, c *collection, count, minSlot int64) (rows []history.Row) {
	// A quarter of the rows are hot by default. The checker's time is exponential in the concurrent writes of a slot,
	// so their rate does not grow with the load.
	rowsPerHotRow := max(
		4,
		4*w.config.WriteRate*float64(w.config.BatchRowCount)/(defaultWriteRate*defaultBatchRowCount),
	)
	for range count {
		row := history.Row{Slot: minSlot + random.Int64N(c.endSlot.Load()-minSlot)}
		if random.Float64()*rowsPerHotRow < 1 {
			row.Slot = permanentSlotCount + random.Int64N(hotSlotCount)
		}
		if !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	return rows
}

// newWrite returns a put with new versions, or a delete. It does not change rows.
func (w *workload) newWrite(kind history.Kind, collectionName string, rows []history.Row) *history.Operation {
	operation := &history.Operation{Kind: kind, Collection: collectionName, Rows: slices.Clone(rows)}
	if kind == history.KindPut {
		for i := range operation.Rows {
			operation.Rows[i].Version = w.lastVersion.Add(1)
		}
	}
	return operation
}

func (w *workload) sendPut(
	ctx context.Context, sender rowClient, t table, operation *history.Operation, upsert bool,
) error {
	return w.recordRequest(operation, func() error { return sender.putRows(ctx, t, operation, upsert) })
}

func (w *workload) sendDelete(
	ctx context.Context, sender rowClient, t table, operation *history.Operation, filter string,
) error {
	return w.recordRequest(operation, func() error { return sender.deleteRows(ctx, t, operation, filter) })
}

// putRows writes new versions of rows, and keeps their automatic keys for later deletes.
func (w *workload) putRows(
	ctx context.Context, sender rowClient, c *collection, rows []history.Row, upsert bool,
) error {
	operation := w.newWrite(history.KindPut, c.name, rows)
	err := w.sendPut(ctx, sender, c.table, operation, upsert)
	if err == nil && c.keyType == autoKey {
		for _, row := range operation.Rows {
			c.autoIDs.Store(row.Slot, row.AutoID)
		}
	}
	return err
}

// drawBlindWriter returns a client for a write that reads nothing. Some resend it with an idempotency key, so
// it must still be applied at most once.
func (w *workload) drawBlindWriter(random *rand.Rand) rowClient {
	if random.IntN(8) == 0 {
		return &resendingClient{client: w.client, random: random, idempotencyKey: w.allocateName("key")}
	}
	return w.drawClient(random)
}

// sendWrite sends one random write, and often reads it back at once.
func (w *workload) sendWrite(ctx context.Context, random *rand.Rand) {
	if w.writesPaused.Load() {
		return
	}
	c := w.collections[1+random.IntN(len(w.collections)-2)]
	// The batches are uneven: each of six powers of two is equally likely as their bound.
	maxShift := bits.Len(defaultBatchRowCount)
	rowCount := 1 + random.Int64N(int64(w.config.BatchRowCount>>random.IntN(maxShift)))
	var rows []history.Row
	switch choice := random.IntN(100); {
	case choice < 4:
		firstSlot := w.selectSlots(random, c, 1, permanentSlotCount)[0].Slot
		rows = listSlots(firstSlot, firstSlot+rowCount)
		operation := w.newWrite(history.KindDelete, c.name, rows)
		_ = w.sendDelete(
			ctx,
			w.drawClient(random),
			c.table,
			operation,
			formatRangeFilter(firstSlot, firstSlot+rowCount),
		)
	case choice < 30:
		for _, row := range w.selectSlots(random, c, rowCount, permanentSlotCount) {
			if autoID, known := c.autoIDs.Load(row.Slot); known {
				row.AutoID = autoID.(int64)
			} else if c.keyType == autoKey {
				continue
			}
			rows = append(rows, row)
		}
		if len(rows) == 0 {
			return
		}
		operation := w.newWrite(history.KindDelete, c.name, rows)
		_ = w.sendDelete(ctx, w.drawBlindWriter(random), c.table, operation, c.formatKeyFilter(rows))
	case choice < 65 || c.keyType == autoKey:
		rows = c.allocateSlots(rowCount)
		_ = w.putRows(ctx, w.drawBlindWriter(random), c, rows, false)
	default:
		rows = w.selectSlots(random, c, rowCount, 0)
		_ = w.putRows(ctx, w.drawBlindWriter(random), c, rows, random.IntN(3) > 0)
	}
	slot := rows[random.IntN(len(rows))].Slot
	c.recentSlot.Store(slot)
	if random.IntN(2) == 0 {
		w.readRange(ctx, random, c, true, slot, slot+rowCount)
	}
}
