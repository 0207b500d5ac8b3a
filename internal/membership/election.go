package membership

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const leaderTTLSeconds = 2

// Campaign waits until the coordinator at address is elected, or ctx ends. The returned context ends
// when another coordinator is seen to be elected. It does not end while etcd is merely unreachable, so
// the leader must also stop when the bucket shows a later epoch; safety rests on that epoch alone.
// resign lets a standby be elected at once, and must be called.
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
		if granted, err := c.grantLease(ctx, leaderTTLSeconds); err == nil {
			isSuperseded := false
			for {
				holder, holderLease, err := c.putIfAbsent(granted.ctx, leaderKey, []byte(address), granted.id)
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
				if isSuperseded || !c.waitForLeaderChange(granted.ctx) {
					break
				}
			}
			granted.revoke()
			if isSuperseded {
				return
			}
		}
		if !sleep(ctx) {
			return
		}
	}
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

// watchLeader reports the leader until ctx ends. ctx is that of a lease, because a watch stays silent
// for ever after etcd restarts empty, and the lease is lost in that case.
func (c *Client) watchLeader(ctx context.Context, setLeader func(address string)) {
	for {
		getContext, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := c.etcd.Get(getContext, leaderKey)
		cancel()
		if err == nil {
			address := ""
			if len(response.Kvs) > 0 {
				address = string(response.Kvs[0].Value)
			}
			setLeader(address)
			watchContext, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
			for change := range c.etcd.Watch(watchContext, leaderKey, clientv3.WithRev(response.Header.Revision+1)) {
				for _, event := range change.Events {
					setLeader(string(event.Kv.Value))
				}
			}
			cancel()
		}
		if !sleep(ctx) {
			return
		}
	}
}
