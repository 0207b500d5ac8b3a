package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// A stored end states that every chunk below it has existed. That reveals the loss of a log's last chunks.
//
// An owner stores an end for each large chunk, and a versioned bucket slows down with the versions of one key. So a log's
// main counter gets only a writer's first end in each span of logEndSpan sequences. The counter of that span gets
// the others.

const logEndSpan = 1024

// SpanEndsPrefix is the key prefix of the span counters of all logs.
const SpanEndsPrefix = "trim/ends/"

func locateLogEnd(log uint32) location {
	return location{key: fmt.Sprintf("%slog-ends/%d", ShadowsPrefix, log), kind: format.KindCounter}
}

// FormatSpanEndPrefix returns the prefix of a log's span counters. A key ends with a sequence above its span.
func FormatSpanEndPrefix(log uint32) string { return fmt.Sprintf("%s%d/", SpanEndsPrefix, log) }

func locateSpanEnd(log uint32, end uint64) location {
	key := fmt.Sprintf("%s%016d", FormatSpanEndPrefix(log), end-end%logEndSpan+logEndSpan)
	return location{key: key, kind: format.KindCounter}
}

func (c *Catalog) readStoredEnd(ctx context.Context, at location) (uint64, error) {
	counter, err := readExisting[*seguepb.CounterRecord](ctx, c, at)
	if IsUnreadable(err) {
		return 0, nil
	}
	return counter.GetValue(), err
}

// ReadMainLogEnd returns, with one request, a stored end that is at least the first one of each writer.
func (c *Catalog) ReadMainLogEnd(ctx context.Context, log uint32) (uint64, error) {
	return c.readStoredEnd(ctx, locateLogEnd(log))
}

// ReadLogEnd returns the highest stored end of a log, or 0 if its main counter is absent or corrupt.
func (c *Catalog) ReadLogEnd(ctx context.Context, log uint32) (uint64, error) {
	mainEnd, err := c.ReadMainLogEnd(ctx, log)
	if mainEnd == 0 {
		return 0, err
	}
	spanEnd, err := c.readStoredEnd(ctx, locateSpanEnd(log, mainEnd))
	return max(mainEnd, spanEnd), err
}

// LogEndWriter stores the ends of one log. It is safe for concurrent use.
type LogEndWriter struct {
	catalog *Catalog
	log     uint32
	// main and span have the last version of each counter, which saves a read before a write.
	main, span atomic.Pointer[storedCounter]
	// hasStoredEnd is set once the main counter has this writer's first end.
	hasStoredEnd atomic.Bool
}

type storedCounter struct {
	at     location
	stored storedRecord
}

func (c *storedCounter) getValue() uint64 { return c.stored.record.(*seguepb.CounterRecord).GetValue() }

// NewLogEndWriter returns a writer that has stored no end.
func (c *Catalog) NewLogEndWriter(log uint32) *LogEndWriter {
	return &LogEndWriter{catalog: c, log: log}
}

// LoadMainCounter reads the counter that a predecessor has left. Its first write then needs one request, instead of
// a conflict, two reads and a second write.
func (w *LogEndWriter) LoadMainCounter(ctx context.Context) {
	w.loadCounter(ctx, &w.main, locateLogEnd(w.log))
}

// LoadSpanCounter is LoadMainCounter for the counter of the span of end.
func (w *LogEndWriter) LoadSpanCounter(ctx context.Context, end uint64) {
	at := locateSpanEnd(w.log, end)
	// A span has no counter before the main counter has reached it.
	if main := w.main.Load(); main == nil || at == locateSpanEnd(w.log, main.getValue()) {
		w.loadCounter(ctx, &w.span, at)
	}
}

func (w *LogEndWriter) loadCounter(ctx context.Context, lastSeen *atomic.Pointer[storedCounter], at location) {
	if stored, err := w.catalog.loadOrEmpty(ctx, at); err == nil {
		lastSeen.CompareAndSwap(nil, &storedCounter{at, stored})
	}
}

// RaiseEnd returns nil when ReadLogEnd returns at least end.
func (w *LogEndWriter) RaiseEnd(ctx context.Context, end uint64) error {
	if w.hasStoredEnd.Load() {
		if at := locateSpanEnd(w.log, end); at == locateSpanEnd(w.log, w.main.Load().getValue()) {
			return w.raiseCounter(ctx, &w.span, at, end)
		}
	}
	err := w.raiseCounter(ctx, &w.main, locateLogEnd(w.log), end)
	if err == nil {
		w.hasStoredEnd.Store(true)
	}
	return err
}

// raiseCounter assumes that a counter is absent unless lastSeen has it. It replaces a damaged one.
func (w *LogEndWriter) raiseCounter(
	ctx context.Context, lastSeen *atomic.Pointer[storedCounter], at location, end uint64,
) (err error) {
	current := storedRecord{record: newRecord(at.kind)}
	if last := lastSeen.Load(); last != nil && last.at == at {
		current = last.stored
	}
	raiseValue := func(next Record) error {
		counter := next.(*seguepb.CounterRecord)
		if counter.GetValue() >= end {
			return ErrUnchanged
		}
		counter.Value = end
		return nil
	}
	current, err = w.catalog.swap(ctx, at, current, 0, raiseValue)
	if _, isDamaged := errors.AsType[*Damage](err); isDamaged {
		current, err = w.catalog.swap(ctx, at, current, 0, raiseValue)
	}
	if err == nil {
		lastSeen.Store(&storedCounter{at, current})
	}
	return err
}
