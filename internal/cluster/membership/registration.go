package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/feature"
)

const (
	registrationTTLSeconds      = 6
	registrationRenewalInterval = 2 * time.Second
	otherEtcdRetryDelay         = time.Second
)

// RegistrationHooks connects KeepRegistered to its node.
type RegistrationHooks struct {
	// Check runs after each registration, the first and each one after a lost lease. An error ends
	// KeepRegistered, except ErrOtherEtcd, after which the node connects and registers again.
	Check func(ctx context.Context) error
	// OnChecked runs when the registration records that Check has succeeded.
	OnChecked func()
	// SetLeader receives the leading coordinator's address, or "", whenever it may have changed.
	SetLeader func(address string)
}

// KeepRegistered keeps node registered until ctx ends or hooks.Check fails, and then removes it.
// Each process incarnation has its own key, so a paused predecessor stays visible until it expires.
func (c *Client) KeepRegistered(ctx context.Context, node *seguepb.NodeRegistration, hooks RegistrationHooks) error {
	var lastWarning time.Time
	for {
		granted, err := c.grantLease(ctx, registrationTTLSeconds, registrationRenewalInterval)
		if err != nil {
			// The member may have lost its quorum, and a new connection can reach another.
			c.connections.closeAll()
		} else {
			if err = c.putRegistration(granted, node, false); err == nil {
				err = hooks.Check(granted.ctx)
				if err != nil && granted.ctx.Err() == nil && !errors.Is(err, ErrOtherEtcd) {
					granted.revoke()
					return err
				}
			}
			if err == nil {
				if err = c.putRegistration(granted, node, true); err == nil {
					c.isRegistered.Store(true)
					hooks.OnChecked()
					c.watchLeader(granted.ctx, hooks.SetLeader)
					c.isRegistered.Store(false)
					err = fmt.Errorf("lease %x was lost", granted.id)
				}
			}
			granted.revoke()
		}
		delay := retryDelay
		if errors.Is(err, ErrOtherEtcd) {
			c.connections.closeAll()
			delay = otherEtcdRetryDelay
		}
		if !syncutil.Sleep(ctx, delay) {
			return nil
		}
		if time.Since(lastWarning) > 10*time.Second {
			lastWarning = time.Now()
			c.logger.Warn("not registered in etcd; retrying", "error", err)
		}
	}
}

// IsRegistered reports whether KeepRegistered holds a lease for a registration that has passed its check.
func (c *Client) IsRegistered() bool { return c.isRegistered.Load() }

// IsReachable reports whether etcd has answered within two renewal intervals. KeepRegistered must be running.
func (c *Client) IsReachable() bool {
	contactTime := c.contactTime.Load()
	return contactTime != nil && time.Since(*contactTime) < 2*registrationRenewalInterval
}

func (c *Client) putRegistration(granted *lease, node *seguepb.NodeRegistration, gateChecked bool) error {
	node = proto.CloneOf(node)
	node.GateChecked = gateChecked
	value, err := proto.Marshal(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(granted.ctx, requestTimeout)
	defer cancel()
	key := fmt.Sprintf("%s%s/%x", nodesPrefix, node.GetId(), node.GetIncarnation())
	_, err = c.etcd.Put(ctx, key, string(value), clientv3.WithLease(granted.id))
	return err
}

// ListNodes reads the registrations linearizably. A restarted node can appear once per incarnation for a few seconds.
// It omits the nodes that lack feature.Baseline: they get no work, so nothing must wait for them.
func (c *Client) ListNodes(ctx context.Context) ([]*seguepb.NodeRegistration, error) {
	nodes, err := c.listNodes(ctx, clientv3.SortByKey)
	return RemoveUnsupported(nodes), err
}

// RemoveUnsupported removes the nodes that lack feature.Baseline from nodes, in place.
func RemoveUnsupported(nodes []*seguepb.NodeRegistration) []*seguepb.NodeRegistration {
	return slices.DeleteFunc(nodes, func(node *seguepb.NodeRegistration) bool { return !feature.HasBaseline(node) })
}

// ListNodesInRegistrationOrder reads every registration linearizably, and returns the earliest first.
func (c *Client) ListNodesInRegistrationOrder(ctx context.Context) ([]*seguepb.NodeRegistration, error) {
	return c.listNodes(ctx, clientv3.SortByCreateRevision)
}

func (c *Client) listNodes(ctx context.Context, order clientv3.SortTarget) ([]*seguepb.NodeRegistration, error) {
	listing := clientv3.OpGet(nodesPrefix, clientv3.WithPrefix(), clientv3.WithSort(order, clientv3.SortAscend))
	result, err := c.runOperation(ctx, c.getExpectedID(), listing)
	if err != nil {
		return nil, fmt.Errorf("list the nodes in etcd: %w", err)
	}
	response := result.GetResponseRange()
	nodes := make([]*seguepb.NodeRegistration, len(response.Kvs))
	for index, pair := range response.Kvs {
		nodes[index] = &seguepb.NodeRegistration{}
		if err := proto.Unmarshal(pair.Value, nodes[index]); err != nil {
			return nil, fmt.Errorf("decode the registration %s: %w", pair.Key, err)
		}
	}
	return nodes, nil
}
