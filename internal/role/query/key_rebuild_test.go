package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/search/keyindex"
)

func TestKnownBugKeyIndexRebuildBlocksLoadsBelowTheRowLimit(t *testing.T) {
	var violation error
	runWithMemory(t, func(f *fixture, m *testMemory) {
		const rowCount = 130
		m.limitBytes.Store(10_000)
		f.loadStoredRows()
		// More than a quarter of new rows exceed the capacity of the key index.
		for range rowCount - 100 {
			f.appendChunk(recordv1.Codec{})
		}
		f.requireRowCount(true, rowCount)
		// The heap lacks one byte for a second key index.
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Essential) - rowCount*keyindex.SetRowBytes + 1)
		manifest := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(manifest)
		time.Sleep(time.Minute)
		if report := f.getReplica().buildReport(); report.GetError() != "" && !report.GetIsAtRowLimit() {
			violation = fmt.Errorf("a load is blocked below the row limit: %s", report.GetError())
		}

		// A restart releases the first index, which had SetRowBytes for each of 100 rows.
		f.component.ApplyDirective(&seguepb.NodeDirective{})
		m.heapBytes.Add(-100 * keyindex.SetRowBytes)
		f.assignManifest(manifest)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		f.requireRowCount(true, rowCount)
	})
	knownbug.ExpectFailure(t, "BUG-3601", violation)
}
