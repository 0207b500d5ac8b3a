package coordinator

import (
	"context"
	"fmt"
	"slices"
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

// probeLatencies measures the round trip to each proxy and log node, and to etcd, until the term ends.
func (t *term) probeLatencies() {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(t.probeEtcdLatency)
	for syncutil.Sleep(t.ctx, health.LatencyProbeInterval) {
		for node, address := range t.scheduler.beginLatencyProbes() {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.ctx, portProbeInterval)
				defer cancel()
				startTime := time.Now()
				isAnswered := t.canReachPort(ctx, address)
				t.scheduler.recordLatencyProbe(&node.latency, time.Since(startTime), isAnswered)
			})
		}
	}
}

// probeEtcdLatency times linearizable reads, which leave the leader's host even if that has a member of etcd.
func (t *term) probeEtcdLatency() {
	ticker := time.NewTicker(health.LatencyProbeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		startTime := time.Now()
		_, err := t.registry.GetValue(t.ctx, writeProbeValueName)
		t.scheduler.recordLatencyProbe(&t.scheduler.etcdLatency, time.Since(startTime), err == nil)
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

func (s *scheduler) recordLatencyProbe(latency *health.Latency, duration time.Duration, isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latency.RecordProbe(duration, isAnswered)
}

// ejectSlowNodesLocked compares the proxies with each other, and the other log nodes. It must follow the grants of a
// pass, because a permit can leave an ejected node as the last one. It marks the ejected ones in nodes.
func (s *scheduler) ejectSlowNodesLocked(nodes []placement.Node, now time.Time) {
	var proxies, logNodes []*health.Latency
	etcdLatency := s.etcdLatency.GetMedianLatency()
	for log := range s.logs {
		if owner := s.nodes[s.logs[log].ownerID]; owner != nil {
			s.logs[log].load.ExcuseOwner(&owner.latency, now)
		}
	}
	for _, id := range s.nodeIDs {
		node := s.nodes[id]
		// A proxy's clients do not wait for the store, but its latency shows a slow network that the leader shares.
		if node.hasCapability(placement.CapabilityLog) || health.IsObserverSlow(etcdLatency) {
			node.latency.RecordStoreLatency(node.report.GetStoreLatency())
		} else {
			node.latency.RecordStoreLatency(nil)
		}
		switch {
		case !node.live || node.permit.IsGranted() || !node.report.GetReady() || !node.isUnhedged():
			node.latency.Readmit()
		case node.hasCapability(placement.CapabilityProxy):
			proxies = append(proxies, &node.latency)
		default:
			logNodes = append(logNodes, &node.latency)
		}
	}
	health.EjectSlowNodes(proxies, etcdLatency, now)
	health.EjectSlowNodes(logNodes, etcdLatency, now)
	for index := range nodes {
		node := s.nodes[nodes[index].ID]
		nodes[index].IsEjected = node.latency.IsEjected()
		if !node.latency.IsEjected() {
			node.ejectionCause = ""
		} else if node.ejectionCause == "" {
			node.ejectionCause = node.describeDelay()
			s.logger.Warn(
				"ejecting a slow node",
				"node_id",
				nodes[index].ID,
				"latency",
				node.latency.GetLatency().String(),
				"cause",
				node.ejectionCause,
			)
		}
	}
}

// describeEjection returns "" unless the node is ejected.
func (n *nodeState) describeEjection() string {
	if !n.latency.IsEjected() {
		return ""
	}
	return fmt.Sprintf("was much slower than its peers within the last %s, so it hands over its clients and logs; %s",
		n.latency.GetEjectionDuration(), n.ejectionCause)
}

func (n *nodeState) describeDelay() string {
	if latency, lostShare := n.latency.GetStarvation(); latency > 0 {
		return fmt.Sprintf("it has lost %.0f%% of its cores, and its searches take %s",
			100*lostShare, latency.Round(time.Millisecond))
	}
	if delay := n.latency.GetStoreDelay(); delay > 0 {
		return fmt.Sprintf("its requests to the bucket take %s", delay.Round(time.Millisecond))
	}
	return fmt.Sprintf("its round trip takes %s", n.latency.GetLatency().Round(time.Millisecond))
}

// isBalancingMove reports whether a log that leaves ownerID does so only for balance.
func isBalancingMove(nodes []placement.Node, ownerID string) bool {
	return slices.ContainsFunc(nodes, func(node placement.Node) bool {
		return node.ID == ownerID && node.IsAvailable() && !node.IsEjected
	})
}
