package proxy

import (
	"context"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	isolationCheckInterval = 250 * time.Millisecond
	// minIsolationCheckCount consecutive checks let a process that was paused reach its servers again.
	minIsolationCheckCount = 4
)

// isIsolated reports whether the proxy reaches neither a log owner nor etcd.
func (c *component) isIsolated() bool {
	return !c.env.Log.AreNamesFresh() && !c.env.Membership.IsReachable()
}

// watchIsolation calls closeConnections once in each isolation, at least drainDelay after /readyz has begun to fail.
// The calls in progress would otherwise wait for their timeouts, while an SDK repeats an interrupted one through
// another proxy. It returns when ctx ends.
func watchIsolation(ctx context.Context, isIsolated func() bool, drainDelay time.Duration, closeConnections func()) {
	requiredCount := minIsolationCheckCount + int(drainDelay/isolationCheckInterval)
	for checkCount := 0; syncutil.Sleep(ctx, isolationCheckInterval); {
		if checkCount++; !isIsolated() {
			checkCount = 0
		}
		if checkCount == requiredCount {
			closeConnections()
		}
	}
}
