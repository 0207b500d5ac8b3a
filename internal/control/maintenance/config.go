package maintenance

import (
	"cmp"
	"fmt"
	"time"
)

// Config configures the maintenance loop. A zero field selects its default.
type Config struct {
	// FlushBytes is the unflushed volume at which a shard is flushed. Default: 32 MiB.
	FlushBytes uint64
	// FlushInterval is the longest time that a write stays unflushed. Default: 60 s.
	FlushInterval time.Duration
	// SegmentBytes is the target size of a segment. Large shards use a multiple. Default: 64 MiB.
	SegmentBytes uint64
	// MinTrainingRows is the row count at which a collection gets its first codebook. Default: 4,096.
	MinTrainingRows uint64
	// SplitBytes and SplitRows are the sizes at which a shard splits. Defaults: 32 GiB and 16 Mi rows.
	SplitBytes, SplitRows uint64
	// GracePeriod delays the deletion of an unreferenced file. Default: 10 s. Negative means no delay.
	GracePeriod time.Duration
	// DisableThrottle grants every budget request at once, except for the conversion limit. It shortens
	// conversion but lets it saturate the store, so use it only for control runs.
	// See journal/control/throttle.md.
	DisableThrottle bool
}

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	if c.FlushInterval < 0 {
		return fmt.Errorf("FlushInterval is %v, expected a non-negative duration", c.FlushInterval)
	}
	if c.SplitRows == 1 {
		return fmt.Errorf("SplitRows is %d, expected at least 2", c.SplitRows)
	}
	return nil
}

func (c Config) applyDefaults() Config {
	c.FlushBytes = cmp.Or(c.FlushBytes, 32<<20)
	c.FlushInterval = cmp.Or(c.FlushInterval, time.Minute)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.MinTrainingRows = cmp.Or(c.MinTrainingRows, 4096)
	c.SplitBytes = cmp.Or(c.SplitBytes, 32<<30)
	c.SplitRows = cmp.Or(c.SplitRows, 16<<20)
	c.GracePeriod = max(cmp.Or(c.GracePeriod, 10*time.Second), 0)
	return c
}
