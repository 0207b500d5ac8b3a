package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestAnnouncementRetainsTheViewThatALoadReplaces(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		response := f.sendRequests(&seguepb.ReadRequest{
			CollectionId: collectionID, ShardIds: []uint32{0}, Count: true, TimeoutMs: 1000,
			Iteration:        &seguepb.Iteration{Id: 7, IsAnnouncement: true},
			RequiredFeatures: uint64(feature.AnnouncedIterations),
		})
		require.Empty(f.t, response.GetErrorMessage())
		f.assignManifest(f.updateManifest(func(manifest *seguepb.Manifest) {
			manifest.Contents = &seguepb.ShardContents{FlushSequence: manifest.GetContents().GetFlushSequence() + 1}
		}))

		current, _ := (*f.component.replicas.Load())[replicaKey{collectionID, 0}].shard.AcquireView()
		defer current.Release()
		replacedViews := current.AcquireReplacedViews(7)
		require.NotEmpty(f.t, replacedViews)
		for _, replaced := range replacedViews {
			require.Less(f.t, replaced.GetRevision(), current.GetRevision())
			replaced.Release()
		}
	})
}
