package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/clustertime"
)

// Reads omit the expired rows by the cluster time. Only a stored cutoff removes rows for good, and it counts no jump of
// a clock (journal/control/cluster-time.md).

const (
	// MaxTTLSeconds is 100 years.
	MaxTTLSeconds = 3_155_760_000
	// The expiry clock is stored once per tenth of the TTL, within these bounds.
	minExpiryInterval, maxExpiryInterval = 2 * time.Second, 10 * time.Minute
	// suspendedTTLAttribute has the TTL of a restored collection's source, in decimal seconds.
	suspendedTTLAttribute = "catalog.suspended_ttl_seconds"
)

// GetExpiryInterval returns the time between two calls of AdvanceExpiry for a collection with a TTL.
func GetExpiryInterval(schema *seguepb.Schema) time.Duration {
	return min(max(time.Duration(schema.GetTtlSeconds())*time.Second/10, minExpiryInterval), maxExpiryInterval)
}

// ComputeExpiryClock returns the latest time whose expired rows are certainly ttlSeconds old at now. It trusts outages of
// two intervals in total, so that a restart of the coordinators revives no row.
func ComputeExpiryClock(now *seguepb.ClusterTime, ttlSeconds int64) (unixMs int64) {
	trustedOutage := 2 * GetExpiryInterval(&seguepb.Schema{TtlSeconds: ttlSeconds})
	return clustertime.SubtractElapsed(now, time.Duration(ttlSeconds)*time.Second, trustedOutage) + 1000*ttlSeconds
}

// AdvanceExpiry stores a result of ComputeExpiryClock in the record of a collection with a TTL. The cutoff stays one
// interval behind, for the proxies whose clocks are slow.
func AdvanceExpiry(record *seguepb.CollectionRecord, clockUnixMs int64) {
	removal := ensureRowRemoval(record)
	// Proxies write no row below the stored clock, which therefore must stay above the cutoff.
	removal.ClockUnixMs = max(removal.GetClockUnixMs(), clockUnixMs)
	raiseCutoff(record, clockUnixMs-GetExpiryInterval(record.GetSchema()).Milliseconds())
}

// IsExpiryDue reports whether AdvanceExpiry would count a whole interval.
func IsExpiryDue(record *seguepb.CollectionRecord, clockUnixMs int64) bool {
	removal, intervalMs := record.GetRowRemoval(), GetExpiryInterval(record.GetSchema()).Milliseconds()
	countedMs := removal.GetClockUnixMs()
	if countedMs > clockUnixMs {
		// The cluster time has stepped back.
		countedMs = removal.GetCutoffUnixMs() + 1000*record.GetSchema().GetTtlSeconds() + intervalMs
	}
	return clockUnixMs-countedMs >= intervalMs
}

// raiseCutoff removes the rows that have expired at the Unix time timeMs.
func raiseCutoff(record *seguepb.CollectionRecord, timeMs int64) {
	removal := ensureRowRemoval(record)
	if cutoff := timeMs - 1000*record.GetSchema().GetTtlSeconds(); cutoff > removal.GetCutoffUnixMs() {
		removal.CutoffUnixMs = cutoff
		removal.Revision++
	}
}

// SetTTL changes the TTL at a Unix time of which readingsMs has one reading for each available clock. One wrong clock of
// two removes no live row. The rows that have expired stay removed, unless the expiry clock is over two intervals behind.
func SetTTL(record *seguepb.CollectionRecord, ttlSeconds int64, readingsMs ...int64) error {
	schema, earliestMs, latestMs := record.GetSchema(), slices.Min(readingsMs), slices.Max(readingsMs)
	delete(record.Attributes, suspendedTTLAttribute)
	switch {
	case ttlSeconds < 0 || ttlSeconds > MaxTTLSeconds:
		return fmt.Errorf("the TTL is %d seconds, outside [0, %d]", ttlSeconds, int64(MaxTTLSeconds))
	case ttlSeconds == schema.GetTtlSeconds():
		return nil
	case schema.GetTtlSeconds() == 0:
		ensureHiddenField(schema, WriteTimeField, latestMs, readingsMs[0])
		// A write is not older than the clock, which therefore must stay above the cutoff.
		removal := ensureRowRemoval(record)
		removal.ClockUnixMs = max(removal.GetClockUnixMs(), removal.GetCutoffUnixMs(), earliestMs)
	default:
		raiseCutoff(
			record,
			min(earliestMs, record.GetRowRemoval().GetClockUnixMs()+2*GetExpiryInterval(schema).Milliseconds()),
		)
	}
	schema.TtlSeconds = ttlSeconds
	schema.Epoch++
	return nil
}

// FreezeExpiry makes the copy of a record in a snapshot remove the rows that had expired at createdTime, and no others.
func FreezeExpiry(record *seguepb.CollectionRecord, createdTime *seguepb.ClusterTime) {
	if ttlSeconds := record.GetSchema().GetTtlSeconds(); ttlSeconds > 0 {
		clockUnixMs := ComputeExpiryClock(createdTime, ttlSeconds)
		raiseCutoff(record, clockUnixMs)
		// DisableTTL adds two intervals to the clock, and then raises the cutoff no further.
		record.RowRemoval.ClockUnixMs = clockUnixMs - 2*GetExpiryInterval(record.GetSchema()).Milliseconds()
	}
}

// DisableTTL makes the record of a snapshot keep the rows that were live at its creation, so that a restore of an old
// snapshot is not empty.
func DisableTTL(record *seguepb.CollectionRecord, snapshotUnixMs int64) {
	ttlSeconds := cmp.Or(record.GetSchema().GetTtlSeconds(), GetSuspendedTTL(record))
	_ = SetTTL(record, 0, snapshotUnixMs) // 0 is a valid TTL.
	if ttlSeconds > 0 {
		if record.Attributes == nil {
			record.Attributes = map[string][]byte{}
		}
		record.Attributes[suspendedTTLAttribute] = strconv.AppendInt(nil, ttlSeconds, 10)
	}
	if removal := record.GetRowRemoval(); removal != nil {
		removal.ClockUnixMs = max(removal.GetClockUnixMs(), removal.GetCutoffUnixMs())
	}
}

// GetSuspendedTTL returns the TTL in seconds that DisableTTL has turned off, or 0 once a client has set or dropped one.
func GetSuspendedTTL(record *seguepb.CollectionRecord) (ttlSeconds int64) {
	// A leader up to 0.6.0 keeps the attribute.
	if record.GetSchema().GetTtlSeconds() == 0 {
		ttlSeconds, _ = strconv.ParseInt(string(record.GetAttributes()[suspendedTTLAttribute]), 10, 64)
	}
	return ttlSeconds
}
