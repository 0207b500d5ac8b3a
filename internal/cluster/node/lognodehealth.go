package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// logNodeHealth probes the log nodes of a proxy's directive, on the connections that carry the writes.
type logNodeHealth struct {
	mutex   sync.Mutex
	probers map[string]*logNodeProber
}

type logNodeProber struct {
	stop context.CancelFunc
	// isAnswering is set while the last probe has succeeded.
	isAnswering bool
	// failureCount counts the consecutive failed probes.
	failureCount int
}

// setAddresses probes each new address at once, until ctx ends or a later call omits it.
func (h *logNodeHealth) setAddresses(ctx context.Context, env *Env, addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.probers
	h.probers = make(map[string]*logNodeProber, len(addresses))
	for _, address := range addresses {
		if prober := previous[address]; prober != nil {
			h.probers[address] = prober
		} else if h.probers[address] == nil {
			proberContext, stop := context.WithCancel(ctx)
			h.probers[address] = &logNodeProber{stop: stop}
			go h.probeAddress(proberContext, env, address, h.probers[address])
		}
	}
	for address, prober := range previous {
		if h.probers[address] == nil {
			prober.stop()
		}
	}
}

func (h *logNodeHealth) probeAddress(ctx context.Context, env *Env, address string, prober *logNodeProber) {
	for ctx.Err() == nil {
		deadline := time.Now().Add(PortProbeInterval)
		probeContext, cancel := context.WithDeadline(ctx, deadline)
		connection, err := env.Peers.GetConnection(address)
		// The connection may still be in its backoff from the node's restart.
		isAnswering := err == nil && ProbePort(probeContext, connection, grpc.WaitForReady(true))
		cancel()
		h.mutex.Lock()
		isChanged := prober.isAnswering != isAnswering
		prober.isAnswering = isAnswering
		if prober.failureCount++; isAnswering {
			prober.failureCount = 0
		}
		h.mutex.Unlock()
		if isChanged {
			env.NotifyChange()
		}
		syncutil.Sleep(ctx, time.Until(deadline))
	}
}

// fillReport sets unconfirmed_addresses and unreachable_addresses.
func (h *logNodeHealth) fillReport(report *seguepb.NodeReport) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(h.probers)) {
		if !h.probers[address].isAnswering {
			report.UnconfirmedAddresses = append(report.UnconfirmedAddresses, address)
		}
		if h.probers[address].failureCount >= MaxPortFailureCount {
			report.UnreachableAddresses = append(report.UnreachableAddresses, address)
		}
	}
}

// HasUnreachableLogNode reports whether a proxy's report would have unreachable_addresses.
func (e *Env) HasUnreachableLogNode() bool {
	var report seguepb.NodeReport
	e.logNodeHealth.fillReport(&report)
	return len(report.GetUnreachableAddresses()) > 0
}
