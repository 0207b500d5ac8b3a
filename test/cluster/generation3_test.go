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

// useFeatures makes one call for each stored feature of generation 3, and returns the reasons of the refusals.
func (r *releaseTest) useFeatures() (reasons []string) {
	client := r.collections[0].client
	addReason := func(status *commonpb.Status, err error) {
		require.NoError(r.t, err)
		if status.GetCode() != 0 {
			reasons = append(reasons, status.GetReason())
		}
	}
	dimension := []*commonpb.KeyValuePair{{Key: "dim", Value: "2"}}
	for _, field := range []*schemapb.FieldSchema{
		{Name: "sparse", DataType: schemapb.DataType_SparseFloatVector},
		{Name: "float16", DataType: schemapb.DataType_Float16Vector, TypeParams: dimension},
		{Name: "bfloat16", DataType: schemapb.DataType_BFloat16Vector, TypeParams: dimension},
		{Name: "text", DataType: schemapb.DataType_VarChar, TypeParams: []*commonpb.KeyValuePair{
			{Key: "max_length", Value: "9"}, {Key: "enable_analyzer", Value: "true"}, {Key: "enable_match", Value: "true"},
		}},
	} {
		encoded, err := proto.Marshal(&schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{
			{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
			{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: dimension},
			field,
		}})
		require.NoError(r.t, err)
		addReason(client.CreateCollection(r.ctx,
			&milvuspb.CreateCollectionRequest{CollectionName: field.GetName(), Schema: encoded}))
	}
	addReason(client.CreateDatabase(r.ctx, &milvuspb.CreateDatabaseRequest{DbName: "shop"}))
	return reasons
}

func (r *releaseTest) requireFeaturesRefused(generation uint32) {
	const featureCount = 5
	reasons := r.useFeatures()
	require.Len(r.t, reasons, featureCount)
	for _, reason := range reasons {
		require.Contains(r.t, reason, fmt.Sprint("the cluster writes generation ", generation))
		require.Contains(r.t, reason, "run `seguectl upgrade finalize --to 3`")
	}
}

// checkPreviousTools shows that the previous seguectl misreads no record that uses generation 3.
func (r *releaseTest) checkPreviousTools() {
	r.seguectlDirectory = r.previousDirectory
	defer func() { r.seguectlDirectory = "" }()
	output, err := r.trySeguectl("check")
	if hasGeneration3(r.previousDirectory) {
		require.NoError(r.t, err, output)
		return
	}
	require.Error(r.t, err)
	require.Contains(r.t, output, "unsupported format version")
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
			r.requireFeaturesRefused(generation)
			r.runUnderLoad("rolled back", func() error { return r.Rollback(r.ctx, options) })
			r.requireServer(r.previousDirectory, generation)

			options.Until = localcluster.StageConverted
			r.runUnderLoad("upgraded", func() error { return r.Upgrade(r.ctx, options) })
			require.Empty(t, r.useFeatures())
			require.ErrorIs(t, r.Rollback(r.ctx, options), admin.ErrRefused)
			require.Equal(t, r.previousDirectory, filepath.Dir(r.readState().Config.Binaries[generation]))
			r.requireNodeRefused(generation, "committed to generation 3")
			r.checkPreviousTools()
			r.checkBucket()
		})
	}
}

func TestProxyNamesTheRemedyWhileThePreviousReleaseLeads(t *testing.T) {
	directory := getPreviousDirectory(t)
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation = localcluster.NewGeneration
	config.Binaries = map[uint32]string{config.Generation: filepath.Join(directory, serverNames[config.Generation])}
	r := &releaseTest{testCluster: startCluster(t, config)}
	r.collections = append(r.collections, r.createCollection("items", 1))
	options := localcluster.NodeOptions{Generation: localcluster.LatestGeneration}
	require.NoError(t, r.RestartNode(r.ctx, "proxy-1", options))
	r.collections[0] = r.collections[0].copyModel(r.testCluster, "items")
	r.requireFeaturesRefused(localcluster.NewGeneration)
}

func TestFirstUseOfAFeatureCommitsGeneration3WithoutARewrite(t *testing.T) {
	t.Parallel()
	r := &releaseTest{testCluster: startCluster(t, localcluster.Config{Generation: localcluster.NewGeneration})}
	items := r.createCollection("items", 2)
	r.collections = append(r.collections, items)
	items.writeRows(500)
	items.flush()
	segments := items.listSegments()
	r.requireFeaturesRefused(localcluster.NewGeneration)
	options := localcluster.UpgradeOptions{Generation: localcluster.LatestGeneration}
	require.NoError(t, r.Upgrade(r.ctx, options))
	require.Empty(t, r.useFeatures())
	r.requireNodeRefused(localcluster.NewGeneration, "committed to generation 3")
	for index, segment := range items.listSegments() {
		require.Equal(t, segments[index].GetId(), segment.GetId())
	}
	items.checkRows()
	for _, target := range []string{"--to=1", "--to=2"} {
		output, err := r.trySeguectl("downgrade", target, "--yes")
		require.Error(t, err)
		require.Contains(t, output, "committed to generation 3, and only generation 2 has a downgrade")
	}
}

func TestOnlyAFinalizationThatNamesGeneration3EndsTheDowngrade(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation = localcluster.LatestGeneration
	config.ServerFlags = map[string][]string{
		localcluster.AllRoles: {"--initial-generation=1"}, localcluster.RoleCoordinator: {"--gc-grace-period=-1s"},
	}
	r := &releaseTest{testCluster: startCluster(t, config)}
	items := r.createCollection("items", 1)
	r.collections = append(r.collections, items)
	for range 2 {
		require.Contains(t, r.runSeguectl("upgrade", "finalize", "--yes", "--skip-rehearsal"), "only a downgrade")
		items.writeRows(10)
	}
	r.requireFeaturesRefused(localcluster.NewGeneration)
	r.runSeguectl("downgrade", "--to=1", "--yes")
	output := r.runSeguectl("upgrade", "finalize", "--to=3", "--yes", "--skip-rehearsal")
	require.Contains(t, output, "generation 3 has no downgrade")
	require.Empty(t, r.useFeatures())
	items.checkRows()
}
