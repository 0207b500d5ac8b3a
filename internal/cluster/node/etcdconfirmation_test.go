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
	firstAddress, _ := startPeer(t, &Env{Gate: first})
	secondAddress, stopSecond := startPeer(t, &Env{Gate: second})
	env.directive.Store(&seguepb.NodeDirective{
		Cluster: newRecord(1, "old"), CoordinatorAddresses: []string{firstAddress, secondAddress},
	})
	first.Observe(newRecord(1, "old"))
	require.False(t, isConfirmed(), "the second coordinator has read no cluster record")
	second.Observe(newRecord(1, "old"))
	require.Eventually(t, isConfirmed, waitTimeout, 10*time.Millisecond)
	second.Observe(newRecord(2, "new"))
	require.False(t, isConfirmed())
	second.Observe(newRecord(3, "old"))
	require.Eventually(t, isConfirmed, waitTimeout, 10*time.Millisecond)
	stopSecond()
	require.False(t, isConfirmed())
}
