package catalog

import (
	"context"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// RaiseTrimPoint stores at least sequence and the mirror's epoch in a log's trim point, and returns the stored
// value. It also rewrites a trim point that is missing, corrupt or lower than the mirror has seen it: a trim
// point only has to be at or below every flush sequence.
func (m *Mirror) RaiseTrimPoint(ctx context.Context, log uint32, sequence uint64) (uint64, error) {
	if sequence > max(m.GetTrimPoint(log), 1) {
		if err := m.storeShadowsOfLog(ctx, log); err != nil {
			return 0, err
		}
	}
	sequence = max(sequence, m.GetTrimPoint(log), 1)
	at := locateTrimPoint(log)
	stored, err := m.catalog.load(ctx, at)
	if err != nil && !IsUnreadable(err) {
		return 0, err
	}
	stored, err = m.catalog.swap(ctx, at, stored, m.epoch, func(next Record) error {
		counter := next.(*seguepb.CounterRecord)
		if counter.GetValue() >= sequence {
			return m.storeEpoch(counter)
		}
		counter.Value = sequence
		return nil
	})
	if err != nil {
		return 0, m.noteFence(err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.trimPoints[log] = max(m.trimPoints[log], stored.record.(*seguepb.CounterRecord).GetValue())
	return m.trimPoints[log], nil
}

// storeShadowsOfLog precedes a trim, so that a manifest that is restored from its shadow needs no trimmed chunk.
func (m *Mirror) storeShadowsOfLog(ctx context.Context, log uint32) error {
	for _, collectionID := range m.listCollectionsOfLog(log) {
		if err := m.StoreShadows(ctx, collectionID); err != nil {
			return err
		}
	}
	return nil
}

// GetTrimPoint returns the highest trim point of a log that the mirror has seen, or 0.
func (m *Mirror) GetTrimPoint(log uint32) uint64 {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.trimPoints[log]
}

// ClaimTrimPoints returns, by log, the trim points of the logs of shards. No earlier coordinator can raise them.
func (m *Mirror) ClaimTrimPoints(ctx context.Context, shards []*seguepb.Shard) (map[uint32]uint64, error) {
	trimPoints := map[uint32]uint64{}
	for _, shard := range shards {
		log := shard.GetLog()
		if m.GetTrimPoint(log) == 0 {
			if _, err := m.RaiseTrimPoint(ctx, log, 1); err != nil {
				return nil, err
			}
		}
		trimPoints[log] = m.GetTrimPoint(log)
	}
	return trimPoints, nil
}

// LimitTrims takes a lower bound of each log's end, and returns the highest trim points that the collections
// outside the directory permit. The caller reads the directory afterwards.
func (m *Mirror) LimitTrims(endSequences []uint64) []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	limits := slices.Clone(endSequences)
	for index, endSequence := range endSequences {
		log := uint32(index)
		m.trimLimits[log] = max(m.trimLimits[log], endSequence)
		for _, creation := range m.creations {
			if startSequence, usesLog := creation.startSequences[log]; usesLog {
				limits[log] = min(limits[log], startSequence)
			}
		}
	}
	return limits
}
