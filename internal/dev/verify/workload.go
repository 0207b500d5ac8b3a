package verify

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
)

const (
	// The slots below permanentSlotCount are replaced but never deleted, so their count is constant.
	permanentSlotCount = 400
	// The next hotSlotCount slots are written concurrently by all clients.
	hotSlotCount  = 24
	minSlotCount  = 1000
	scanSlotCount = 2000
	// The initial rows are loaded in few requests, because the liveness rule counts those seconds, which have no read.
	maxLoadBatchRows = 25_000

	// maxBacklog, times the rate, bounds the writes or the reads in progress.
	maxBacklog = 4 * time.Second
)

// collection is the workload's state of one collection.
type collection struct {
	table
	// endSlot is above every slot that was written.
	endSlot atomic.Int64
	// recentSlot is a slot of the latest write.
	recentSlot atomic.Int64
	// autoIDs maps a slot to its acknowledged automatic key.
	autoIDs sync.Map
}

// workload sends and records the requests of the clients.
type workload struct {
	*recorder
	client *client
	// prefix begins the name of each collection and snapshot.
	prefix string
	// The first collection is idle: it gets no write after the load.
	collections []*collection
	lastVersion atomic.Int64
	// writesPaused is set while a stage needs a cluster without new writes.
	writesPaused atomic.Bool
}

// loadCollections creates the collections with their initial rows.
func (w *workload) loadCollections(ctx context.Context, random *rand.Rand, config *Config) error {
	for i := range config.CollectionCount {
		keyTypes := []keyType{int64Key, stringKey, autoKey}
		c := &collection{table: table{name: fmt.Sprintf("%s_%d", w.prefix, i), keyType: keyTypes[i%len(keyTypes)]}}
		shardCount := config.ShardCount
		if shardCount == 0 {
			shardCount = 1 + random.IntN(3)
		}
		w.collections = append(w.collections, c)
		err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error { return w.client.createCollection(ctx, c.table, shardCount) })
		for err == nil && c.endSlot.Load() < int64(config.RowCount) {
			err = retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
				return w.putRows(ctx, c, c.allocateSlots(min(int64(config.RowCount+3)/4, maxLoadBatchRows)), false)
			})
		}
		if err != nil {
			return fmt.Errorf("load collection %s: %w", c.name, err)
		}
	}
	return nil
}

func (c *collection) allocateSlots(count int64) []history.Row {
	endSlot := c.endSlot.Add(count)
	return listSlots(endSlot-count, endSlot)
}

// selectSlots returns up to count distinct slots that are at least minSlot.
func (c *collection) selectSlots(random *rand.Rand, count, minSlot int64) (rows []history.Row) {
	for range count {
		row := history.Row{Slot: minSlot + random.Int64N(c.endSlot.Load()-minSlot)}
		if random.IntN(4) == 0 {
			row.Slot = permanentSlotCount + random.Int64N(hotSlotCount)
		}
		if !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	return rows
}

func (w *workload) putRows(ctx context.Context, c *collection, rows []history.Row, upsert bool) error {
	for i := range rows {
		rows[i].Version = w.lastVersion.Add(1)
	}
	operation := &history.Operation{Kind: history.KindPut, Collection: c.name, Rows: rows}
	err := w.recordRequest(operation, func() error { return w.client.putRows(ctx, c.table, operation, upsert) })
	if err == nil && c.keyType == autoKey {
		for _, row := range rows {
			c.autoIDs.Store(row.Slot, row.AutoID)
		}
	}
	return err
}

func (w *workload) deleteRows(ctx context.Context, c *collection, rows []history.Row, filter string) error {
	operation := &history.Operation{Kind: history.KindDelete, Collection: c.name, Rows: rows, Detail: "Delete"}
	return w.recordRequest(operation, func() error { return w.client.deleteRows(ctx, c.table, operation, filter) })
}

// sendWrite sends one random write, and often reads it back at once.
func (w *workload) sendWrite(ctx context.Context, random *rand.Rand) {
	if w.writesPaused.Load() {
		return
	}
	c := w.collections[1+random.IntN(len(w.collections)-1)]
	rowCount := 1 + random.Int64N(1<<random.IntN(6))
	var rows []history.Row
	switch choice := random.IntN(100); {
	case choice < 4:
		firstSlot := c.selectSlots(random, 1, permanentSlotCount)[0].Slot
		rows = listSlots(firstSlot, firstSlot+rowCount)
		_ = w.deleteRows(ctx, c, rows, formatRangeFilter(firstSlot, firstSlot+rowCount))
	case choice < 30:
		for _, row := range c.selectSlots(random, rowCount, permanentSlotCount) {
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
		_ = w.deleteRows(ctx, c, rows, c.formatKeyFilter(rows))
	case choice < 65 || c.keyType == autoKey:
		rows = c.allocateSlots(rowCount)
		_ = w.putRows(ctx, c, rows, false)
	default:
		rows = c.selectSlots(random, rowCount, 0)
		_ = w.putRows(ctx, c, rows, random.IntN(3) > 0)
	}
	slot := rows[random.IntN(len(rows))].Slot
	if c.recentSlot.Store(slot); random.IntN(2) == 0 {
		w.readRange(ctx, random, c, true, slot, slot+rowCount)
	}
}

// readRange reads a range of slots with a random API call that has a complete answer.
func (w *workload) readRange(ctx context.Context, random *rand.Rand, c *collection, strong bool, firstSlot, endSlot int64) {
	operation := &history.Operation{Kind: history.KindScan, Collection: c.name, Strong: strong, FirstSlot: firstSlot, EndSlot: endSlot, Detail: "Query"}
	filter := formatRangeFilter(firstSlot, endSlot)
	switch random.IntN(5) {
	case 0, 1:
		// The limit leaves room for a duplicate.
		operation.Kind, operation.Limit, operation.Detail = history.KindSearch, endSlot-firstSlot+1, "Search"
	case 2:
		operation.Kind = history.KindCount
	case 3:
		if c.keyType != autoKey {
			filter, operation.Detail = c.formatKeyFilter(listSlots(firstSlot, endSlot)), "Query by key"
		}
	}
	_ = w.sendRead(ctx, c.table, operation, filter, random.Int64N(w.lastVersion.Load()))
}

// sendRead performs and records a read. A search looks for the vector of queryVersion.
func (w *workload) sendRead(ctx context.Context, t table, operation *history.Operation, filter string, queryVersion int64) error {
	return w.recordRequest(operation, func() error {
		if operation.Kind == history.KindSearch {
			return w.client.searchRows(ctx, t, operation, filter, getVector(queryVersion))
		}
		return w.client.queryRows(ctx, t, operation, filter)
	})
}

func (w *workload) sendRandomRead(ctx context.Context, random *rand.Rand) {
	c, strong := w.collections[random.IntN(len(w.collections))], random.IntN(3) == 0
	operation := &history.Operation{Kind: history.KindCount, Collection: c.name, Strong: strong, EndSlot: math.MaxInt64, Detail: "Query"}
	firstSlot := random.Int64N(c.endSlot.Load())
	switch choice := random.IntN(100); {
	case choice < 15:
		operation.Kind, operation.Limit, operation.Detail = history.KindSearch, 10<<random.IntN(3), "Search"
		_ = w.sendRead(ctx, c.table, operation, "", random.Int64N(w.lastVersion.Load()))
	case choice < 20:
		_ = w.sendRead(ctx, c.table, operation, "", 0)
	case choice < 35:
		operation.EndSlot = permanentSlotCount
		_ = w.sendRead(ctx, c.table, operation, formatRangeFilter(0, permanentSlotCount), 0)
	case choice < 38:
		w.readRange(ctx, random, c, strong, firstSlot/2, firstSlot/2+minSlotCount)
	case choice < 55:
		w.readRange(ctx, random, c, strong, permanentSlotCount, permanentSlotCount+hotSlotCount)
	case choice < 62:
		// The filter matches more rows than the limit, at any selectivity.
		operation.Kind, operation.Limit, operation.Detail = history.KindSearch, 10<<random.IntN(3), "Search"
		operation.FirstSlot, operation.EndSlot = firstSlot, firstSlot+operation.Limit+c.endSlot.Load()>>random.IntN(7)
		_ = w.sendRead(ctx, c.table, operation, formatRangeFilter(operation.FirstSlot, operation.EndSlot), random.Int64N(w.lastVersion.Load()))
	case choice < 77:
		firstSlot = c.recentSlot.Load()
		fallthrough
	default:
		w.readRange(ctx, random, c, strong, firstSlot, firstSlot+1+random.Int64N(64))
	}
}

// startClients sends writes and reads at random times. A blocked request delays no other, so that writes
// continue through one proxy while those through another wait. stop returns when every request has ended.
func (w *workload) startClients(ctx context.Context, config *Config) (stop func()) {
	pacing, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	sendRequests := func(send func(context.Context, *rand.Rand), rate float64, random *rand.Rand) {
		slots := make(chan struct{}, int(rate*maxBacklog.Seconds())+1)
		for nextTime := time.Now(); syncutil.Sleep(pacing, time.Until(nextTime)); {
			nextTime = nextTime.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
			requestRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			select {
			case slots <- struct{}{}:
				group.Go(func() {
					send(ctx, requestRandom)
					<-slots
				})
			default:
			}
		}
	}
	group.Go(func() { sendRequests(w.sendWrite, config.WriteRate, rand.New(rand.NewPCG(config.Seed, 2))) })
	group.Go(func() { sendRequests(w.sendRandomRead, config.ReadRate, rand.New(rand.NewPCG(config.Seed, 3))) })
	return func() {
		cancel()
		group.Wait()
	}
}

// probeCollections succeeds if every collection accepts a write and answers a strong read. It sends
// one request to each connection.
func (w *workload) probeCollections(ctx context.Context) error {
	for i := range max(len(w.collections), len(w.client.connections)) {
		c := w.collections[i%len(w.collections)]
		if c != w.collections[0] && !w.writesPaused.Load() {
			if err := w.putRows(ctx, c, c.allocateSlots(8), false); err != nil {
				return fmt.Errorf("write to %s: %w", c.name, err)
			}
		}
		operation := &history.Operation{Kind: history.KindCount, Collection: c.name, Strong: true, EndSlot: math.MaxInt64, Detail: "Query"}
		if err := w.sendRead(ctx, c.table, operation, "", 0); err != nil {
			return fmt.Errorf("count %s: %w", c.name, err)
		}
	}
	return nil
}

// scanCollections reads every slot with strong consistency, and then counts the rows.
func (w *workload) scanCollections(ctx context.Context) error {
	for _, c := range w.collections {
		for firstSlot := int64(0); firstSlot < c.endSlot.Load(); firstSlot += scanSlotCount {
			for _, kind := range []history.Kind{history.KindScan, history.KindCount} {
				err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
					operation := &history.Operation{Kind: kind, Collection: c.name, Strong: true, FirstSlot: firstSlot, EndSlot: firstSlot + scanSlotCount, Detail: "Query"}
					return w.sendRead(ctx, c.table, operation, formatRangeFilter(operation.FirstSlot, operation.EndSlot), 0)
				})
				if err != nil {
					return fmt.Errorf("scan %s: %w", c.name, err)
				}
			}
		}
	}
	return nil
}
