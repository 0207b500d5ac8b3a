package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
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

func TestFirstLoadCopiesTheColumnsThatPeersHaveSearched(t *testing.T) {
	if memory.NewBudget().ReadEvictableLimits().GrowthBytes < 2<<30 {
		t.Skip("the machine has little free memory")
	}
	runWithMemory(t, func(f *fixture, m *testMemory) {
		m.limitBytes.Store(64 << 30)
		f.appendChunk(recordv1.Codec{})
		manifest, keyColumn := f.commitManifest(segmentv1.Codec{}), filter.GetColumnSet(0)
		reportUses := func() *seguepb.FilterUses {
			report := &seguepb.NodeReport{}
			f.component.FillReport(report)
			return report.GetFilterUses()[collectionID]
		}
		// restartReplica reports whether the keys are resident when a new replica begins to serve.
		restartReplica := func(uses *seguepb.FilterUses) (isResident bool) {
			f.component.ApplyDirective(&seguepb.NodeDirective{})
			time.Sleep(time.Minute)
			require.Zero(f.t, f.component.env.Cache.GetResidency().GetResidentBytes())
			assignment := &seguepb.ReplicaAssignment{Collection: f.collection, Manifest: manifest, FilterUses: uses}
			f.component.ApplyDirective(&seguepb.NodeDirective{Replicas: []*seguepb.ReplicaAssignment{assignment}})
			for !f.getReplica().canAnswer() {
				time.Sleep(time.Millisecond)
			}
			view, _ := f.getReplica().shard.AcquireView()
			defer view.Release()
			return view.FindResidentColumns(0)&keyColumn != 0
		}
		require.False(f.t, restartReplica(nil))
		require.Nil(f.t, reportUses())

		view, _ := f.getReplica().shard.AcquireView()
		view.FindResidentColumns(keyColumn)
		view.Release()
		uses := reportUses()
		require.Len(f.t, uses.GetUses(), 1)
		require.True(f.t, restartReplica(uses))
		require.Nil(f.t, reportUses(), "a replica without searches must not extend the use")

		time.Sleep(10 * time.Minute)
		require.False(f.t, restartReplica(uses), "the use has expired")
	})
}
