package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
)

// newWriteScript returns a script that calls writeRows with new slots of w.scripted, which no other client writes,
// and then reads them.
func (w *workload) newWriteScript(
	name string, rate float64, writeRows func(context.Context, *rand.Rand, []history.Row) error,
) *script {
	return &script{name: name, rate: rate, run: func(ctx context.Context, random *rand.Rand) error {
		if w.writesPaused.Load() {
			return errWritesPaused
		}
		rows := w.scripted.allocateSlots(1 + random.Int64N(8))
		err := writeRows(ctx, random, rows)
		w.readRange(ctx, random, w.scripted, true, rows[0].Slot, rows[len(rows)-1].Slot+1)
		return err
	}}
}

func (w *workload) newOrderedWrite(kind history.Kind, rows []history.Row) *history.Operation {
	operation := w.newWrite(kind, w.scripted.name, rows)
	operation.Ordered = true
	return operation
}

// writeWithResends writes the same keys a few times in a row. No attempt that the client abandoned may
// follow a later write.
func (w *workload) writeWithResends(ctx context.Context, random *rand.Rand, rows []history.Row) (err error) {
	sdk := &resendingClient{client: w.client, random: random}
	for range 2 + random.IntN(3) {
		if random.IntN(2) == 0 {
			err = w.sendPut(ctx, sdk, w.scripted.table, w.newOrderedWrite(history.KindPut, rows), true)
		} else {
			operation := w.newOrderedWrite(history.KindDelete, rows)
			err = w.sendDelete(ctx, sdk, w.scripted.table, operation, w.scripted.formatKeyFilter(rows))
		}
	}
	return err
}

// formatVersionFilter matches the existing versions of consecutive rows, and no later ones.
func (w *workload) formatVersionFilter(rows []history.Row) string {
	filter := formatRangeFilter(rows[0].Slot, rows[len(rows)-1].Slot+1)
	return fmt.Sprintf("%s and %s <= %d", filter, versionField, w.lastVersion.Load())
}

// upsertDuringFilterDelete moves rows out of the filter of a concurrent delete. In either order of the two,
// these rows exist afterwards and the others do not, which is the result of the order of their calls.
func (w *workload) upsertDuringFilterDelete(ctx context.Context, random *rand.Rand, rows []history.Row) error {
	t := w.scripted.table
	if err := w.sendPut(ctx, w.client, t, w.newOrderedWrite(history.KindPut, rows), true); err != nil {
		return err
	}
	filter := w.formatVersionFilter(rows)
	deletion := w.newOrderedWrite(history.KindDelete, rows)
	upsert := w.newOrderedWrite(history.KindPut, rows[random.IntN(len(rows)):])
	deletion.Detail, upsert.Detail = "by filter", "during a delete by filter"
	deleter, upserter := w.drawClient(random), w.drawClient(random)
	upsertDelay := drawDuration(random, time.Microsecond, 3*time.Millisecond)
	var group sync.WaitGroup
	err := w.recordRequest(deletion, func() error {
		group.Go(func() {
			syncutil.Sleep(ctx, upsertDelay)
			_ = w.sendPut(ctx, upserter, t, upsert, true)
		})
		return deleter.deleteRows(ctx, t, deletion, filter)
	})
	group.Wait()
	return err
}

// sendRESTCalls writes, reads and deletes new rows through REST.
func (w *workload) sendRESTCalls(ctx context.Context, random *rand.Rand) error {
	rest, t, rows := drawElement(random, w.restClients...), w.scripted.table, w.scripted.allocateSlots(2)
	return errors.Join(
		w.putRows(ctx, rest, w.scripted, rows, false),
		w.scanUncounted(ctx, rest, t, t.name, rows),
		w.sendDelete(ctx, rest, t, w.newWrite(history.KindDelete, t.name, rows), t.formatKeyFilter(rows)))
}

// switchAlias moves a new alias from the idle collection to the scripted one. It then uses the alias through every
// endpoint, and records each call as one of the scripted collection. After a failure the alias is abandoned, because
// the change may still arrive. It succeeds if every call through one endpoint does.
func (w *workload) switchAlias(ctx context.Context, random *rand.Rand) error {
	if w.writesPaused.Load() {
		return errWritesPaused
	}
	alias := table{name: w.allocateName("alias"), keyType: int64Key}
	if err := w.client.createAlias(ctx, alias.name, w.collections[0].name); err != nil {
		return err
	}
	defer func() { _ = w.client.dropAlias(ctx, alias.name) }()
	_ = w.scanThroughAlias(ctx, w.client, alias, w.collections[0], true)
	syncutil.Sleep(ctx, drawDuration(random, 0, 2*time.Second))
	if err := w.client.alterAlias(ctx, alias.name, w.scripted.name); err != nil {
		return err
	}
	endpointErrors := make([]error, len(w.restClients))
	var group sync.WaitGroup
	for index, rest := range w.restClients {
		endpoint := drawElement[rowClient](random, w.client.selectEndpoint(index), rest)
		group.Go(func() { endpointErrors[index] = w.useAlias(ctx, endpoint, alias) })
	}
	group.Wait()
	if slices.Contains(endpointErrors, nil) {
		return nil
	}
	return errors.Join(endpointErrors...)
}

// useAlias writes and reads through an alias that has just moved to the scripted collection.
func (w *workload) useAlias(ctx context.Context, endpoint rowClient, alias table) error {
	var writeError, strongReadError error
	var group sync.WaitGroup
	group.Go(func() {
		operation := w.newWrite(history.KindPut, w.scripted.name, w.scripted.allocateSlots(2))
		operation.Detail = "through " + alias.name
		writeError = w.sendPut(ctx, endpoint, alias, operation, false)
	})
	group.Go(func() { strongReadError = w.scanThroughAlias(ctx, endpoint, alias, w.scripted, true) })
	syncutil.Sleep(ctx, history.MaxStaleness)
	boundedReadError := w.scanThroughAlias(ctx, endpoint, alias, w.scripted, false)
	group.Wait()
	return errors.Join(writeError, strongReadError, boundedReadError)
}

func (w *workload) scanThroughAlias(
	ctx context.Context, endpoint rowClient, alias table, target *collection, strong bool,
) error {
	const slotCount = 4
	operation := newScan(target.name, strong, 0, slotCount)
	operation.Detail = "through " + alias.name
	return w.sendRead(ctx, endpoint, alias, operation, formatRangeFilter(0, slotCount), nil)
}
