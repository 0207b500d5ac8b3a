package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
)

func TestUnflushedRowsAndTheirCopyFitTheHeapOfASmallNode(t *testing.T) {
	// The rows take twice their counted size, and a load copies them.
	const heapBytesPerCountedByte = 4
	for limitBytes := int64(128 << 20); limitBytes <= 512<<20; limitBytes += 64 << 20 {
		runWithConfiguredFixture(t, func(c *component) {
			c.budget.GetLimitBytes = func() int64 { return limitBytes }
			c.budget.GetFragmentationBytes = func() uint64 { return memory.GetUsableBytes(uint64(limitBytes)) / 4 }
		}, func(f *fixture) {
			unflushedBytes := f.component.unflushed.getLimitBytes()
			require.LessOrEqual(f.t, heapBytesPerCountedByte*unflushedBytes,
				f.component.budget.GetHeapLimitBytes(memory.Required), "limit of %d MiB", limitBytes>>20)
			if limitBytes >= 448<<20 {
				require.EqualValues(f.t, minUnflushedLimitBytes, unflushedBytes)
			}
		})
	}
}
