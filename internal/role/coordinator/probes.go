package coordinator

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	writeProbeValueName = "write-probe"
	// The leader calls each log node and coordinator at this interval, which is also the timeout of a call.
	portProbeInterval = 3 * time.Second
)

// writeProbe is the outcome of a write to etcd and then to the bucket. A node's start and a log's takeover need both.
type writeProbe struct {
	startTime time.Time
	// failure is empty after a success.
	failure string
	// revision is the only pass that may rely on a success.
	revision uint64
}

// confirmWritesLocked reports whether a probe that began at or after since has just succeeded. Otherwise it requests
// one, after which another pass runs.
func (s *scheduler) confirmWritesLocked(since time.Time) bool {
	probe := s.writeProbe
	if probe.failure == "" && probe.revision == s.revision && !probe.startTime.Before(since) {
		return true
	}
	syncutil.Notify(s.writeProbeRequested)
	return false
}

func (s *scheduler) recordWriteProbe(startTime time.Time, service string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeProbe = writeProbe{startTime: startTime, revision: s.revision + 1}
	if err != nil {
		s.writeProbe.failure = strings.ToValidUTF8(fmt.Sprintf("%s is unavailable for writes: %v", service, err), "?")
	}
	s.requestPass()
}

// probeWrites runs a probe at each request, and repeats a failed one.
func (t *term) probeWrites() {
	for {
		select {
		case <-t.scheduler.writeProbeRequested:
		case <-t.ctx.Done():
			return
		}
		startTime := time.Now()
		err := t.registry.PutValue(t.ctx, writeProbeValueName, []byte(t.registration.GetId()))
		if err != nil {
			t.scheduler.recordWriteProbe(startTime, "etcd", err)
		} else {
			objstore.ProbeUpload(t.ctx, t.store, clusterPollTimeout, func(uploadError error) {
				err = uploadError
				t.scheduler.recordWriteProbe(startTime, "the bucket", err)
			})
		}
		if err != nil && syncutil.Sleep(t.ctx, assignmentRetryInterval) {
			syncutil.Notify(t.scheduler.writeProbeRequested)
		}
	}
}

// canReachPort reports whether a node answers on its internal port. The first release has no Peer service.
func canReachPort(ctx context.Context, peers *node.Peers, address string) bool {
	client := seguepb.NewPeerClient(peers.GetTransientConnection(address))
	_, err := client.GetIncarnation(ctx, &seguepb.GetIncarnationRequest{})
	return err == nil || status.Code(err) == codes.Unimplemented
}

// portState is what the leader knows of a process's internal port.
type portState struct {
	// isConfirmed is set once a probe has succeeded.
	isConfirmed bool
	isProbing   bool
	probeTime   time.Time
	// failureCount counts the consecutive failed probes.
	failureCount int
}

func (p portState) isUnreachable() bool { return p.failureCount >= maxPortFailureCount }

// acceptsCalls reports whether other nodes depend on this one's internal port.
func (n *nodeState) acceptsCalls() bool {
	return n.hasCapability(placement.CapabilityQuery) || n.canOwnRole() ||
		n.hasCapability(node.CapabilityCompact) || n.hasCapability(node.CapabilityIndex)
}

// canOwnRole reports whether the node can be the only one that a request can use.
func (n *nodeState) canOwnRole() bool {
	return n.hasCapability(placement.CapabilityLog) || n.hasCapability(placement.CapabilityCoordinate)
}

// probePorts finds the nodes that report, and accept no connection.
func (t *term) probePorts() {
	var running sync.WaitGroup
	defer running.Wait()
	for t.waitForHint(t.scheduler.portProbeRequested, syncutil.GetTickDelay(clusterPollInterval)) {
		for node, address := range t.scheduler.beginPortProbes() {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.ctx, portProbeInterval)
				defer cancel()
				t.scheduler.recordPortProbe(node, t.canReachPort(ctx, address))
			})
		}
	}
}

// beginPortProbes returns the address of each node whose probe is due. Query nodes, of which there can be a
// thousand, and workers are probed only until they answer.
func (s *scheduler) beginPortProbes() map[*nodeState]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	addresses := map[*nodeState]string{}
	for _, node := range s.nodes {
		needsProbe := node.canOwnRole() || node.acceptsCalls() && !node.port.isConfirmed
		if needsProbe && node.live && !node.port.isProbing && time.Since(node.port.probeTime) >= portProbeInterval {
			node.port.isProbing, node.port.probeTime = true, time.Now()
			addresses[node] = node.registration.GetAddress()
		}
	}
	return addresses
}

func (s *scheduler) recordPortProbe(node *nodeState, isReachable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node.port.isProbing = false
	node.port.isConfirmed = node.port.isConfirmed || isReachable
	if isReachable || !node.live {
		node.port.failureCount = 0
	} else {
		node.port.failureCount++
	}
	s.requestPass()
}
