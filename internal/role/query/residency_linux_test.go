package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/search/filter"
)

func TestResidentBytesFollowTheMemoryLimitAndTheHeap(t *testing.T) {
	if memory.NewBudget().ReadEvictableLimits().GrowthBytes < 2<<30 {
		t.Skip("the machine has little free memory")
	}
	runWithMemory(t, func(f *fixture, m *testMemory) {
		const largeLimitBytes = 64 << 30
		m.limitBytes.Store(largeLimitBytes)
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		view, _ := f.getReplica().shard.AcquireView()
		defer view.Release()
		view.FindResidentColumns(filter.GetColumnSet(0))
		residency := f.component.env.Cache.GetResidency()
		for _, limitBytes := range []int64{largeLimitBytes, 1 << 20, largeLimitBytes} {
			m.limitBytes.Store(limitBytes)
			time.Sleep(2 * time.Second)
			require.Equal(f.t, limitBytes == largeLimitBytes, residency.GetResidentBytes() > 0)
			f.requireRowCount(false, 1)
		}
		ctx := f.component.budget.WrapContext(f.t.Context())
		require.NoError(f.t, memory.RunAllocation(ctx, memory.Essential, largeLimitBytes/5*4, func() error {
			require.Zero(f.t, residency.GetResidentBytes())
			return nil
		}))
	})
}
