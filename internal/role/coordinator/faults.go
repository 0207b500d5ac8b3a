package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
)

const (
	// inheritedFaultTimeout replaces logActivationTimeout for an owner that has lacked the bucket since before this
	// term, such as a leader that has resigned for that reason. It lets a node notice that an outage has ended.
	inheritedFaultTimeout = 5 * time.Second
	// leaderFaultTimeout is how long a leader keeps a role that a standby could perform better. It exceeds the time
	// after which a standby reports that it has lost the bucket too.
	leaderFaultTimeout = 20 * time.Second
)

// describeFault returns what prevents a running node from performing its role, or "".
func (n *nodeState) describeFault() string {
	if bucketError := n.report.GetBucketError(); bucketError != "" {
		return "cannot use the bucket: " + bucketError
	}
	if n.report.GetIsCacheDiskStalled() {
		return fmt.Sprintf("its cache disk has not completed a write for over %s", node.DiskStallTimeout)
	}
	if n.port.IsUnreachable() {
		return "the leader cannot connect to " + n.registration.GetAddress()
	}
	return ""
}

func (n *nodeState) hasOnlyDiskFault() bool {
	return n.report.GetIsCacheDiskStalled() && n.report.GetBucketError() == "" && !n.port.IsUnreachable() &&
		!n.lacksRouteForRole()
}

// canLead reports whether the node is a coordinator that may be given the leadership.
func (n *nodeState) canLead() bool {
	return n.live && !n.permit.IsGranted() && n.port.IsConfirmed() && !n.report.GetIsEtcdUnreachable() &&
		n.hasCapability(placement.CapabilityCoordinate) && n.describeFault() == "" && !n.hasExpiredCertificate
}

// hasBetterStandbyLocked reports whether standby has a fault, and another one could succeed the leader.
func (s *scheduler) hasBetterStandbyLocked(standby *nodeState) bool {
	return (standby.describeFault() != "" || standby.hasExpiredCertificate) &&
		slices.ContainsFunc(s.nodeIDs, func(id string) bool { return id != s.leaderID && s.nodes[id].canLead() })
}

// getLogTimeout returns how long the node keeps a log that accepts no write.
func (n *nodeState) getLogTimeout() time.Duration {
	if n.hasUsedBucket {
		return logActivationTimeout
	}
	return inheritedFaultTimeout
}

func (s *scheduler) getLeaderBucketErrorLocked() string {
	if leader := s.nodes[s.leaderID]; leader != nil {
		return leader.report.GetBucketError()
	}
	return ""
}

func (s *scheduler) getLeaderBucketError() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getLeaderBucketErrorLocked()
}

// findLeaderFault returns why another coordinator should lead, or nil.
func (s *scheduler) findLeaderFault() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var hasStandby, hasStandbyWithBucket bool
	var registeredCount, liveCount int
	for _, node := range s.listMembersLocked() {
		if node.registration.GetId() == s.leaderID || !node.registration.GetGateChecked() {
			continue
		}
		registeredCount++
		if node.live {
			liveCount++
		}
		hasStandby = hasStandby || node.hasCapability(placement.CapabilityCoordinate)
		hasStandbyWithBucket = hasStandbyWithBucket || node.canLead() && node.report.BucketError != nil
	}
	switch bucketError := s.getLeaderBucketErrorLocked(); {
	case s.services.IsEtcdDown():
		// No successor can be elected.
		return nil
	case bucketError != "" && hasStandbyWithBucket:
		return errors.New("this coordinator alone cannot use the bucket: " + bucketError)
	case 2*liveCount < registeredCount && hasStandby && s.services.DescribeOutage() == "":
		return fmt.Errorf("only %d of %d other registered nodes reach this coordinator", liveCount, registeredCount)
	}
	return nil
}

// waitForLeaderFault returns when the term ends, or when findLeaderFault has failed for leaderFaultTimeout.
func (t *term) waitForLeaderFault() error {
	for faultDuration := time.Duration(0); syncutil.Sleep(t.ctx, clusterPollInterval); {
		faultDuration += clusterPollInterval
		if fault := t.scheduler.findLeaderFault(); fault == nil {
			faultDuration = 0
		} else if faultDuration > leaderFaultTimeout {
			return fault
		}
	}
	return t.ctx.Err()
}
