package nodeindex

import (
	"context"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/query/shard"
)

// Building a compact row takes about as long as it saves for two candidates of a long search. Short searches gain too
// little for the memory. See journal/search/compact-rows.md.
const (
	// A search of a shard is long from minLongCandidates on.
	minLongCandidates = 2048
	// The merged indexes get compact rows once long searches have had one candidate per row within candidateWindow.
	candidateWindow = 30 * time.Second
)

// candidateMeter counts the candidates of long searches. It is safe for concurrent use.
type candidateMeter struct {
	mutex          sync.Mutex
	windowStart    time.Time
	candidateCount int
}

// addCandidates returns the count of the current window.
func (m *candidateMeter) addCandidates(count int, now time.Time) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.windowStart) >= candidateWindow {
		m.windowStart, m.candidateCount = now, 0
	}
	m.candidateCount += count
	return m.candidateCount
}

// RecordCandidates takes ivf.Statistics.Candidates of one query vector. It never waits for a build.
func (b *Binding) RecordCandidates(count int) {
	if b == nil || count < minLongCandidates {
		return
	}
	rowCount := 0
	for _, merged := range b.list {
		rowCount += merged.Source.RowCount
	}
	x := b.index
	if x.candidates.addCandidates(count, time.Now()) >= rowCount && x.uses.recordUse(x.uses.keyTarget, compactRows) {
		x.scheduleUrgentUpdates()
	}
}

// updateCompactRows returns m with compact rows if they are needed and memory allows, and otherwise without.
func (m *Merged) updateCompactRows(ctx context.Context, needed *needs) (*Merged, error) {
	index, result := m.Source.Index, *m
	switch {
	case index.HasCompactRows() == needed.hasCompactRows || needed.defersCodeCopies:
		return m, nil
	case !needed.hasCompactRows:
		result.Source.Index = index.RemoveCompactRows()
		return &result, nil
	}
	checkpoint := preempt.NewCheckpoint(ctx)
	err := memory.RunAllocation(ctx, memory.Optional, index.GetCompactBytes(), func() error {
		result.Source.Index = m.Source.AddCompactRows(&checkpoint)
		return checkpoint.Err()
	})
	if err != nil {
		return m, ignoreExhaustion(err)
	}
	m.visitMembers(&checkpoint, func(rows *shard.RowSet, checkpoint *preempt.Checkpoint) {
		rows.VerifyRerankedRows(m.columnIndex, checkpoint)
	})
	return &result, checkpoint.Err()
}
