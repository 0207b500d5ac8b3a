package maintenance

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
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
	backoff    jobs.Backoff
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
	if m.cluster.Logs[log].Report.GetEndSequence() < sequence && now.Sub(m.conversion.endTime) < logReportDelay {
		return 0
	}
	return sequence
}

func (m *Manager) measureConversionLocked(now time.Time) {
	conversion, generation := &m.conversion, gate.GetWriteGeneration(m.cluster.Record.GetGate())
	if conversion.generation != generation {
		conversion.generation, conversion.proxiesTime, conversion.endSequences = generation, time.Time{}, nil
	}
	var remainingBytes uint64
	for _, collection := range m.collections {
		for _, shard := range collection.shards {
			remainingBytes += shard.summary.OldBytes
		}
	}
	conversion.filesConverted = remainingBytes == 0 && m.garbage.IsCleanLocked(generation)
	conversion.byteRate.addAmount(max(float64(conversion.remainingBytes)-float64(remainingBytes), 0), now, rateTimeConstant)
	conversion.remainingBytes = remainingBytes
}

// findOldProxyLocked returns the ID of a proxy that may still write old records, or "".
func (m *Manager) findOldProxyLocked() string {
	for nodeID, proxy := range m.runner.Pool.Nodes {
		if proxy.HasCapability(node.CapabilityProxy) && proxy.Registration.GetGateChecked() && proxy.Report.GetWriteGeneration() != m.conversion.generation {
			return nodeID
		}
	}
	return ""
}

// scheduleConversionLocked drives an armed gate to a cluster without old files or log records, also
// if no client writes.
func (m *Manager) scheduleConversionLocked(now time.Time) {
	m.measureConversionLocked(now)
	conversion := &m.conversion
	generation := conversion.generation
	if conversion.running || conversion.backoff.IsWaiting(now) {
		return
	}
	if m.cluster.Record.GetGate().GetState() == gate.Armed && !m.cluster.Record.GetConversionPaused() && m.runner.Pool.ReaderError == nil {
		m.startConversionJobLocked(func(ctx context.Context) error {
			_, err := m.cluster.Env.Gate.AcquireWriteGeneration(ctx)
			return err
		})
		return
	}
	if gate.IsConverted(m.cluster.Record) {
		return
	}
	if conversion.endSequences == nil {
		if m.findOldProxyLocked() != "" {
			conversion.proxiesTime = time.Time{}
		} else if conversion.proxiesTime.IsZero() {
			conversion.proxiesTime = now
		} else if now.Sub(conversion.proxiesTime) >= appendSettleDelay && conversion.remainingBytes == 0 && !m.cluster.Record.GetConversionPaused() {
			// The end sequences force a flush of every shard, which a paused conversion must not start.
			m.startConversionJobLocked(func(ctx context.Context) error { return m.readEndSequences(ctx, generation) })
		}
		return
	}
	if !m.areLogsConvertedLocked() {
		syncutil.Notify(m.trimWake)
		return
	}
	if conversion.filesConverted && m.cluster.RestoreCount == 0 {
		m.startConversionJobLocked(func(ctx context.Context) error {
			_, err := m.cluster.Env.Gate.Update(ctx, m.markConverted)
			return err
		})
	}
}

// markConverted raises converted_generation, which admits binaries without the older codecs. It checks its
// conditions in each attempt of the swap, because a restore by this leader or a later one may have begun.
func (m *Manager) markConverted(cluster *seguepb.ClusterRecord) error {
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	isLeader := cluster.GetHeader().GetEpoch() == m.cluster.Mirror.Epoch()
	isCurrent := gate.GetWriteGeneration(cluster.GetGate()) == m.conversion.generation
	if !isLeader || !isCurrent || !m.isConvertedLocked() || m.cluster.RestoreCount > 0 || gate.IsConverted(cluster) {
		return catalog.ErrUnchanged
	}
	cluster.ConvertedGeneration = m.conversion.generation
	return nil
}

// isConvertedLocked reports whether this term has found no old file, and has trimmed the old records.
func (m *Manager) isConvertedLocked() bool {
	return m.conversion.filesConverted && m.areLogsConvertedLocked()
}

func (m *Manager) areLogsConvertedLocked() bool {
	for log, logState := range m.cluster.Logs {
		if !logState.IsTrimmed || logState.TrimPoint < m.conversion.getEndSequence(uint32(log)) {
			return false
		}
	}
	return m.conversion.endSequences != nil
}

func (m *Manager) startConversionJobLocked(work func(context.Context) error) {
	m.conversion.running = true
	m.runner.StartJob(func() error {
		ctx, cancel := context.WithTimeout(m.cluster.Context, state.RecordTimeout)
		defer cancel()
		return work(ctx)
	}, func(err error) {
		m.conversion.running = false
		m.conversion.backoff.Record(err)
	})
}

func (m *Manager) readEndSequences(ctx context.Context, generation format.Generation) (err error) {
	endSequences := make([]uint64, len(m.cluster.Logs))
	for log := range endSequences {
		if endSequences[log], err = m.cluster.LogClient.ReadIndex(ctx, uint32(log)); err != nil {
			return err
		}
	}
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	if m.conversion.generation == generation {
		m.conversion.endSequences, m.conversion.endTime = endSequences, time.Now()
	}
	return nil
}
