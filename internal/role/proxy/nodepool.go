package proxy

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	sweepInterval = time.Second
	// unlistedRetention keeps the connection to a node that has left the routing for the reads in progress.
	unlistedRetention = 10 * time.Second
)

// nodePool keeps one queryNode for each address in the routing.
type nodePool struct {
	dialer framed.Dialer
	logger *slog.Logger
	ctx    context.Context
	cancel context.CancelFunc
	// poller reads the responses of all nodes.
	poller rawsocket.Poller

	mutex   sync.Mutex
	entries map[string]*poolEntry
	// shiftedAddresses is NodeDirective.shifted_addresses.
	shiftedAddresses []string
}

type poolEntry struct {
	node *queryNode
	stop context.CancelFunc
	// unlistedSince is zero while the routing lists the node.
	unlistedSince time.Time
}

func newNodePool(dialer framed.Dialer, logger *slog.Logger) *nodePool {
	ctx, cancel := context.WithCancel(context.Background())
	pool := &nodePool{dialer: dialer, logger: logger, ctx: ctx, cancel: cancel, entries: map[string]*poolEntry{}}
	go func() {
		for syncutil.Sleep(ctx, sweepInterval) {
			pool.sweepNodes()
		}
	}()
	return pool
}

// getNode returns the node at address, and starts to connect to it if it is new.
func (p *nodePool) getNode(address string) *queryNode {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entry := p.entries[address]
	if entry == nil {
		ctx, stop := context.WithCancel(p.ctx)
		entry = &poolEntry{node: newQueryNode(address), stop: stop}
		p.entries[address] = entry
		go entry.node.keepConnection(ctx, p.dialer, &p.poller, p.logger)
	}
	entry.unlistedSince = time.Time{}
	return entry.node
}

// retainNodes marks the nodes outside listed for removal.
func (p *nodePool) retainNodes(listed map[*queryNode]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range p.entries {
		if !listed[entry.node] && entry.unlistedSince.IsZero() {
			entry.unlistedSince = time.Now()
		}
	}
}

// listDisconnectedAddresses returns the value of NodeReport.disconnected_query_addresses.
func (p *nodePool) listDisconnectedAddresses() (addresses []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, entry := range p.entries {
		if entry.unlistedSince.IsZero() && entry.node.connection.Load() == nil {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// getCallCounts returns the value of RequestCounts.call_counts.
func (p *nodePool) getCallCounts() map[string]*seguepb.RequestCounts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := make(map[string]*seguepb.RequestCounts, len(p.entries))
	for address, entry := range p.entries {
		unusedCount := entry.node.unusedCallCount.Load()
		counts[address] = &seguepb.RequestCounts{
			TotalCount: entry.node.usedCallCount.Load() + unusedCount, FailureCount: unusedCount,
		}
	}
	return counts
}

func (p *nodePool) sweepNodes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, entry := range p.entries {
		entry.node.expireCalls(readClock())
		if !entry.unlistedSince.IsZero() && time.Since(entry.unlistedSince) > unlistedRetention &&
			entry.node.callCount.Load() == 0 {
			entry.stop()
			delete(p.entries, address)
		}
	}
}

func (p *nodePool) closeNodes() { p.cancel() }
