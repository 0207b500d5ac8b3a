package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/search/filter"
)

func TestNodeReportsAFilterUntilItsDirectiveHasItAndThenPreparesItsReplicas(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for range 600 {
			f.appendChunk(recordv1.Codec{})
		}
		manifest := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(manifest)
		expression, err := filter.Parse(f.collection.GetSchema(), "id > 5", nil)
		require.NoError(f.t, err)
		f.sendRequests(&seguepb.ReadRequest{
			CollectionId: collectionID, ShardIds: []uint32{0}, Count: true, Filter: expression,
		})
		report := &seguepb.NodeReport{}
		f.component.FillReport(report)
		uses := report.GetFilterUses()[collectionID]
		require.Len(f.t, uses.GetUses(), 1)

		// The node forgets the collection, as in a restart.
		f.component.ApplyDirective(&seguepb.NodeDirective{})
		assignment := &seguepb.ReplicaAssignment{Collection: f.collection, Manifest: manifest, FilterUses: uses}
		f.component.ApplyDirective(&seguepb.NodeDirective{Replicas: []*seguepb.ReplicaAssignment{assignment}})
		time.Sleep(2 * time.Second)
		view, _ := (*f.component.replicas.Load())[replicaKey{collectionID, 0}].shard.AcquireView()
		defer view.Release()
		target := filter.GetFieldTarget(f.collection.GetSchema(), 100)
		require.Equal(f.t, 600, view.Parts[0].Table.CountIndexedRows(target))
		f.component.FillReport(report)
		require.Empty(f.t, report.GetFilterUses())
	})
}
