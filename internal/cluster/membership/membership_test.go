package membership

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/model/feature"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

func newClient(t *testing.T, etcd *emulatortest.Etcd) *Client {
	client, err := New(Config{Endpoints: []string{etcd.Address}}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func receiveValue[Value any](t *testing.T, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		require.FailNow(t, "no value arrived")
	}
	return value
}

func listNodes(t *testing.T, client *Client) []*seguepb.NodeRegistration {
	nodes, err := client.ListNodes(t.Context())
	require.NoError(t, err)
	return nodes
}

// registeredNode runs KeepRegistered. Each check announces itself on checks and returns the next verdict.
type registeredNode struct {
	checks, checked  chan struct{}
	verdicts, result chan error
	leader           atomic.Value
	stop             context.CancelFunc
}

func startNode(t *testing.T, client *Client, incarnation uint64) *registeredNode {
	ctx, cancel := context.WithCancel(t.Context())
	node := &registeredNode{
		checks: make(
			chan struct{},
			16,
		),
		checked:  make(chan struct{}, 16),
		verdicts: make(chan error, 16),
		result:   make(chan error, 1),
		stop:     cancel,
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		registration := &seguepb.NodeRegistration{
			Id:          "query-1",
			Incarnation: incarnation,
			Features:    uint64(feature.Baseline),
		}
		node.result <- client.KeepRegistered(ctx, registration, RegistrationHooks{
			Check: func(ctx context.Context) error {
				node.checks <- struct{}{}
				select {
				case err := <-node.verdicts:
					return err
				case <-ctx.Done():
					return ctx.Err()
				}
			},
			OnChecked: func() { node.checked <- struct{}{} },
			SetLeader: func(address string) { node.leader.Store(address) },
		})
	})
	return node
}

// passCheck verifies that the node is listed during its check, and counts as checked only afterwards.
func (n *registeredNode) passCheck(t *testing.T, client *Client) {
	receiveValue(t, n.checks)
	nodes := listNodes(t, client)
	require.Len(t, nodes, 1)
	require.False(t, nodes[0].GetGateChecked())
	require.False(t, client.IsRegistered())
	n.verdicts <- nil
	receiveValue(t, n.checked)
	require.True(t, listNodes(t, client)[0].GetGateChecked())
	require.True(t, client.IsRegistered())
}

func revokeLease(t *testing.T, client *Client, prefix string) {
	response, err := client.etcd.Get(t.Context(), prefix, clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = client.etcd.Revoke(t.Context(), clientv3.LeaseID(response.Kvs[0].Lease))
	require.NoError(t, err)
}

func TestANodeRegistersBeforeItsCheckAndAgainAfterALostLease(t *testing.T) {
	t.Parallel()
	etcd := emulatortest.StartEtcd(t)
	client := newClient(t, etcd)
	node := startNode(t, client, 1)
	node.passCheck(t, client)
	revokeLease(t, client, nodesPrefix)
	node.passCheck(t, client)
	etcd.RestartEmpty(t)
	node.passCheck(t, client)
	node.stop()
	require.NoError(t, receiveValue(t, node.result))
}

func TestAFailedCheckAfterALostLeaseEndsTheRegistration(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	node := startNode(t, client, 1)
	node.passCheck(t, client)
	refusal := errors.New("refused")
	node.verdicts <- refusal
	revokeLease(t, client, nodesPrefix)
	require.ErrorIs(t, receiveValue(t, node.result), refusal)
	require.Empty(t, node.checked)
	require.Eventually(t, func() bool { return len(listNodes(t, client)) == 0 }, waitTimeout, pollInterval)
}

func TestARestartedNodeDoesNotHideItsPausedPredecessor(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	receiveValue(t, startNode(t, client, 1).checks)
	receiveValue(t, startNode(t, client, 2).checks)
	require.Len(t, listNodes(t, client), 2)
}

type wonTerm struct {
	ctx    context.Context
	resign func()
}

func startCampaign(t *testing.T, client *Client, address string) <-chan wonTerm {
	won := make(chan wonTerm, 1)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		term, resign, err := client.Campaign(t.Context(), address)
		if err != nil {
			assert.ErrorIs(t, err, context.Canceled)
			return
		}
		won <- wonTerm{term, resign}
		<-term.Done()
		resign()
	})
	return won
}

func TestAStandbyIsElectedOnlyAfterTheLeaderResigns(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	observer := startNode(t, client, 1)
	observer.verdicts <- nil
	leader := receiveValue(t, startCampaign(t, client, "first"))
	standby := startCampaign(t, client, "second")
	require.Eventually(t, func() bool { return observer.leader.Load() == "first" }, waitTimeout, pollInterval)
	require.Never(t, func() bool { return len(standby) > 0 }, 3*retryDelay, pollInterval)
	leader.resign()
	require.NoError(t, receiveValue(t, standby).ctx.Err())
	require.Eventually(t, func() bool { return observer.leader.Load() == "second" }, waitTimeout, pollInterval)
}

func TestOnlyTheStoppedLeaderIsDeposed(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	leader := receiveValue(t, startCampaign(t, client, "first"))
	standby := startCampaign(t, client, "second")
	client.DeposeStoppedLeader(t.Context(), "second", func() bool { return true })
	client.DeposeStoppedLeader(t.Context(), "first", func() bool { return false })
	require.Never(t, func() bool { return len(standby) > 0 }, 3*retryDelay, pollInterval)

	// The lease that is revoked is that from before the probe.
	var successor wonTerm
	client.DeposeStoppedLeader(t.Context(), "first", func() bool {
		leader.resign()
		successor = receiveValue(t, standby)
		return true
	})
	third := startCampaign(t, client, "third")
	require.Never(t, func() bool { return len(third) > 0 }, 3*retryDelay, pollInterval)

	client.DeposeStoppedLeader(t.Context(), "second", func() bool { return true })
	require.NoError(t, receiveValue(t, third).ctx.Err())
	receiveValue(t, successor.ctx.Done())
}

func TestATermOutlastsTheLossOfEtcdAndEndsWhenAnotherLeaderIsSeen(t *testing.T) {
	t.Parallel()
	etcd := emulatortest.StartEtcd(t)
	client := newClient(t, etcd)
	observer := startNode(t, client, 1)
	observer.verdicts <- nil
	leader := receiveValue(t, startCampaign(t, client, "first"))
	receiveValue(t, observer.checked)
	etcd.RestartEmpty(t)
	observer.verdicts <- nil
	require.Eventually(t, func() bool {
		address, _ := client.get(t.Context(), leaderKey)
		return string(address) == "first"
	}, waitTimeout, pollInterval)
	require.NoError(t, leader.ctx.Err())

	// A successor's key appears while the leader's lease expires, as after a pause of the leader.
	previous, err := client.etcd.Put(t.Context(), leaderKey, "second", clientv3.WithPrevKV())
	require.NoError(t, err)
	_, err = client.etcd.Revoke(t.Context(), clientv3.LeaseID(previous.PrevKv.Lease))
	require.NoError(t, err)
	receiveValue(t, leader.ctx.Done())
	require.Eventually(t, func() bool { return observer.leader.Load() == "second" }, waitTimeout, pollInterval)
}

// futureWatcher starts each watch at a revision that etcd has not reached, as it is after a restore.
type futureWatcher struct{ clientv3.Watcher }

func (w futureWatcher) Watch(ctx context.Context, key string, _ ...clientv3.OpOption) clientv3.WatchChan {
	return w.Watcher.Watch(ctx, key, clientv3.WithRev(1<<40))
}

func TestANodeFindsTheLeaderAlthoughItsWatchIsSilent(t *testing.T) {
	t.Parallel()
	client := newClient(t, emulatortest.StartEtcd(t))
	client.etcd.Watcher = futureWatcher{client.etcd.Watcher}
	observer := startNode(t, client, 1)
	observer.verdicts <- nil
	require.Eventually(t, func() bool { return observer.leader.Load() == "" }, waitTimeout, pollInterval)
	receiveValue(t, startCampaign(t, client, "first"))
	require.Eventually(t, func() bool { return observer.leader.Load() == "first" }, waitTimeout, pollInterval)
}
