package schema

import (
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// Reads omit the expired rows by the clock of their proxy. Only a stored cutoff removes rows for good, and no jump of a
// clock moves it far (journal/control/schema-changes.md).

const (
	// MaxTTLSeconds is 100 years.
	MaxTTLSeconds = 3_155_760_000
	// The expiry clock is stored once per tenth of the TTL, within these bounds.
	minExpiryInterval, maxExpiryInterval = 2 * time.Second, 10 * time.Minute
)

// GetExpiryInterval returns the time between two calls of AdvanceExpiry for a collection with a TTL.
func GetExpiryInterval(schema *seguepb.Schema) time.Duration {
	return min(max(time.Duration(schema.GetTtlSeconds())*time.Second/10, minExpiryInterval), maxExpiryInterval)
}

// AdvanceExpiry moves the expiry clock of a collection with a TTL towards the Unix time nowMs. elapsed is monotonic
// time that no earlier call has counted. The cutoff stays one interval behind, for the proxies whose clocks are slow.
func AdvanceExpiry(record *seguepb.CollectionRecord, nowMs int64, elapsed time.Duration) {
	removal := ensureRowRemoval(record)
	// The excess lets the clock catch up after an outage.
	timeMs := min(nowMs, removal.GetClockUnixMs()+elapsed.Milliseconds()*11/10)
	// A clock that followed a jump back would need ten times the jump to return.
	removal.ClockUnixMs = max(removal.GetClockUnixMs(), timeMs)
	raiseCutoff(record, timeMs-GetExpiryInterval(record.GetSchema()).Milliseconds())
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

// DisableTTL makes the record of a snapshot keep the rows that were live at its creation, so that a restore of an old
// snapshot is not empty.
func DisableTTL(record *seguepb.CollectionRecord, snapshotUnixMs int64) {
	_ = SetTTL(record, 0, snapshotUnixMs) // 0 is a valid TTL.
}
