package maintenance

import (
	"bytes"
	"context"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/syncutil"
)

const (
	graceTimesValueName     = "grace-times"
	graceTimesStoreInterval = 500 * time.Millisecond
	// maxGraceTimesBytes is below the request limit of etcd.
	maxGraceTimesBytes = 1 << 20
)

// valueStore is the part of membership.Client that maintenance uses.
type valueStore interface {
	GetValue(ctx context.Context, name string) ([]byte, error)
	PutValue(ctx context.Context, name string, value []byte) error
}

// persistGraceTimes reads the start times of the previous leader's grace periods from etcd, and stores
// this leader's whenever they change. Without them the periods restart, which only delays deletions.
func (m *Manager) persistGraceTimes() {
	inherited := &seguepb.GraceTimes{}
	stored, err := m.values.GetValue(m.ctx, graceTimesValueName)
	if err == nil {
		err = proto.Unmarshal(stored, inherited)
	}
	if err != nil && m.ctx.Err() == nil {
		m.logger.Warn("cannot read the grace periods from etcd; restarting them", "error", err)
	}
	m.mutex.Lock()
	m.graceTimes = map[uint64]*seguepb.CollectionGraceTimes{}
	maps.Copy(m.graceTimes, inherited.GetCollections())
	m.mutex.Unlock()
	syncutil.Notify(m.wake)
	for syncutil.Sleep(m.ctx, graceTimesStoreInterval) {
		data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m.collectGraceTimes())
		if err == nil && len(data) <= maxGraceTimesBytes && !bytes.Equal(data, stored) && m.values.PutValue(m.ctx, graceTimesValueName, data) == nil {
			stored = data
		}
	}
}

func (m *Manager) collectGraceTimes() *seguepb.GraceTimes {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.graceTimes, func(collectionID uint64, times *seguepb.CollectionGraceTimes) bool {
		return m.collections[collectionID] == nil || len(times.GetStartUnixMs()) == 0
	})
	return &seguepb.GraceTimes{Collections: maps.Clone(m.graceTimes)}
}
