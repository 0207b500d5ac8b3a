package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// PortProbeInterval is the interval between two probes of a node's port, and the timeout of each.
	PortProbeInterval = 3 * time.Second
	// MaxPortFailureCount consecutive failed probes make a node unreachable.
	MaxPortFailureCount = 2
	leaderProbeInterval = 500 * time.Millisecond
	// leaderSilenceTimeout plus a log owner's lease of 1 s is less than claimTimeout, the least duration of a
	// replacement of etcd.
	leaderSilenceTimeout = 2500 * time.Millisecond
)

// ProbePort reports whether a node answers on its internal port. The first release has no Peer service.
func ProbePort(ctx context.Context, connection grpc.ClientConnInterface) bool {
	_, err := seguepb.NewPeerClient(connection).GetIncarnation(ctx, &seguepb.GetIncarnationRequest{})
	return err == nil || status.Code(err) == codes.Unimplemented
}

// probeLeader tests the connection of the Sync stream, which accepts reports until its keepalive timeout.
func (e *Env) probeLeader(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(leaderProbeInterval)) {
		startTime := time.Now()
		probeContext, cancel := context.WithTimeout(ctx, leaderSilenceTimeout)
		if connection, err := e.GetLeaderConnection(); err == nil && ProbePort(probeContext, connection) {
			e.recordLeaderContact(startTime)
		}
		cancel()
	}
}

// recordLeaderContact takes the start of a request, because its response may have waited for a paused process.
func (e *Env) recordLeaderContact(startTime time.Time) {
	e.leaderMutex.Lock()
	defer e.leaderMutex.Unlock()
	if previous := e.leaderContactTime.Load(); previous == nil || startTime.After(*previous) {
		e.leaderContactTime.Store(&startTime)
	}
}

// IsLeaderSilent reports whether the leader has stopped answering. It requires the log capability.
func (e *Env) IsLeaderSilent() bool {
	contactTime := e.leaderContactTime.Load()
	return contactTime != nil && time.Since(*contactTime) > leaderSilenceTimeout
}

// logNodeHealth holds the outcomes of a proxy's probes of the log nodes.
type logNodeHealth struct {
	mutex sync.Mutex
	// failureCounts has the number of consecutive failed probes by address.
	failureCounts map[string]int
}

func (h *logNodeHealth) probeLogNodes(ctx context.Context, env *Env) {
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(PortProbeInterval)) {
		h.probeAddresses(ctx, env.Peers, env.GetDirective().GetLogNodeAddresses())
	}
}

// probeAddresses uses the connections that carry the writes. It forgets every other address.
func (h *logNodeHealth) probeAddresses(ctx context.Context, peers *Peers, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, PortProbeInterval)
	defer cancel()
	isReachable := make([]bool, len(addresses))
	var running sync.WaitGroup
	for index, address := range addresses {
		running.Go(func() {
			connection, err := peers.GetConnection(address)
			isReachable[index] = err == nil && ProbePort(ctx, connection)
		})
	}
	running.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	failureCounts := map[string]int{}
	for index, address := range addresses {
		if !isReachable[index] {
			failureCounts[address] = h.failureCounts[address] + 1
		}
	}
	h.failureCounts = failureCounts
}

// listUnreachableAddresses returns the value of NodeReport.unreachable_addresses.
func (h *logNodeHealth) listUnreachableAddresses() (addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for address, failureCount := range h.failureCounts {
		if failureCount >= MaxPortFailureCount {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}
