package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
)

func TestEtcdIsConfirmedOnlyWhileEveryCoordinatorAnswersWithItsID(t *testing.T) {
	newRecord := func(revision uint64, etcdID string) *seguepb.ClusterRecord {
		return &seguepb.ClusterRecord{Header: &seguepb.RecordHeader{Revision: revision}, EtcdId: etcdID}
	}
	env := newCallerEnv(t)
	isConfirmed := func() bool { return env.ConfirmEtcdWithCoordinators(t.Context()) }
	require.False(t, isConfirmed())

	first, second := gate.NewKeeper(nil, 1), gate.NewKeeper(nil, 1)
	firstEnv, secondEnv := &Env{Gate: first}, &Env{Gate: second}
	firstAddress, _ := startPeer(t, firstEnv)
	secondAddress, stopSecond := startPeer(t, secondEnv)
	directive := &seguepb.NodeDirective{
		Epoch: 5, Cluster: newRecord(1, "old"), CoordinatorAddresses: []string{firstAddress, secondAddress},
	}
	for _, receiver := range []*Env{env, firstEnv, secondEnv} {
		receiver.directive.Store(directive)
	}
	first.Observe(newRecord(1, "old"))
	require.False(t, isConfirmed(), "the second coordinator has read no cluster record")
	second.Observe(newRecord(1, "old"))
	require.Eventually(t, isConfirmed, waitTimeout, 10*time.Millisecond)
	second.Observe(newRecord(2, "new"))
	require.False(t, isConfirmed())
	second.Observe(newRecord(3, "old"))
	require.Eventually(t, isConfirmed, waitTimeout, 10*time.Millisecond)
	secondEnv.directive.Store(&seguepb.NodeDirective{Epoch: 6})
	require.False(t, isConfirmed(), "a later term may run on a restored copy of the etcd")
	secondEnv.directive.Store(nil)
	require.False(t, isConfirmed(), "a restarted coordinator does not know the last term")
	secondEnv.directive.Store(directive)
	require.Eventually(t, isConfirmed, waitTimeout, 10*time.Millisecond)
	stopSecond()
	require.False(t, isConfirmed())
}
