package coordinator

import (
	"time"

	"github.com/segue-db/segue/internal/control/placement"
)

// servingStart is when a process began to serve its first replica, or became a live log node.
type servingStart struct {
	// revision is the first pass whose directives tell the proxies so.
	revision uint64
	time     time.Time
}

// listDisconnectedProxiesLocked returns, by the address of a query node, the live proxies without a connection to it.
func (s *scheduler) listDisconnectedProxiesLocked() map[string][]string {
	proxyIDs := map[string][]string{}
	for _, proxy := range s.listLiveNodesLocked(placement.CapabilityProxy) {
		for _, address := range proxy.report.GetDisconnectedQueryAddresses() {
			proxyIDs[address] = append(proxyIDs[address], proxy.registration.GetId())
		}
	}
	return proxyIDs
}

// awaitsProxyReportsLocked reports whether a proxy may not have tried to connect to node yet. A proxy that applies no
// directive delays a permit for at most handoverTimeout.
func (s *scheduler) awaitsProxyReportsLocked(node *nodeState, now time.Time) bool {
	start := node.servingStart
	if now.Sub(start.time) > handoverTimeout {
		return false
	}
	// The directives of this pass are not queued yet.
	if start.revision >= s.revision || !s.haveProxiesAppliedLocked(start.revision) {
		s.timerPending = true
		return true
	}
	node.servingStart = servingStart{}
	return false
}
