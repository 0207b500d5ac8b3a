package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/storage/wal"
)

func TestFlushWaitsOnlyIfRunningFlushesLeaveNoMemory(t *testing.T) {
	for name, testCase := range map[string]struct {
		// Both are multiples of the size of the flush's records.
		limitFactor, runningFactor int
		expectsWait                bool
	}{
		"sum within the limit":  {2, 1, false},
		"sum above the limit":   {2, 2, true},
		"above the whole limit": {1, 3, true},
		"below one percent":     {101, 101, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, columnartest.NewSmallSchema(4))
			f.appendRecord(record.Upsert, 20, 100)
			byteCount := len(f.log.entries[0].Data)
			f.worker.flushMemory.getLimitBytes = func() int64 { return int64(testCase.limitFactor * byteCount) }
			running := [][]wal.Entry{{{Data: make([]byte, testCase.runningFactor*byteCount)}}}
			release, err := f.worker.flushMemory.reserveEntries(t.Context(), running)
			require.NoError(t, err)
			if testCase.expectsWait {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				_, err = f.worker.RunTask(ctx, f.newFlushTask())
				require.ErrorIs(t, err, context.DeadlineExceeded)
				release()
			}
			// Each flush must release its reservation.
			for range 3 {
				require.NotEmpty(t, f.runTask(f.newFlushTask()).GetSegments())
			}
		})
	}
}
