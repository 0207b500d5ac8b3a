package cluster

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

// createSparseCollection returns the reason of a refusal, or "".
func (r *releaseTest) createSparseCollection() string {
	encoded, err := proto.Marshal(&schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{Name: "sparse", DataType: schemapb.DataType_SparseFloatVector},
	}})
	require.NoError(r.t, err)
	var status *commonpb.Status
	status, err = r.collections[0].client.CreateCollection(
		r.ctx, &milvuspb.CreateCollectionRequest{CollectionName: "sparse", Schema: encoded})
	require.NoError(r.t, err)
	return status.GetReason()
}

func TestPreviousReleaseUpgradesToGeneration3UnderLoad(t *testing.T) {
	for _, generation := range []uint32{localcluster.OldGeneration, localcluster.NewGeneration} {
		t.Run(fmt.Sprint("from generation ", generation), func(t *testing.T) {
			r := startPreviousRelease(t, generation)
			options := localcluster.UpgradeOptions{
				Generation:      localcluster.LatestGeneration,
				OlderGeneration: generation,
				Until:           localcluster.StageRestarted,
			}
			r.runUnderLoad("restarted", func() error { return r.Upgrade(r.ctx, options) })
			require.Contains(t, r.createSparseCollection(), "run `seguectl upgrade finalize`")
			r.runUnderLoad("rolled back", func() error { return r.Rollback(r.ctx, options) })
			r.requireServer(r.previousDirectory, generation)

			options.Until = localcluster.StageConverted
			r.runUnderLoad("upgraded", func() error { return r.Upgrade(r.ctx, options) })
			require.Empty(t, r.createSparseCollection())
			require.ErrorIs(t, r.Rollback(r.ctx, options), admin.ErrRefused)
			require.Equal(t, r.previousDirectory, filepath.Dir(r.readState().Config.Binaries[generation]))
			r.requireNodeRefused(generation, "committed to generation 3")
			r.checkBucket()
		})
	}
}

func TestFirstUseOfAFeatureCommitsGeneration3WithoutARewrite(t *testing.T) {
	t.Parallel()
	r := &releaseTest{testCluster: startCluster(t, localcluster.Config{Generation: localcluster.NewGeneration})}
	items := r.createCollection("items", 2)
	r.collections = append(r.collections, items)
	items.writeRows(500)
	items.flush()
	segments := items.listSegments()
	require.Contains(t, r.createSparseCollection(), "the cluster writes generation 2")
	options := localcluster.UpgradeOptions{Generation: localcluster.LatestGeneration}
	require.NoError(t, r.Upgrade(r.ctx, options))
	require.Empty(t, r.createSparseCollection())
	r.requireNodeRefused(localcluster.NewGeneration, "committed to generation 3")
	for index, segment := range items.listSegments() {
		require.Equal(t, segments[index].GetId(), segment.GetId())
	}
	items.checkRows()
}
