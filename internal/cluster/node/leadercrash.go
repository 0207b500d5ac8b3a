package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// The kernel can close the connections of a process before its listener, so the port is probed repeatedly.
	crashProbeInterval = 25 * time.Millisecond
	crashProbeTimeout  = 200 * time.Millisecond
)

// deposeCrashedLeader saves the 1 s until a standby finds the leader's lease silent, if the leader's port refuses
// connections. Call it only after a working stream has broken: two coordinators that a firewall separates would
// otherwise depose each other in turn.
func (p *process) deposeCrashedLeader(ctx context.Context, address string) {
	// Behind a dial proxy, a refusal is that of the proxy.
	if !p.env.HasCapability(CapabilityCoordinate) || p.config.DialProxyAddress != "" {
		return
	}
	isStopped := func() bool { return waitForRefusal(ctx, address) }
	p.env.Membership.DeposeStoppedLeader(ctx, address, isStopped)
}

// waitForRefusal reports whether address refuses a connection within crashProbeTimeout.
func waitForRefusal(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, crashProbeTimeout)
	defer cancel()
	for {
		connection, err := newDialer("")(ctx, address)
		if err == nil {
			connection.Close()
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
		if !syncutil.Sleep(ctx, crashProbeInterval) {
			return false
		}
	}
}
