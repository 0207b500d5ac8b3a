package membership

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/feature"
)

const (
	leaderTTLSeconds = 2
	// etcd expires a lease up to 2.5 s after its holder has failed, and grants no shorter one. So the
	// leader renews at heartbeatInterval, and a standby revokes a lease that has not been renewed for 1 s.
	heartbeatInterval = 200 * time.Millisecond
	// silentRoundCount consecutive observations let the heartbeats that an etcd stall has delayed arrive.
	silentRoundCount = 2
	// leaderWatchDuration bounds one watch of the leader. After a restore of etcd, a watch resumes at a revision
	// that etcd has not reached, and stays silent.
	leaderWatchDuration = 5 * time.Second
)

// Campaign waits until the coordinator at address is elected, or ctx ends. The returned context ends
// when another coordinator is seen to be elected. It does not end while etcd is merely unreachable, so
// the leader must also stop when the bucket shows a later epoch; safety rests on that epoch alone.
// resign lets a standby be elected at once, and must be called. A leader that lacks feature.Baseline is deposed.
func (c *Client) Campaign(ctx context.Context, address string) (term context.Context, resign func(), err error) {
	term, cancel := context.WithCancel(ctx)
	elected, finished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		defer cancel()
		c.holdLeadership(term, address, elected)
	}()
	resign = func() {
		cancel()
		<-finished
	}
	select {
	case <-elected:
		return term, resign, nil
	case <-finished:
		return nil, nil, context.Cause(term)
	}
}

// holdLeadership closes elected on the first win, and returns when ctx ends or a later round is lost.
func (c *Client) holdLeadership(ctx context.Context, address string, elected chan<- struct{}) {
	isLeader := false
	for {
		if granted, err := c.grantLease(ctx, leaderTTLSeconds, heartbeatInterval); err == nil {
			isSuperseded, silentCount, supportedLease := false, 0, clientv3.NoLease
			for {
				holder, holderLease, err := c.putIfAbsent(
					granted.ctx, c.getExpectedID(), leaderKey, []byte(address), granted.id)
				if err == nil && holderLease == granted.id {
					if !isLeader {
						isLeader = true
						close(elected)
					}
					<-granted.ctx.Done()
					break
				}
				// A key with this address and another lease is from an earlier lease or process, and will expire.
				isSuperseded = err == nil && isLeader && string(holder) != address
				if isSuperseded {
					break
				}
				if err == nil && holderLease != supportedLease {
					if node := c.findLatestNode(granted.ctx, string(holder)); feature.HasBaseline(node) {
						supportedLease = holderLease
					} else if node != nil {
						c.logger.Warn(
							"the leader runs an unsupported release; revoking its lease",
							"node_id",
							node.GetId(),
						)
						if c.revokeLease(granted.ctx, holderLease) {
							continue
						}
					}
				}
				if silentCount++; err != nil || !c.isLeaseSilent(granted.ctx, holderLease) {
					silentCount = 0
				}
				if silentCount >= silentRoundCount {
					c.logger.Warn(
						"the leader has not renewed its lease for 1 s; revoking it",
						"leader_address",
						string(holder),
					)
					silentCount = 0
					c.revokeLease(granted.ctx, holderLease)
				} else if !c.waitForLeaderChange(granted.ctx) {
					break
				}
			}
			granted.revoke()
			if isSuperseded {
				return
			}
		}
		if !syncutil.Sleep(ctx, retryDelay) {
			return
		}
	}
}

// DeposeStoppedLeader revokes the lease of the leader at address if isStopped, which starts an election at once.
// It reads the lease first, so that it deposes no process that has started at that address since.
func (c *Client) DeposeStoppedLeader(ctx context.Context, address string, isStopped func() bool) {
	result, _ := c.runOperation(ctx, c.getExpectedID(), clientv3.OpGet(leaderKey))
	pairs := result.GetResponseRange().GetKvs()
	if len(pairs) > 0 && string(pairs[0].Value) == address && isStopped() {
		c.logger.Warn("the leader's process has stopped; revoking its lease", "leader_address", address)
		c.revokeLease(ctx, clientv3.LeaseID(pairs[0].Lease))
	}
}

// findLatestNode returns the last registration with address, or nil if there is none or etcd does not answer.
func (c *Client) findLatestNode(ctx context.Context, address string) *seguepb.NodeRegistration {
	nodes, _ := c.ListNodesInRegistrationOrder(ctx)
	for _, node := range slices.Backward(nodes) {
		if node.GetAddress() == address {
			return node
		}
	}
	return nil
}

// isLeaseSilent reports whether a lease was last renewed more than 1 s ago. etcd rounds TTL down to seconds.
func (c *Client) isLeaseSilent(ctx context.Context, id clientv3.LeaseID) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := c.etcd.TimeToLive(ctx, id)
	return err == nil && response.GrantedTTL-response.TTL >= 2
}

// waitForLeaderChange returns when the leader key changes or retryDelay passes; false means that ctx ended.
func (c *Client) waitForLeaderChange(ctx context.Context) bool {
	watchContext, cancel := context.WithTimeout(ctx, retryDelay)
	defer cancel()
	select {
	case <-c.etcd.Watch(watchContext, leaderKey):
	case <-watchContext.Done():
	}
	return ctx.Err() == nil
}

// watchLeader reports the leader until ctx ends, or until the endpoints lead to another etcd.
func (c *Client) watchLeader(ctx context.Context, setLeader func(address string)) {
	for {
		result, err := c.runOperation(ctx, c.getExpectedID(), clientv3.OpGet(leaderKey))
		if errors.Is(err, ErrOtherEtcd) {
			return
		}
		if err == nil {
			response, address := result.GetResponseRange(), ""
			if len(response.Kvs) > 0 {
				address = string(response.Kvs[0].Value)
			}
			setLeader(address)
			watchContext, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), leaderWatchDuration)
			for change := range c.etcd.Watch(watchContext, leaderKey, clientv3.WithRev(response.Header.Revision+1)) {
				for _, event := range change.Events {
					setLeader(string(event.Kv.Value))
				}
			}
			hasExpired := watchContext.Err() != nil && ctx.Err() == nil
			cancel()
			if hasExpired {
				continue
			}
		}
		if !syncutil.Sleep(ctx, retryDelay) {
			return
		}
	}
}
