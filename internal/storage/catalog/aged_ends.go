package catalog

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/format"
)

// An aged end states that every chunk below it is at least as old as the age in its key. That stays true at any later
// time, so a reader compares no clocks.

// The objects under these prefixes are optional, and describe chunks by their sequences.
const (
	AgedEndsPrefix    = "trim/aged-ends/"
	CheckpointsPrefix = "trim/checkpoints/"
)

func locateAgedEnd(log uint32, age time.Duration) location {
	return location{key: fmt.Sprintf("%s%d/%d", AgedEndsPrefix, log, age/time.Second), kind: format.KindCounter}
}

// ReadAgedEnd returns 0 if the counter for age is absent or corrupt.
func (c *Catalog) ReadAgedEnd(ctx context.Context, log uint32, age time.Duration) (uint64, error) {
	return c.readStoredEnd(ctx, locateAgedEnd(log, age))
}

// AgedEndWriter stores the aged ends of one log and age.
type AgedEndWriter struct {
	writer   *LogEndWriter
	at       location
	lastSeen atomic.Pointer[storedCounter]
}

// NewAgedEndWriter takes an age in whole seconds.
func (c *Catalog) NewAgedEndWriter(log uint32, age time.Duration) *AgedEndWriter {
	return &AgedEndWriter{writer: c.NewLogEndWriter(log), at: locateAgedEnd(log, age)}
}

// RaiseEnd sends no request if the writer has seen a counter of at least end.
func (w *AgedEndWriter) RaiseEnd(ctx context.Context, end uint64) error {
	if last := w.lastSeen.Load(); last != nil && last.getValue() >= end {
		return nil
	}
	return w.writer.raiseCounter(ctx, &w.lastSeen, w.at, end)
}
