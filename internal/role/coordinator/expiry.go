package coordinator

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/clustertime"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

const (
	expiryCheckInterval = time.Second
	expiryConcurrency   = 16
)

// expiryClocks computes the expiry clock of each collection with a TTL from the cluster time. Swaps store its absolute
// value, so one that fails or is repeated neither loses nor doubles time.
type expiryClocks struct {
	clock *clustertime.Clock
	// hasUnsynchronizedProxy limits each clock to 1.1 times the rate of the monotonic clock. The rows of such a proxy
	// can have any write time above the stored clock, so a step could remove them.
	hasUnsynchronizedProxy func() bool

	mutex sync.Mutex
	// lastReadings is indexed by collection ID.
	lastReadings map[uint64]expiryReading
}

type expiryReading struct {
	unixMs   int64
	readTime time.Time
}

// readExpiryClock returns the argument of schema.AdvanceExpiry for a record with a TTL.
func (c *expiryClocks) readExpiryClock(record *seguepb.CollectionRecord, isLimited bool) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, storedMs := time.Now(), record.GetRowRemoval().GetClockUnixMs()
	unixMs := schema.ComputeExpiryClock(c.clock.ReadTime(), record.GetSchema().GetTtlSeconds())
	if isLimited {
		// The previous leader has stored the clock up to one interval ago.
		limitMs := storedMs + schema.GetExpiryInterval(record.GetSchema()).Milliseconds()
		if last, isFound := c.lastReadings[record.GetId()]; isFound {
			limitMs = max(storedMs, last.unixMs+now.Sub(last.readTime).Milliseconds()*11/10)
		}
		unixMs = min(unixMs, limitMs)
	}
	c.storeReadingLocked(record.GetId(), unixMs)
	return unixMs
}

func (c *expiryClocks) storeReadingLocked(collectionID uint64, unixMs int64) {
	if c.lastReadings == nil {
		c.lastReadings = map[uint64]expiryReading{}
	}
	c.lastReadings[collectionID] = expiryReading{unixMs, time.Now()}
}

// startExpiryClock precedes schema.SetTTL for a collection without a TTL, whose clock starts at the earliest reading.
func (c *expiryClocks) startExpiryClock(collectionID uint64, readingsMs []int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeReadingLocked(collectionID, slices.Min(readingsMs))
}

// isPeriodicAdvanceLimited is hasUnsynchronizedProxy, and also applies after a gap. No stored clock can step back, so
// one that had followed wrong wall clocks would delay the expiry of the rows that are written after their correction.
func (c *expiryClocks) isPeriodicAdvanceLimited() bool {
	return c.hasUnsynchronizedProxy() || clustertime.HasRecentGap(c.clock.ReadTime())
}

// listDueCollections returns the collections whose stored clock is an interval behind. That includes dropped ones.
func (c *expiryClocks) listDueCollections(mirror *catalog.Mirror) (collectionIDs []uint64) {
	isLimited, startTime := c.isPeriodicAdvanceLimited(), time.Now()
	for _, collectionID := range mirror.GetDirectory().GetCollections() {
		record := mirror.GetCollection(collectionID)
		if record.GetSchema().GetTtlSeconds() > 0 && schema.IsExpiryDue(record, c.readExpiryClock(record, isLimited)) {
			collectionIDs = append(collectionIDs, collectionID)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for collectionID, reading := range c.lastReadings {
		if reading.readTime.Before(startTime) {
			delete(c.lastReadings, collectionID)
		}
	}
	return collectionIDs
}

// readClocks returns the cluster time of the leader, and the wall time of the calling proxy if that may be the time by
// which it stamps rows.
func (c *expiryClocks) readClocks(ctx context.Context) []int64 {
	readingsMs := []int64{c.clock.ReadTime().GetUnixMs()}
	proxyMs, err := strconv.ParseInt(precondition.GetValue(ctx, precondition.ProxyTimeKey), 10, 64)
	if err == nil && c.hasUnsynchronizedProxy() {
		readingsMs = append(readingsMs, proxyMs)
	}
	return readingsMs
}

// prepareSchemaChange returns the readings for schema.ApplyChange. Before a change of the TTL it makes the stored clock
// current, so that the rows which have expired stay removed.
func (c *expiryClocks) prepareSchemaChange(
	ctx context.Context, record *seguepb.CollectionRecord, change *seguepb.SchemaChange,
) (readingsMs []int64) {
	readingsMs, currentSeconds := c.readClocks(ctx), record.GetSchema().GetTtlSeconds()
	if !isTTLChange(change) || change.GetTtlSeconds() == currentSeconds {
		return readingsMs
	}
	ttlSeconds := cmp.Or(currentSeconds, change.GetTtlSeconds())
	readingsMs = append(readingsMs, schema.ComputeExpiryClock(c.clock.ReadTime(), ttlSeconds))
	if currentSeconds > 0 {
		schema.AdvanceExpiry(record, c.readExpiryClock(record, c.hasUnsynchronizedProxy()))
	} else {
		c.startExpiryClock(record.GetId(), readingsMs)
	}
	return readingsMs
}

func isTTLChange(change *seguepb.SchemaChange) bool {
	_, isTTL := change.GetChange().(*seguepb.SchemaChange_TtlSeconds)
	return isTTL
}

// runExpiry stores the expiry clock of each collection with a TTL once per interval, until ctx ends.
func (e *catalogEditor) runExpiry(ctx context.Context) {
	for syncutil.Sleep(ctx, expiryCheckInterval) {
		var group errgroup.Group
		group.SetLimit(expiryConcurrency)
		for _, collectionID := range e.expiry.listDueCollections(e.mirror) {
			group.Go(func() error { return e.advanceExpiry(ctx, collectionID) })
		}
		if err := group.Wait(); err != nil && ctx.Err() == nil {
			e.scheduler.logger.Debug("cannot advance the expiry of a collection", "error", err)
		}
	}
}

func (e *catalogEditor) advanceExpiry(ctx context.Context, collectionID uint64) error {
	if err := e.mirror.CheckIntact(collectionID); err != nil {
		return err
	}
	// A running snapshot only delays the swap.
	release, isAcquired := e.mirror.TryBeginExpiry(collectionID)
	if !isAcquired {
		return nil
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	isLimited := e.expiry.isPeriodicAdvanceLimited()
	_, err := e.mirror.UpdateCollection(ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		if record.GetSchema().GetTtlSeconds() == 0 {
			return catalog.ErrUnchanged
		}
		schema.AdvanceExpiry(record, e.expiry.readExpiryClock(record, isLimited))
		return nil
	})
	return err
}
