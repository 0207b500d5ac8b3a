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

// probePorts finds the nodes that report, and accept no connection.
func (t *term) probePorts() {
	for syncutil.Sleep(t.ctx, syncutil.GetTickDelay(portProbeInterval)) {
		var running sync.WaitGroup
		for _, member := range t.scheduler.ListNodes() {
			if member.Report == nil || !member.HasCapability(placement.CapabilityLog, placement.CapabilityCoordinate) {
				continue
			}
			running.Go(func() {
				ctx, cancel := context.WithTimeout(t.ctx, portProbeInterval)
				defer cancel()
				t.scheduler.recordPortProbe(member.Registration, t.canReachPort(ctx, member.Registration.GetAddress()))
			})
		}
		running.Wait()
	}
}

func (s *scheduler) recordPortProbe(registration *seguepb.NodeRegistration, isReachable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node := s.nodes[registration.GetId()]
	if node == nil || node.registration.GetIncarnation() != registration.GetIncarnation() {
		return
	}
	if isReachable || !node.live {
		node.portFailureCount = 0
	} else {
		node.portFailureCount++
	}
}
