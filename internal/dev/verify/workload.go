package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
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

	defaultWriteRate     = 40
	defaultBatchRowCount = 32

	// maxBacklog, times the rate, bounds the writes or the reads in progress.
	maxBacklog = 4 * time.Second
	// minBacklogCount lets scripts overlap, although they are rare and last for seconds.
	minBacklogCount = 8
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
	config *Config
	client *client
	// restClients has one client for each connection of client.
	restClients []*restClient
	// prefix begins the name of each collection and snapshot.
	prefix string
	// The first collection is idle: it gets no write after the load. The last is scripted.
	collections []*collection
	// scripted is written only by scripts, each in slots of its own.
	scripted               *collection
	lastVersion, nameCount atomic.Int64
	// writesPaused is set while a stage needs a cluster without new writes.
	writesPaused atomic.Bool
	// abandonedNames has the collections that dropUnused drops although they lack the prefix.
	abandonedNames sync.Map
	keyedWrites    keyedWrites
	// modeledCollections is empty without Config.Features.
	modeledCollections []*modeledCollection
}

// loadCollections creates the collections with their initial rows.
func (w *workload) loadCollections(ctx context.Context, random *rand.Rand) error {
	config := w.config
	for i := range config.CollectionCount + 1 {
		keyTypes := []keyType{int64Key, stringKey, autoKey}
		c := &collection{table: table{name: fmt.Sprintf("%s_%d", w.prefix, i), keyType: keyTypes[i%len(keyTypes)]}}
		if i == config.CollectionCount {
			c.keyType, w.scripted = int64Key, c
		}
		c.hasFeatures = config.Features && c != w.scripted
		shardCount := config.ShardCount
		if shardCount == 0 {
			shardCount = 1 + random.IntN(3)
		}
		w.collections = append(w.collections, c)
		err := retryUntilSuccess(
			ctx,
			recoveryTimeout,
			func(ctx context.Context) error { return w.client.createCollection(ctx, c.table, shardCount) },
		)
		for err == nil && c.endSlot.Load() < int64(config.RowCount) {
			err = retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
				return w.putRows(
					ctx,
					w.client,
					c,
					c.allocateSlots(min(int64(config.RowCount+3)/4, maxLoadBatchRows)),
					false,
				)
			})
		}
		if err != nil {
			return fmt.Errorf("load collection %s: %w", c.name, err)
		}
	}
	if config.Features {
		w.planModeledCollections(random)
	}
	return w.checkModeledCollections(ctx)
}

func (c *collection) allocateSlots(count int64) []history.Row {
	endSlot := c.endSlot.Add(count)
	return listSlots(endSlot-count, endSlot)
}

func (w *workload) allocateName(kind string) string {
	return fmt.Sprintf("%s_%s_%d", w.prefix, kind, w.nameCount.Add(1))
}

// drawClient returns the gRPC client, or sometimes the REST client of one endpoint.
func (w *workload) drawClient(random *rand.Rand) rowClient {
	if random.IntN(6) == 0 {
		return drawElement(random, w.restClients...)
	}
	return w.client
}

// startClients sends writes and reads at random times. A blocked request delays no other, so that writes
// continue through one proxy while those through another wait. stop returns when every request has ended.
func (w *workload) startClients(ctx context.Context) (stop func()) {
	pacing, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	sendRequests := func(send func(context.Context, *rand.Rand), rate float64, stream uint64) {
		random := rand.New(rand.NewPCG(w.config.Seed, stream))
		slots := make(chan struct{}, max(int(rate*maxBacklog.Seconds())+1, minBacklogCount))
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
	group.Go(func() { sendRequests(w.sendWrite, w.config.WriteRate, 2) })
	group.Go(func() { sendRequests(w.sendRandomRead, w.config.ReadRate, 3) })
	scripts := w.listScripts()
	for index, script := range scripts {
		group.Go(func() { sendRequests(script.runAndCount, script.rate, 4+uint64(index)) })
	}
	return func() {
		cancel()
		group.Wait()
		w.hasLoadEnded.Store(true)
		w.checkScriptCounts(scripts)
	}
}

// probeCollections succeeds if every collection accepts a write and answers a strong read. It sends
// one request to each connection.
func (w *workload) probeCollections(ctx context.Context) error {
	for i := range max(len(w.collections), len(w.client.connections)) {
		c := w.collections[i%len(w.collections)]
		if c != w.collections[0] && !w.writesPaused.Load() {
			if err := w.putRows(ctx, w.client, c, c.allocateSlots(8), false); err != nil {
				return fmt.Errorf("write to %s: %w", c.name, err)
			}
		}
		if err := w.sendRead(ctx, w.client, c.table, newCount(c.name, true), "", nil); err != nil {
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
					operation := newScan(c.name, true, firstSlot, firstSlot+scanSlotCount)
					operation.Kind = kind
					return w.sendRead(
						ctx,
						w.client,
						c.table,
						operation,
						formatRangeFilter(firstSlot, operation.EndSlot),
						nil,
					)
				})
				if err != nil {
					return fmt.Errorf("scan %s: %w", c.name, err)
				}
			}
		}
	}
	return w.checkModeledCollections(ctx)
}
