package maintenance

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/gc"
	"github.com/segue-db/segue/internal/format"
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
		return m.collections[collectionID] == nil || len(times.GetStartUnixMs()) == 0 && times.GetSuspectGeneration() <= m.cluster.GetConvertedGeneration()
	})
	return &seguepb.GraceTimes{Collections: maps.Clone(m.graceTimes)}
}

// recordGraceTimesLocked records the result of a pass. During a conversion it adds the suspects.
func (m *Manager) recordGraceTimesLocked(collection *collectionState, startTimes gc.GraceTimes) {
	state, times := &collection.garbage, &seguepb.CollectionGraceTimes{StartUnixMs: startTimes}
	generation := state.cleanGeneration
	if state.suspects != nil {
		generation = state.suspectGeneration
	}
	if generation > m.cluster.GetConvertedGeneration() {
		times.SuspectGeneration = generation
		for key := range state.suspects {
			times.SuspectKeyHashes = append(times.SuspectKeyHashes, xxhash.Sum64String(key))
		}
		slices.Sort(times.SuspectKeyHashes)
	}
	m.graceTimes[collection.id] = times
}

// selectSuspects returns the unreferenced files that may be older than generation. Under writes some file
// is always in its grace period, so a leader that suspected them all would need a term longer than that.
func selectSuspects(unreferenced map[string]uint64, inherited *seguepb.CollectionGraceTimes, generation format.Generation) map[string]uint64 {
	suspects := maps.Clone(unreferenced)
	if inherited.GetSuspectGeneration() == generation {
		maps.DeleteFunc(suspects, func(key string, _ uint64) bool {
			_, isSuspect := slices.BinarySearch(inherited.GetSuspectKeyHashes(), xxhash.Sum64String(key))
			return !isSuspect
		})
	}
	return suspects
}
