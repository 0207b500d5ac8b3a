package verify

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
)

const (
	// catalogSendDelay leaves time for a drop, a creation and an insert before an abandoned call arrives.
	catalogSendDelay = 2 * time.Second
	// catalogCallTimeout is the time between the arrival of an abandoned call and that of its cancellation.
	catalogCallTimeout = 400 * time.Millisecond
)

// newUncountedWrite returns an ordered write that the liveness rule ignores.
func (w *workload) newUncountedWrite(kind history.Kind, t table, rows []history.Row, detail string) *history.Operation {
	operation := w.newWrite(kind, t.name, rows)
	operation.Ordered, operation.Uncounted, operation.Detail = true, true, detail
	return operation
}

// scanUncounted reads consecutive slots of t strongly, and records that as a read of collectionName.
func (w *workload) scanUncounted(
	ctx context.Context, sender rowClient, t table, collectionName string, rows []history.Row,
) error {
	operation := newScan(collectionName, true, rows[0].Slot, rows[len(rows)-1].Slot+1)
	operation.Uncounted, operation.Detail = true, "of "+t.name
	return w.sendRead(ctx, sender, t, operation, formatRangeFilter(operation.FirstSlot, operation.EndSlot), nil)
}

// writeAfterTimeout lets a write time out on a slow connection, and then writes the same keys on another one. The
// first request, or its acknowledgement of the proxy's PING, arrives before, during or after the second write.
func (w *workload) writeAfterTimeout(ctx context.Context, random *rand.Rand, rows []history.Row) error {
	t := w.scripted.table
	if random.IntN(4) > 0 {
		if err := w.sendPut(ctx, w.client, t, w.newUncountedWrite(history.KindPut, t, rows, ""), true); err != nil {
			return err
		}
	}
	sendDelay := drawDuration(random, 100*time.Millisecond, 300*time.Millisecond)
	first, err := w.client.dialSlowClient(ctx, random.IntN(len(w.client.connections)), sendDelay)
	if err != nil {
		return err
	}
	defer first.close()
	secondDelay := drawElement(random, 0, sendDelay/3)
	second, err := w.client.dialSlowClient(ctx, random.IntN(len(w.client.connections)), secondDelay)
	if err != nil {
		return err
	}
	defer second.close()
	limited, cancel := context.WithTimeout(ctx, drawDuration(random, 0, 2*sendDelay))
	defer cancel()
	_ = w.sendOrderedWrite(limited, random, first, rows, "with a short timeout")
	err = w.sendOrderedWrite(ctx, random, second, rows, "after a timeout")
	syncutil.Sleep(ctx, sendDelay)
	return err
}

// sendOrderedWrite sends an upsert, a delete by key or a delete by filter of consecutive slots of w.scripted.
func (w *workload) sendOrderedWrite(
	ctx context.Context, random *rand.Rand, sender rowClient, rows []history.Row, detail string,
) error {
	t := w.scripted.table
	if random.IntN(2) == 0 {
		return w.sendPut(ctx, sender, t, w.newUncountedWrite(history.KindPut, t, rows, detail), true)
	}
	filter := t.formatKeyFilter(rows)
	if random.IntN(3) > 0 {
		filter, detail = formatRangeFilter(rows[0].Slot, rows[len(rows)-1].Slot+1), "by filter "+detail
	}
	return w.sendDelete(ctx, sender, t, w.newUncountedWrite(history.KindDelete, t, rows, detail), filter)
}

// abandonCatalogCall sends call twice on a slow connection, and runs sendLaterCalls when both have timed out. One
// request is then in transit, and so is the other's acknowledgement of the PING. It returns after their arrival.
func (w *workload) abandonCatalogCall(
	ctx context.Context, random *rand.Rand, call func(context.Context, *client) error, sendLaterCalls func() error,
) error {
	slow, err := w.client.dialSlowClient(ctx, random.IntN(len(w.client.connections)), catalogSendDelay)
	if err != nil {
		return err
	}
	defer slow.close()
	limited, cancel := context.WithTimeout(ctx, catalogSendDelay+catalogCallTimeout)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { _ = call(limited, slow.client) })
	syncutil.Sleep(ctx, catalogSendDelay)
	_ = call(limited, slow.client)
	group.Wait()
	arrivalTime := time.Now().Add(catalogSendDelay)
	if err := sendLaterCalls(); err != nil {
		return err
	}
	syncutil.Sleep(ctx, time.Until(arrivalTime))
	return nil
}

// alterAliasAfterTimeout requires that an abandoned alias change does not undo a later one.
func (w *workload) alterAliasAfterTimeout(ctx context.Context, random *rand.Rand) error {
	if w.writesPaused.Load() {
		return errWritesPaused
	}
	alias := table{name: w.allocateName("late_alias"), keyType: int64Key}
	if err := w.client.createAlias(ctx, alias.name, w.scripted.name); err != nil {
		return err
	}
	defer func() { _ = w.client.dropAlias(ctx, alias.name) }()
	selectIdle := func(ctx context.Context, c *client) error {
		return c.alterAlias(ctx, alias.name, w.collections[0].name)
	}
	selectScripted := func() error { return w.client.alterAlias(ctx, alias.name, w.scripted.name) }
	if err := w.abandonCatalogCall(ctx, random, selectIdle, selectScripted); err != nil {
		return err
	}
	return w.scanUncounted(ctx, w.client, alias, w.scripted.name, listSlots(0, 4))
}

// createAfterDropTimeout requires that an abandoned drop does not remove the next collection of its name.
func (w *workload) createAfterDropTimeout(ctx context.Context, random *rand.Rand) error {
	if w.writesPaused.Load() {
		return errWritesPaused
	}
	// The name does not begin with w.prefix, so that dropUnused keeps the collection during this script.
	t, rows := table{name: "late_" + w.allocateName("drop")}, listSlots(0, 4)
	defer w.abandonedNames.Store(t.name, true)
	if err := w.client.createCollection(ctx, t, 1); err != nil {
		return err
	}
	dropCollection := func(ctx context.Context, c *client) error { return c.dropCollection(ctx, t.name) }
	err := w.abandonCatalogCall(ctx, random, dropCollection, func() error {
		if err := dropCollection(ctx, w.client); err != nil {
			return err
		}
		if err := w.client.createCollection(ctx, t, 1); err != nil {
			return err
		}
		return w.sendPut(ctx, w.client, t, w.newUncountedWrite(history.KindPut, t, rows, "after a drop"), false)
	})
	if err != nil {
		return err
	}
	// If the collection was dropped, this turns a failed read into missing rows.
	if err := w.client.createCollection(ctx, t, 1); err != nil {
		return err
	}
	return w.scanUncounted(ctx, w.client, t, t.name, rows)
}
