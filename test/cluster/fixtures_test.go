package cluster

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/inspect"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A fixture is a ZIP archive of a bucket's objects, and of the rows that were written to each
// collection and snapshot. test/fixtures/README.md describes it.
const (
	fixtureBucketPrefix = "bucket/"
	fixtureRowCount     = 600
)

// fixtureCollections maps a name to whether its keys are strings.
var fixtureCollections = map[string]bool{"integer_keys": false, "string_keys": true}

func formatFixturePath(generation format.Generation) string {
	return fmt.Sprintf("../fixtures/generation-%d.zip", generation)
}

func formatExpectedPath(name string) string { return "expected/" + name + ".jsonl" }

// writeFixtureRows writes a collection and its snapshot, and adds their expected rows to files.
func (c *testCluster) writeFixtureRows(name string, hasStringKeys bool, files map[string][]byte) {
	lines := make([]string, fixtureRowCount)
	putRows := func(start, end, version int) {
		for key := start; key < end; key++ {
			lines[key] = bulktest.FormatRow(key, version, hasStringKeys)
		}
		c.importRows(name, strings.Join(lines[start:end], ""), hasStringKeys)
	}
	deleteRows := func(start, end int) {
		clear(lines[start:end])
		response, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Delete(c.ctx, &milvuspb.DeleteRequest{
			CollectionName: name,
			Expr: fmt.Sprintf(
				"id >= %s and id < %s",
				bulktest.FormatKey(start, hasStringKeys),
				bulktest.FormatKey(end, hasStringKeys),
			),
		})
		require.NoError(c.t, err)
		require.EqualValues(c.t, end-start, response.GetDeleteCnt(), response.GetStatus().GetReason())
	}
	indexedCount := c.countIndexedCollections()
	putRows(0, 560, 1)
	c.flushCollection(name)
	_, err := c.admin.WaitForStatus(c.ctx, func(status *seguepb.ClusterStatus) bool {
		return c.countIndexedCollections() > indexedCount && status.GetStorage().GetPendingIndexRowCount() == 0 &&
			status.GetStorage().GetRunningTaskCount() == 0
	})
	require.NoError(c.t, err)
	putRows(100, 120, 2)
	deleteRows(200, 220)
	c.runSeguectl("snapshot", "create", name+"_snapshot", "--collection", name)
	files[formatExpectedPath(name+"_snapshot")] = []byte(strings.Join(lines, ""))
	// These writes stay in the log.
	putRows(550, fixtureRowCount, 3)
	deleteRows(110, 130)
	files[formatExpectedPath(name)] = []byte(strings.Join(lines, ""))
}

func (c *testCluster) readBucket() map[string][]byte {
	listed, err := objstore.List(c.ctx, c.store, "", "", 0)
	require.NoError(c.t, err)
	objects := map[string][]byte{}
	for _, object := range listed {
		data, _, err := objstore.Read(c.ctx, c.store, object.Key)
		if err == nil {
			objects[object.Key] = data
		} else {
			require.ErrorIs(c.t, err, objstore.ErrNotFound)
		}
	}
	return objects
}

func (c *testCluster) countIndexedCollections() int {
	directories := map[string]bool{}
	for key, data := range c.readBucket() {
		if header, _ := format.ParseHeader(data); header.Kind == format.KindIndex {
			directories[path.Dir(key)] = true
		}
	}
	return len(directories)
}

// TestCreateMissingFixtures never replaces a fixture, because a release has written it.
func TestCreateMissingFixtures(t *testing.T) {
	if os.Getenv("SEGUE_CREATE_FIXTURES") == "" {
		t.Skip("`make fixtures` runs this generator")
	}
	for generation := range format.Generations {
		t.Run(fmt.Sprint("generation ", generation), func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat(formatFixturePath(generation)); err == nil {
				t.Skip("the fixture is frozen")
			}
			c := startCluster(t, localcluster.Config{Generation: generation, ServerFlags: map[string][]string{
				localcluster.RoleCoordinator: {
					"--min-training-rows=500",
					"--flush-interval=1h",
					"--gc-grace-period=-1s",
				},
			}})
			files := map[string][]byte{}
			for name, hasStringKeys := range fixtureCollections {
				c.writeFixtureRows(name, hasStringKeys, files)
			}
			if generation >= 3 {
				c.writeTextFixture()
				c.writeFeatureFixture()
			}
			for _, node := range c.readState().Nodes {
				require.NoError(t, c.KillNode(c.ctx, node.ID))
			}
			for key, data := range c.readBucket() {
				files[fixtureBucketPrefix+key] = data
			}
			var archive bytes.Buffer
			writer := zip.NewWriter(&archive)
			for _, name := range slices.Sorted(maps.Keys(files)) {
				file, err := writer.Create(name)
				require.NoError(t, err)
				_, err = file.Write(files[name])
				require.NoError(t, err)
			}
			require.NoError(t, writer.Close())
			output, err := os.OpenFile(formatFixturePath(generation), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			require.NoError(t, err)
			_, err = archive.WriteTo(output)
			require.NoError(t, errors.Join(err, output.Close()))
		})
	}
}

// loadFixture replaces the cluster's bucket, and checks that the fixture has each kind of file.
func (c *testCluster) loadFixture(archive *zip.ReadCloser, generation format.Generation) {
	for _, node := range c.readState().Nodes {
		require.NoError(c.t, c.KillNode(c.ctx, node.ID))
	}
	for key := range c.readBucket() {
		require.NoError(c.t, c.store.Delete(c.ctx, key))
	}
	require.NoError(c.t, objstore.Create(c.ctx, c.store, "trim/markers/accepted", nil, nil))
	versions := format.Versions{}
	for _, file := range archive.File {
		// As in the move of a cluster to another bucket, the copy omits the names of its source.
		key, isObject := strings.CutPrefix(file.Name, fixtureBucketPrefix)
		if isObject && !strings.HasPrefix(key, "bucket-names/") {
			data, err := fs.ReadFile(archive, file.Name)
			require.NoError(c.t, err)
			_, err = c.store.Put(c.ctx, key, data, objstore.PutOptions{})
			require.NoError(c.t, err)
			header, _ := format.ParseHeader(data)
			if bytes.HasPrefix(data, []byte(segment.ParquetMagic)) {
				header = format.Header{Kind: format.KindSegment, Version: 2}
			}
			versions[header.Kind] = header.Version
		}
	}
	for _, kind := range []format.Kind{format.KindSegment, format.KindIndex, format.KindTombstone, format.KindCodebook, format.KindChunk} {
		require.Equal(c.t, format.GetVersion(generation, kind), versions[kind], kind.String())
	}
	require.NotEmpty(c.t, c.readChunks()[format.GetVersion(generation, format.KindRecord)])
}

func TestTheCurrentBinariesOpenEveryFixture(t *testing.T) {
	t.Parallel()
	for generation := range format.Generations {
		t.Run(fmt.Sprint("generation ", generation), func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader(formatFixturePath(generation))
			require.NoError(t, err)
			defer archive.Close()
			c := startCluster(
				t,
				localcluster.Config{
					Generation:  generation,
					ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--gc-grace-period=-1s"}},
				},
			)
			c.loadFixture(archive, generation)
			report, err := inspect.CheckBucket(c.ctx, c.store)
			require.NoError(t, err)
			require.Empty(t, report.Problems)
			c.restartWithEmptyCaches()
			checkRows := func(stage string) {
				c.checkFixtureRows(stage, func(path string) []byte {
					expected, err := fs.ReadFile(archive, path)
					require.NoError(t, err)
					return expected
				})
			}
			checkRows("_restored")
			if generation >= 3 {
				c.checkTextFixture()
				c.checkFeatureFixture()
			}
			if generation < localcluster.NewGeneration {
				c.upgradeUntil(localcluster.StageRestarted)
				checkRows("_restarted")
				c.upgradeUntil(localcluster.StageConverted)
				checkRows("_converted")
			}
		})
	}
}

// checkFixtureRows compares each collection, and its snapshot after a restore to the name with suffix.
func (c *testCluster) checkFixtureRows(suffix string, readExpected func(path string) []byte) {
	for name := range fixtureCollections {
		c.runSeguectl("snapshot", "restore", name+"_snapshot", "--to", name+suffix)
		for collectionName, expectedName := range map[string]string{name: name, name + suffix: name + "_snapshot"} {
			expected := string(readExpected(formatExpectedPath(expectedName)))
			c.requireRows(collectionName, expected)
			c.checkNearestRows(collectionName, expected)
		}
	}
}

// checkNearestRows reads the index files: a search for the vector of a row must find distance 0.
func (c *testCluster) checkNearestRows(name, expected string) {
	lines := strings.Split(strings.TrimSpace(expected), "\n")
	for index := 0; index < len(lines); index += 100 {
		var row struct{ Vector []float32 }
		require.NoError(c.t, json.Unmarshal([]byte(lines[index]), &row))
		queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
			{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte](row.Vector)}},
		}})
		require.NoError(c.t, err)
		response, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Search(c.ctx, &milvuspb.SearchRequest{
			CollectionName: name,
			Nq:             1,
			SearchInput:    &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
			SearchParams:   []*commonpb.KeyValuePair{{Key: "topk", Value: "1"}, {Key: "anns_field", Value: "vector"}},
		})
		require.NoError(c.t, err)
		require.Equal(
			c.t,
			[]float32{0},
			response.GetResults().GetScores(),
			"%s: line %d: %s",
			name,
			index+1,
			response.GetStatus().GetReason(),
		)
	}
}
