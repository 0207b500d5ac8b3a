package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/health"
	"github.com/segue-db/segue/internal/control/placement"
)

// isUnhedged reports whether a request that the node delays cannot be sent to another one instead.
func (n *nodeState) isUnhedged() bool {
	return n.hasCapability(placement.CapabilityProxy) || n.hasCapability(placement.CapabilityLog)
}

// probeLatencies measures the round trip to each proxy and log node until the term ends.
func (t *term) probeLatencies() {
	var running sync.WaitGroup
	defer running.Wait()
	for syncutil.Sleep(t.ctx, health.LatencyProbeInterval) {
		for node, address := range t.scheduler.beginLatencyProbes() {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.ctx, portProbeInterval)
				defer cancel()
				startTime := time.Now()
				isAnswered := t.canReachPort(ctx, address)
				t.scheduler.recordLatencyProbe(node, time.Since(startTime), isAnswered)
			})
		}
	}
}

func (s *scheduler) beginLatencyProbes() map[*nodeState]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addresses := map[*nodeState]string{}
	for _, node := range s.nodes {
		if node.live && node.isUnhedged() && node.latency.BeginProbe() {
			addresses[node] = node.registration.GetAddress()
		}
	}
	return addresses
}

func (s *scheduler) recordLatencyProbe(node *nodeState, duration time.Duration, isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node.latency.RecordProbe(duration, isAnswered)
}

// ejectSlowNodesLocked compares the proxies with each other, and the other log nodes. It must follow the grants of a
// pass, because a permit can leave an ejected node as the last one. It marks the ejected ones in nodes.
func (s *scheduler) ejectSlowNodesLocked(nodes []placement.Node, now time.Time) {
	var proxies, logNodes []*health.Latency
	for _, id := range s.nodeIDs {
		switch node := s.nodes[id]; {
		case !node.live || node.permit.IsGranted() || !node.report.GetReady() || !node.isUnhedged():
			node.latency.Readmit()
		case node.hasCapability(placement.CapabilityProxy):
			proxies = append(proxies, &node.latency)
		default:
			logNodes = append(logNodes, &node.latency)
		}
	}
	health.EjectSlowNodes(proxies, now)
	health.EjectSlowNodes(logNodes, now)
	for index := range nodes {
		node := s.nodes[nodes[index].ID]
		nodes[index].IsEjected = node.latency.IsEjected()
		if node.latency.IsEjected() && !node.wasEjected {
			s.logger.Warn(
				"ejecting a slow node",
				"node_id",
				nodes[index].ID,
				"latency",
				node.latency.GetLatency().String(),
			)
		}
		node.wasEjected = node.latency.IsEjected()
	}
}

// describeEjection returns "" unless the node is ejected.
func (n *nodeState) describeEjection() string {
	if !n.latency.IsEjected() {
		return ""
	}
	return fmt.Sprintf("was much slower than its peers within the last %s, so it hands over its clients and logs; "+
		"its round trip takes %s", health.EjectionDuration, n.latency.GetLatency().Round(time.Millisecond))
}
