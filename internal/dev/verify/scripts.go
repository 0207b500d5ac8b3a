package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
)

// A script is a sequence of calls that depend on each other. It uses new slots of workload.scripted, which no
// other client writes.

// runWriteScript runs one random script whose writes must take effect in the order of their calls.
func (w *workload) runWriteScript(ctx context.Context, random *rand.Rand) {
	if w.writesPaused.Load() {
		return
	}
	rows := w.scripted.allocateSlots(1 + random.Int64N(8))
	if random.IntN(4) == 0 {
		w.upsertDuringFilterDelete(ctx, random, rows)
	} else {
		w.writeWithResends(ctx, random, rows)
	}
	w.readRange(ctx, random, w.scripted, true, rows[0].Slot, rows[len(rows)-1].Slot+1)
}

func (w *workload) newOrderedWrite(kind history.Kind, rows []history.Row) *history.Operation {
	operation := w.newWrite(kind, w.scripted.name, rows)
	operation.Ordered = true
	return operation
}

// writeWithResends writes the same keys a few times in a row. No attempt that the client abandoned may
// follow a later write.
func (w *workload) writeWithResends(ctx context.Context, random *rand.Rand, rows []history.Row) {
	sdk := &resendingClient{client: w.client, random: random}
	for range 2 + random.IntN(3) {
		if random.IntN(2) == 0 {
			_ = w.sendPut(ctx, sdk, w.scripted.table, w.newOrderedWrite(history.KindPut, rows), true)
		} else {
			operation := w.newOrderedWrite(history.KindDelete, rows)
			_ = w.sendDelete(ctx, sdk, w.scripted.table, operation, w.scripted.formatKeyFilter(rows))
		}
	}
}

// upsertDuringFilterDelete moves rows out of the filter of a concurrent delete. In either order of the two,
// these rows exist afterwards and the others do not, which is the result of the order of their calls.
func (w *workload) upsertDuringFilterDelete(ctx context.Context, random *rand.Rand, rows []history.Row) {
	t := w.scripted.table
	if w.sendPut(ctx, w.client, t, w.newOrderedWrite(history.KindPut, rows), true) != nil {
		return
	}
	filter := formatRangeFilter(rows[0].Slot, rows[len(rows)-1].Slot+1)
	filter += fmt.Sprintf(" and %s <= %d", versionField, w.lastVersion.Load())
	deletion := w.newOrderedWrite(history.KindDelete, rows)
	upsert := w.newOrderedWrite(history.KindPut, rows[random.IntN(len(rows)):])
	deletion.Detail, upsert.Detail = "by filter", "during a delete by filter"
	deleter, upserter := w.drawClient(random), w.drawClient(random)
	upsertDelay := drawDuration(random, time.Microsecond, 3*time.Millisecond)
	var group sync.WaitGroup
	_ = w.recordRequest(deletion, func() error {
		group.Go(func() {
			syncutil.Sleep(ctx, upsertDelay)
			_ = w.sendPut(ctx, upserter, t, upsert, true)
		})
		return deleter.deleteRows(ctx, t, deletion, filter)
	})
	group.Wait()
}

// switchAlias moves a new alias from the idle collection to the scripted one. It then uses the alias through every
// endpoint, and records each call as one of the scripted collection. After a failure the alias is abandoned, because
// the change may still arrive.
func (w *workload) switchAlias(ctx context.Context, random *rand.Rand) {
	alias := table{name: w.allocateName("alias"), keyType: int64Key}
	if w.writesPaused.Load() || w.client.createAlias(ctx, alias.name, w.collections[0].name) != nil {
		return
	}
	defer func() { _ = w.client.dropAlias(ctx, alias.name) }()
	_ = w.scanThroughAlias(ctx, w.client, alias, w.collections[0], true)
	syncutil.Sleep(ctx, drawDuration(random, 0, 2*time.Second))
	if w.client.alterAlias(ctx, alias.name, w.scripted.name) != nil {
		return
	}
	var group sync.WaitGroup
	for index, rest := range w.restClients {
		endpoint := drawElement[rowClient](random, w.client.selectEndpoint(index), rest)
		group.Go(func() {
			operation := w.newWrite(history.KindPut, w.scripted.name, w.scripted.allocateSlots(2))
			operation.Detail = "through " + alias.name
			_ = w.sendPut(ctx, endpoint, alias, operation, false)
		})
		group.Go(func() { _ = w.scanThroughAlias(ctx, endpoint, alias, w.scripted, true) })
		group.Go(func() {
			if syncutil.Sleep(ctx, history.MaxStaleness) {
				_ = w.scanThroughAlias(ctx, endpoint, alias, w.scripted, false)
			}
		})
	}
	group.Wait()
}

func (w *workload) scanThroughAlias(
	ctx context.Context, endpoint rowClient, alias table, target *collection, strong bool,
) error {
	const slotCount = 4
	operation := newScan(target.name, strong, 0, slotCount)
	operation.Detail = "through " + alias.name
	return w.sendRead(ctx, endpoint, alias, operation, formatRangeFilter(0, slotCount), nil)
}
