package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/storage/inspect"
	"github.com/segue-db/segue/internal/transport/security"
)

const indexedRowCount = 16_000

var serverNames = map[uint32]string{1: "segue-gen1", 2: "segue"}

// releaseTest moves a loaded cluster between the servers of a previous release and those of this checkout.
type releaseTest struct {
	*testCluster
	previousDirectory string
	collections       []*collection
	// everyTypeRows are the rows of the collection every_type and of its snapshot.
	everyTypeRows string
}

// getPreviousDirectory returns the binaries of the release that runs beside this checkout.
func getPreviousDirectory(t *testing.T) string {
	directory := os.Getenv("SEGUE_PREVIOUS_BIN_DIRECTORY")
	if directory == "" {
		t.Skip("`make test-cross-version` runs this test")
	}
	return directory
}

// listUnsupportedDirectories returns COMMIT/bin for each release of which only the stored data is supported.
func listUnsupportedDirectories(t *testing.T) []string {
	list := strings.TrimSuffix(os.Getenv("SEGUE_UNSUPPORTED_BIN_DIRECTORIES"), ":")
	if list == "" {
		t.Skip("`make test-cross-version` runs this test")
	}
	return filepath.SplitList(list)
}

func getReleaseCommit(directory string) string { return filepath.Base(filepath.Dir(directory)) }

// getServerPath returns the server in directory for generation. One binary serves generations 2 and 3.
func getServerPath(directory string, generation uint32) string {
	return filepath.Join(directory, serverNames[min(generation, localcluster.NewGeneration)])
}

// hasGeneration3 reports whether the release in directory has generation 3.
func hasGeneration3(directory string) bool {
	return !slices.Contains([]string{"d58eb88", "cb30d00", "5ea03d1"}, getReleaseCommit(directory))
}

// precedesRevisedRules reports whether the release in directory lacks the revised analyzers and exact long numbers of 0.8.0.
func precedesRevisedRules(directory string) bool {
	return !hasGeneration3(directory) ||
		slices.Contains([]string{"7225549", "aa75b5b", "227ae26"}, getReleaseCommit(directory))
}

func listServers(directory string) map[uint32]string {
	paths := map[uint32]string{}
	for generation, name := range serverNames {
		paths[generation] = filepath.Join(directory, name)
	}
	return paths
}

// selectRelease selects the binaries in directory for seguectl, and for the nodes that start from now on.
func (c *testCluster) selectRelease(directory string) {
	c.seguectlDirectory = directory
	require.NoError(c.t, c.UpdateConfig(func(config *localcluster.Config) { config.Binaries = listServers(directory) }))
}

func startPreviousRelease(t *testing.T, generation uint32) *releaseTest {
	directory := getPreviousDirectory(t)
	t.Parallel()
	r := &releaseTest{previousDirectory: directory, everyTypeRows: bulktest.FormatRows(0, 5000, 1, true)}
	r.testCluster = startCluster(t, localcluster.Config{
		Generation: generation,
		Binaries:   map[uint32]string{generation: getServerPath(directory, generation)},
		ServerFlags: map[string][]string{
			localcluster.RoleCoordinator: {"--min-training-rows=1000", "--gc-grace-period=-1s", "--flush-interval=2s"},
		},
	})
	r.importRows("every_type", r.everyTypeRows, true)
	require.NoError(t, r.admin.CreateSnapshot(r.ctx, "before", "every_type"))
	r.addIndexedCollection("trained_by_previous")
	r.checkStage("previous release")
	return r
}

// addIndexedCollection returns when the running servers have trained a codebook and indexed every segment.
func (r *releaseTest) addIndexedCollection(name string) {
	added := r.createCollection(name, 2)
	added.writeRows(indexedRowCount)
	added.flush()
	_, err := r.admin.WaitForStatus(r.ctx, func(status *seguepb.ClusterStatus) bool {
		lacksIndex := func(segment *seguepb.Segment) bool { return len(segment.GetIndexes()) == 0 }
		return status.GetStorage().GetPendingIndexRowCount() == 0 &&
			!slices.ContainsFunc(added.listSegments(), lacksIndex)
	})
	require.NoError(r.t, err)
	r.collections = append(r.collections, added)
}

// runRound writes and deletes rows of each collection, and checks every row and the recall.
func (r *releaseTest) runRound() (lowestRecall float64) {
	lowestRecall = 1
	for _, items := range r.collections {
		items.writeRows(300)
		items.checkRows()
		lowestRecall = min(lowestRecall, items.checkRecall())
	}
	return lowestRecall
}

// runUnderLoad repeats rounds through the stable endpoint while change runs, and then checks the result.
func (r *releaseTest) runUnderLoad(stage string, change func() error) {
	r.t.Logf("%s: started", stage)
	result := make(chan error, 1)
	go func() { result <- change() }()
	roundCount, lowestRecall := 0, 1.0
	for ; len(result) == 0; roundCount++ {
		lowestRecall = min(lowestRecall, r.runRound())
	}
	require.NoError(r.t, <-result, stage)
	r.t.Logf("%s: %d rounds meanwhile, lowest recall %.3f", stage, roundCount, lowestRecall)
	r.checkStage(stage)
}

// checkStage runs a round through each proxy, and makes the running servers flush and compact.
func (r *releaseTest) checkStage(stage string) {
	lowestRecall := 1.0
	for _, address := range r.readState().Proxies {
		stableClients := make([]milvuspb.MilvusServiceClient, len(r.collections))
		for index, items := range r.collections {
			stableClients[index] = items.client
			items.client = milvuspb.NewMilvusServiceClient(r.dial(address, "", security.TLSFiles{}))
		}
		lowestRecall = min(lowestRecall, r.runRound())
		for index, items := range r.collections {
			items.client = stableClients[index]
		}
	}
	for _, items := range r.collections {
		items.flush()
		items.compact()
	}
	_, err := r.admin.WaitForStatus(r.ctx, func(status *seguepb.ClusterStatus) bool {
		return status.GetStorage().GetRunningTaskCount() == 0
	})
	require.NoError(r.t, err)
	r.t.Logf("%s: lowest recall %.3f", stage, min(lowestRecall, r.runRound()))
	r.requireRows("every_type", r.everyTypeRows)
}

// restartNodes restarts the node with the given number in each role of generation, on the server in directory.
// The caches are wiped, so that each release reads from the bucket what the other has written.
func (r *releaseTest) restartNodes(number int, generation uint32, directory string) error {
	err := r.UpdateConfig(func(config *localcluster.Config) {
		config.Binaries[generation] = getServerPath(directory, generation)
	})
	state, stateError := r.ReadState()
	if err := errors.Join(err, stateError); err != nil {
		return err
	}
	for _, node := range state.Nodes {
		isRetired := node.Role == localcluster.RoleIndex && generation != localcluster.OldGeneration
		if isRetired || !strings.HasSuffix(node.ID, fmt.Sprint("-", number)) {
			continue
		}
		if err := r.RestartNode(
			r.ctx,
			node.ID,
			localcluster.NodeOptions{Generation: generation, Wipe: true},
		); err != nil {
			return err
		}
	}
	return nil
}

// restartRolling replaces every server of generation, and checks the cluster when each role runs both releases.
func (r *releaseTest) restartRolling(stage string, generation uint32, directory string) {
	r.runUnderLoad(stage+", half of the nodes", func() error { return r.restartNodes(1, generation, directory) })
	r.runUnderLoad(stage, func() error { return r.restartNodes(2, generation, directory) })
	r.requireServer(directory, generation)
}

func (r *releaseTest) requireServer(directory string, generation uint32) {
	for _, node := range r.readState().Nodes {
		require.Equal(r.t, getServerPath(directory, generation), node.Command[0], node.ID)
	}
}

// checkBucket starts the running release with nothing but the bucket, and restores the previous release's snapshot.
func (r *releaseTest) checkBucket() {
	r.restartWithEmptyCaches()
	r.runRound()
	require.NoError(r.t, r.admin.RestoreSnapshot(r.ctx, "before", "restored"))
	r.requireRows("restored", r.everyTypeRows)
	require.NoError(r.t, r.Down())
	require.NoError(r.t, r.StartNode(r.ctx, localcluster.ServiceStore, localcluster.NodeOptions{}))
	report, err := inspect.CheckBucket(r.ctx, r.store)
	require.NoError(r.t, err)
	require.Empty(r.t, report.Problems)
}

func TestUpgradeFromAPreviousReleaseAndRollbackToIt(t *testing.T) {
	r := startPreviousRelease(t, 1)
	r.runUnderLoad("upgrade, half of the nodes", func() error { return r.restartNodes(1, 2, binDirectory) })
	r.runUnderLoad("upgrade", func() error {
		return r.Upgrade(r.ctx, localcluster.UpgradeOptions{Until: localcluster.StageRestarted})
	})
	r.requireServer(binDirectory, 2)
	r.addIndexedCollection("trained_by_current")

	r.runUnderLoad("rollback", func() error {
		return r.Rollback(r.ctx, localcluster.UpgradeOptions{OneAtATime: true, WipeCaches: true})
	})
	r.requireServer(r.previousDirectory, 1)
	require.Equal(t, []uint32{1}, r.getSegmentVersions())

	r.runUnderLoad("upgrade and conversion", func() error { return r.Upgrade(r.ctx, localcluster.UpgradeOptions{}) })
	require.Equal(t, []uint32{2}, r.getSegmentVersions())
	require.ErrorIs(t, r.Rollback(r.ctx, localcluster.UpgradeOptions{}), admin.ErrRefused)
	r.requireNodeRefused(1, "committed to generation 2")
	r.checkBucket()
}

func TestRollingRestartFromAPreviousReleaseAndBack(t *testing.T) {
	t.Parallel()
	generations := []uint32{localcluster.OldGeneration, localcluster.NewGeneration}
	if hasGeneration3(getPreviousDirectory(t)) {
		generations = append(generations, localcluster.LatestGeneration)
	}
	for _, generation := range generations {
		t.Run(fmt.Sprint("generation ", generation), func(t *testing.T) {
			r := startPreviousRelease(t, generation)
			if generation == localcluster.LatestGeneration {
				require.Empty(t, r.useFeatures())
			}
			r.restartRolling("current servers", generation, binDirectory)
			r.addIndexedCollection("trained_by_current")
			r.restartRolling("previous servers", generation, r.previousDirectory)
			r.checkBucket()
		})
	}
}
