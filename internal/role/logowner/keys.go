package logowner

import (
	"context"
	"errors"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/wal"
)

var errEtcdUnconfirmed = errors.New("no current leader confirms that this etcd is still the cluster's")

// guardedKeys reads the ownership keys only while the node follows a current leader. An unchanged key renews a
// lease without the bucket, but a successor changes the key only in its own etcd, which may have replaced this one.
// No term can start without the bucket, so the confirmation of every coordinator replaces that of a leader.
type guardedKeys struct {
	wal.KeyValueStore
	directives     *node.Freshness
	isLeaderSilent func() bool
	confirmEtcd    func(context.Context) (isConfirmed bool)
}

func (k guardedKeys) GetValue(ctx context.Context, name string) ([]byte, error) {
	if (!k.directives.IsFresh() || k.isLeaderSilent()) && !k.confirmEtcd(ctx) {
		return nil, errEtcdUnconfirmed
	}
	return k.KeyValueStore.GetValue(ctx, name)
}
