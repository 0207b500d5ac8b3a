package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	diskProbeInterval = 2 * time.Second
	// DiskStallTimeout is how long a probe of the cache disk runs before the node reports a stall.
	DiskStallTimeout = 10 * time.Second
)

// diskHealth has the value of NodeReport.is_cache_disk_stalled.
type diskHealth struct {
	// probeAge is the number of intervals for which the current probe has run, or 0 without one. Unlike a time, it
	// does not grow while the process is paused.
	probeAge atomic.Int64
}

func (h *diskHealth) isStalled() bool {
	return h.probeAge.Load() > int64(DiskStallTimeout/diskProbeInterval)
}

// runProbes calls probe at each interval, unless it still runs. It returns when ctx ends, without waiting for probe.
func (h *diskHealth) runProbes(ctx context.Context, probe func()) {
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(diskProbeInterval)) {
		if h.probeAge.Add(1) == 1 {
			go func() {
				probe()
				h.probeAge.Store(0)
			}()
		}
	}
}

// usesCacheDisk reports whether the node's work stops with its cache disk.
func (e *Env) usesCacheDisk() bool {
	return e.HasCapability(CapabilityQuery) || e.HasCapability(CapabilityFlush) ||
		e.HasCapability(CapabilityCompact) || e.HasCapability(CapabilityIndex)
}
