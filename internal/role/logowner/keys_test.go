package logowner

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/wal"
)

type constantKeys struct{ wal.KeyValueStore }

func (constantKeys) GetValue(context.Context, string) ([]byte, error) { return []byte("owner"), nil }

func TestOwnershipKeyIsReadOnlyUnderACurrentLeader(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var directives node.Freshness
		isLeaderSilent := false
		confirmEtcd := func(context.Context) bool { return false }
		keys := guardedKeys{constantKeys{}, &directives, func() bool { return isLeaderSilent }, confirmEtcd}
		readKey := func() error {
			_, err := keys.GetValue(t.Context(), "logs/0")
			return err
		}
		directives.ObserveDirective(&seguepb.NodeDirective{})
		require.NoError(t, readKey())
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, readKey(), errEtcdUnconfirmed)
		directives.ObserveReport(&seguepb.NodeReport{DirectiveRevision: 1})
		require.NoError(t, readKey())
		isLeaderSilent = true
		require.ErrorIs(t, readKey(), errEtcdUnconfirmed)
		isLeaderSilent = false
		directives.ObserveDirective(&seguepb.NodeDirective{MayBeSuperseded: true})
		require.ErrorIs(t, readKey(), errEtcdUnconfirmed)
	})
}

func TestOwnershipKeyIsReadWithoutALeaderIfEveryCoordinatorConfirmsTheEtcd(t *testing.T) {
	confirmEtcd := func(context.Context) bool { return true }
	for _, isLeaderSilent := range []bool{false, true} {
		keys := guardedKeys{constantKeys{}, &node.Freshness{}, func() bool { return isLeaderSilent }, confirmEtcd}
		value, err := keys.GetValue(t.Context(), "logs/0")
		require.NoError(t, err)
		require.Equal(t, "owner", string(value))
	}
}
