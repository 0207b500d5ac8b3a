package maintenance

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/compaction"
)

const (
	trimInterval = 5 * time.Second
	trimTimeout  = 2 * time.Minute
)

func (m *Manager) runTrimmer() {
	// Each round trims at most to the ends that the previous one saw, so a new owner of a log still
	// finds the recent chunks that deduplicate retries.
	previousEnds := make([]uint64, len(m.cluster.Logs))
	for {
		m.cluster.Mutex.Lock()
		ends := make([]uint64, len(m.cluster.Logs))
		for log := range m.cluster.Logs {
			ends[log] = max(previousEnds[log], m.conversion.getEndSequence(uint32(log)))
			previousEnds[log] = m.cluster.Logs[log].Report.GetEndSequence()
		}
		m.cluster.Mutex.Unlock()
		ctx, cancel := context.WithTimeout(m.cluster.Context, trimTimeout)
		if err := m.trimLogs(ctx, ends); err != nil && m.cluster.Context.Err() == nil {
			m.cluster.Logger.Warn("log trimming failed", "error", err)
		}
		cancel()
		if !syncutil.Sleep(m.cluster.Context, maxStepInterval) || !syncutil.SleepOrWake(m.cluster.Context, trimInterval, m.trimWake) {
			return
		}
	}
}

// trimLogs trims each log as far as its shards permit, and at most to its entry in ends, which the
// caller has observed before the call.
func (m *Manager) trimLogs(ctx context.Context, ends []uint64) error {
	if len(m.planTrims(m.cluster.Mirror.GetDirectory(), ends)) == 0 {
		return nil
	}
	// The directory comes from the bucket: the mirror of a deposed coordinator lacks new collections.
	directory, err := m.cluster.Env.Catalog.ReadDirectory(ctx)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	failures := make([]error, len(ends))
	for log, sequence := range m.planTrims(directory, ends) {
		group.Go(func() { failures[log] = m.trimLog(ctx, log, sequence) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// planTrims returns the trim point of each log that needs a trim. A mirrored flush sequence may be
// out of date, but is never too high.
func (m *Manager) planTrims(directory *seguepb.Directory, ends []uint64) map[uint32]uint64 {
	var shards []compaction.Shard
	for _, collectionID := range directory.GetCollections() {
		collection := m.cluster.Mirror.GetCollection(collectionID)
		if collection == nil {
			return nil
		}
		for _, shard := range collection.GetShards() {
			shards = append(shards, compaction.Shard{Shard: shard, Manifest: m.cluster.Mirror.GetManifest(collectionID, shard.GetId())})
		}
	}
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	trims := map[uint32]uint64{}
	for log, logState := range m.cluster.Logs {
		// The first trim finishes the deletions of an earlier coordinator.
		if sequence := compaction.ComputeTrimPoint(uint32(log), ends[log], shards); sequence > logState.TrimPoint || !logState.IsTrimmed {
			trims[uint32(log)] = sequence
		}
	}
	return trims
}

func (m *Manager) trimLog(ctx context.Context, log uint32, sequence uint64) error {
	trimError := m.cluster.LogClient.Trim(ctx, log, max(sequence, 1))
	// A failed trim may have raised the trim point, and an earlier coordinator may have stored a higher one.
	trimPoint, err := m.cluster.Env.Catalog.ReadTrimPoint(ctx, log)
	if err != nil {
		return fmt.Errorf("read the trim point of log %d: %w", log, err)
	}
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	m.cluster.Logs[log].TrimPoint, m.cluster.Logs[log].IsTrimmed = trimPoint, trimError == nil
	m.cluster.RequestStep()
	return trimError
}
