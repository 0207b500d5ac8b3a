package wal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// auditTimeout bounds an audit that no operator waits for.
	auditTimeout = time.Minute
	// maxReportedDamageCount bounds the entries of a LogReport.
	maxReportedDamageCount = 16
)

// DamagedError reports that a log refuses reads and writes, because it has lost an unflushed chunk.
type DamagedError struct {
	Log uint32
	// Sequence is that of the first lost chunk.
	Sequence uint64
}

func (e *DamagedError) Error() string {
	return fmt.Sprintf("%s is missing or damaged, so log %d refuses reads and writes until `seguectl repair --yes`",
		catalog.FormatChunkKey(e.Log, e.Sequence), e.Log)
}

// Unwrap returns format.ErrCorrupt.
func (e *DamagedError) Unwrap() error { return format.ErrCorrupt }

// auditState holds what a term knows of its log's damage.
type auditState struct {
	// requests has at most one range to audit.
	requests chan *seguepb.LogRange
	// slot serializes audits and repairs.
	slot *semaphore.Weighted
	// damage is nil while the log serves.
	damage atomic.Pointer[logDamage]
}

func newAuditState() *auditState {
	return &auditState{requests: make(chan *seguepb.LogRange, 1), slot: semaphore.NewWeighted(1)}
}

// logDamage is immutable.
type logDamage struct {
	// faults is nonempty and in sequence order. Its chunks are unflushed, and not in the owner's memory.
	faults []Fault
	// foundAt is the clock value since which the log refuses reads.
	foundAt time.Duration
}

// getFaults returns nil for a nil receiver.
func (d *logDamage) getFaults() []Fault {
	if d == nil {
		return nil
	}
	return d.faults
}

// getDamagedSequence returns the sequence of the first lost chunk, or 0 if the log serves.
func (t *term) getDamagedSequence() uint64 {
	if faults := t.audit.damage.Load().getFaults(); len(faults) > 0 {
		return faults[0].Sequence
	}
	return 0
}

// requestAudit does not block. It may drop the request, which a reader then repeats.
func (t *term) requestAudit(from, end uint64) {
	select {
	case t.audit.requests <- &seguepb.LogRange{FromSequence: from, EndSequence: end}:
	default:
	}
}

// runAudits audits the requested ranges until the term ends. It also reads the first lost chunks
// periodically, so the log resumes if an operator puts them back, or if no shard needs them any more.
func (t *term) runAudits() {
	for {
		var retry <-chan time.Time
		requests := t.audit.requests
		sequence := t.getDamagedSequence()
		if sequence != 0 {
			requests, retry = nil, time.After(housekeepingInterval)
		}
		from, end := sequence, sequence+windowChunkCount
		select {
		case request := <-requests:
			from, end = request.GetFromSequence(), request.GetEndSequence()
		case <-retry:
		case <-t.ctx.Done():
			return
		}
		if t.audit.slot.Acquire(t.ctx, 1) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(t.ctx, auditTimeout)
		_, err := t.auditChunks(ctx, from, end)
		cancel()
		t.audit.slot.Release(1)
		if err != nil && t.ctx.Err() == nil {
			t.logger.Warn("could not audit the log", "from_sequence", from, "end_sequence", end, "error", err)
		}
	}
}

// findFaults reads the chunks of [from, end) that a shard has not flushed.
func (t *term) findFaults(ctx context.Context, from, end uint64) ([]Fault, error) {
	end = min(end, t.getEnd())
	from = max(from, t.getUnflushedStart(end))
	if from >= end {
		return nil, nil
	}
	verification, err := t.bucket.verifyChunks(ctx, from, end)
	return verification.Faults, err
}

// auditChunks replaces the known faults of [from, end). It rewrites each faulty chunk that is in
// memory, and returns those. The caller holds audit.slot.
func (t *term) auditChunks(ctx context.Context, from, end uint64) (restored []*seguepb.Damage, err error) {
	faults, err := t.findFaults(ctx, from, end)
	if err != nil {
		return nil, err
	}
	var lost []Fault
	var replacements []replacement
	for _, fault := range faults {
		if planned, isInMemory := t.planRestoration(fault); isInMemory {
			replacements = append(replacements, planned)
		} else {
			lost = append(lost, fault)
		}
	}
	t.replaceFaults(from, end, lost)
	return describeReplacements(t.bucket.log, replacements), t.writeReplacements(ctx, replacements)
}

// replaceFaults makes lost the known faults of [from, end).
func (t *term) replaceFaults(from, end uint64, lost []Fault) {
	previous := t.audit.damage.Load()
	unflushedStart := t.getUnflushedStart(t.getEnd())
	faults := slices.DeleteFunc(slices.Clone(previous.getFaults()), func(fault Fault) bool {
		return fault.Sequence < unflushedStart || fault.Sequence >= from && fault.Sequence < end
	})
	faults = append(faults, lost...)
	slices.SortFunc(faults, func(left, right Fault) int { return cmp.Compare(left.Sequence, right.Sequence) })
	switch {
	case len(faults) > 0 && previous != nil:
		t.audit.damage.Store(&logDamage{faults, previous.foundAt})
	case len(faults) > 0:
		t.audit.damage.Store(&logDamage{faults, t.config.Clock()})
		t.logger.Error("the log has lost an unflushed chunk, and refuses reads and writes", "error", faults[0].Err)
		t.config.NotifyChange()
	case previous != nil:
		t.audit.damage.Store(nil)
		t.logger.Info("the log resumes")
		t.config.NotifyChange()
	}
}

// reportDamages describes the first lost chunks.
func (t *term) reportDamages() (damages []*seguepb.Damage) {
	faults := t.audit.damage.Load().getFaults()
	for _, fault := range faults[:min(len(faults), maxReportedDamageCount)] {
		damage := describeFault(t.bucket.log, fault, "put the object back, or continue without its writes")
		damage.Blocking, damage.LosesData = true, true
		damages = append(damages, damage)
	}
	return damages
}

// ReportDamage implements seguepb.LogServer.
func (s *Server) ReportDamage(ctx context.Context, request *seguepb.LogRange) (*seguepb.LogEnd, error) {
	term, err := s.waitForTerm(ctx, request.GetLog(), getEstablishedStage)
	if err != nil {
		return nil, err
	}
	term.requestAudit(request.GetFromSequence(), request.GetEndSequence())
	return &seguepb.LogEnd{}, nil
}

// reportDamage asks the owner to audit a range that this reader could not read. The reader fails
// whatever the owner answers, and reports the range again when it retries.
func (l *logClient) reportDamage(ctx context.Context, from, end uint64) {
	request := &seguepb.LogRange{Log: l.bucket.log, FromSequence: from, EndSequence: end}
	_, _ = callOwner(ctx, l, l.route.Load(), controlTimeout, seguepb.LogClient.ReportDamage, request)
}

// setDamagedSequence stores the answer of the latest read index request, and returns it as an error.
func (f *feed) setDamagedSequence(sequence uint64) error {
	if f.damagedSequence.Swap(sequence) != sequence {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, consumer := range f.subscribers {
			syncutil.Notify(consumer.signal)
		}
	}
	return f.checkDamage()
}

// checkDamage returns a *DamagedError if the owner has refused the latest read index request.
func (f *feed) checkDamage() error {
	if sequence := f.damagedSequence.Load(); sequence != 0 {
		return &DamagedError{Log: f.log.bucket.log, Sequence: sequence}
	}
	return nil
}
