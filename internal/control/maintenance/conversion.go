package maintenance

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// appendSettleDelay lets the appends end that proxies encoded before they saw the new generation.
	appendSettleDelay = 2 * time.Second
	// logReportDelay is how long to wait for a report that shows which shards are idle.
	logReportDelay = time.Second
	// rateTimeConstant smooths the reported conversion rate.
	rateTimeConstant = 5 * time.Second
)

// conversionState tracks what remains after the planners have converted every file: the log records.
type conversionState struct {
	generation format.Generation
	running    bool
	backoff    backoff
	// proxiesTime is since when every proxy writes generation, or zero.
	proxiesTime time.Time
	// endSequences has, for each log, a sequence above every old record. It was read at endTime.
	endSequences []uint64
	endTime      time.Time

	remainingBytes uint64
	byteRate       rateMeter
	// filesConverted is set while no old data file remains outside snapshots.
	filesConverted bool
}

func (c *conversionState) getEndSequence(log uint32) uint64 {
	if c.endSequences == nil {
		return 0
	}
	return c.endSequences[log]
}

// getConversionSequenceLocked returns the sequence that conversion needs the log's shards to flush to.
func (m *Manager) getConversionSequenceLocked(log uint32, now time.Time) uint64 {
	sequence := m.conversion.getEndSequence(log)
	if m.logs[log].report.GetEndSequence() < sequence && now.Sub(m.conversion.endTime) < logReportDelay {
		return 0
	}
	return sequence
}

func (m *Manager) measureConversionLocked(now time.Time) {
	state, generation := &m.conversion, gate.GetWriteGeneration(m.cluster.GetGate())
	if state.generation != generation {
		state.generation, state.proxiesTime, state.endSequences = generation, time.Time{}, nil
	}
	var remainingBytes uint64
	state.filesConverted = true
	for _, collection := range m.collections {
		state.filesConverted = state.filesConverted && collection.garbage.cleanGeneration == generation
		for _, shard := range collection.shards {
			remainingBytes += shard.summary.OldBytes
		}
	}
	state.filesConverted = state.filesConverted && remainingBytes == 0
	state.byteRate.addAmount(max(float64(state.remainingBytes)-float64(remainingBytes), 0), now, rateTimeConstant)
	state.remainingBytes = remainingBytes
}

// findOldProxyLocked returns the ID of a proxy that may still write old records, or "".
func (m *Manager) findOldProxyLocked() string {
	for nodeID, proxy := range m.pool.nodes {
		if hasCapability(proxy, node.CapabilityProxy) && proxy.Registration.GetGateChecked() && proxy.Report.GetWriteGeneration() != m.conversion.generation {
			return nodeID
		}
	}
	return ""
}

// scheduleConversionLocked drives an armed gate to a cluster without old files or log records, also
// if no client writes.
func (m *Manager) scheduleConversionLocked(now time.Time) {
	m.measureConversionLocked(now)
	state := &m.conversion
	generation := state.generation
	if state.running || state.backoff.isWaiting(now) {
		return
	}
	if m.cluster.GetGate().GetState() == gate.Armed && !m.cluster.GetConversionPaused() && m.pool.readerError == nil {
		m.startConversionJobLocked(func(ctx context.Context) error {
			_, err := m.env.Gate.AcquireWriteGeneration(ctx)
			return err
		})
		return
	}
	if gate.IsConverted(m.cluster) {
		return
	}
	if state.endSequences == nil {
		if m.findOldProxyLocked() != "" {
			state.proxiesTime = time.Time{}
		} else if state.proxiesTime.IsZero() {
			state.proxiesTime = now
		} else if now.Sub(state.proxiesTime) >= appendSettleDelay && state.remainingBytes == 0 && !m.cluster.GetConversionPaused() {
			// The end sequences force a flush of every shard, which a paused conversion must not start.
			m.startConversionJobLocked(func(ctx context.Context) error { return m.readEndSequences(ctx, generation) })
		}
		return
	}
	for log, logState := range m.logs {
		if !logState.isTrimmed || logState.trimPoint < state.endSequences[log] {
			syncutil.Notify(m.trimWake)
			return
		}
	}
	if state.filesConverted {
		m.startConversionJobLocked(func(ctx context.Context) error {
			_, err := m.env.Gate.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
				if gate.IsConverted(cluster) || gate.GetWriteGeneration(cluster.GetGate()) != generation {
					return catalog.ErrUnchanged
				}
				cluster.ConvertedGeneration = generation
				return nil
			})
			return err
		})
	}
}

func (m *Manager) startConversionJobLocked(work func(context.Context) error) {
	m.conversion.running = true
	m.startJob(func() error {
		ctx, cancel := context.WithTimeout(m.ctx, recordTimeout)
		defer cancel()
		return work(ctx)
	}, func(err error) {
		m.conversion.running = false
		m.conversion.backoff.record(err)
	})
}

func (m *Manager) readEndSequences(ctx context.Context, generation format.Generation) (err error) {
	endSequences := make([]uint64, len(m.logs))
	for log := range endSequences {
		if endSequences[log], err = m.logClient.ReadIndex(ctx, uint32(log)); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.conversion.generation == generation {
		m.conversion.endSequences, m.conversion.endTime = endSequences, time.Now()
	}
	return nil
}
