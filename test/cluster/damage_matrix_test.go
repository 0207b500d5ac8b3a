package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/inspect"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	// refusalTimeout is how long a read of damaged data may try. Garbage collection has that time to go wrong.
	refusalTimeout  = 1500 * time.Millisecond
	recoveryTimeout = 45 * time.Second
	// firstLoggedKey is the first of the keys that are each in one unflushed chunk.
	firstLoggedKey = 10_000
	loggedKeyCount = 4
	// keyedWriteKey is the one of those keys whose insert has an idempotency key.
	keyedWriteKey         = firstLoggedKey + 1
	damageCaseConcurrency = 4
	// conversionLimit is a setting that the earlier cluster record lacks.
	conversionLimit = 1 << 30
)

// bucketImage is a stopped cluster with every kind of object.
type bucketImage struct {
	generation format.Generation
	objects    map[string][]byte
	// earlierObjects has another valid object for the key of each kind: an earlier version, or a file of the same kind.
	earlierObjects map[string][]byte
	keysByKind     map[string]string
	// requiredKeys lists the objects that the rows depend on.
	requiredKeys []string
	// versions has the expected rows of each collection.
	versions         map[string]map[int64]int64
	logEnd           uint64
	lastAutoID       int64
	lastCollectionID uint64
}

func makeDamageConfig(generation format.Generation) localcluster.Config {
	config := makeMinimalConfig()
	config.Generation, config.LogCount = generation, 1
	config.ServerFlags = map[string][]string{
		// With this segment size, no compaction applies the last tombstone file.
		localcluster.RoleCoordinator: {
			"--min-training-rows=500", "--flush-interval=1h", "--gc-grace-period=-1s", "--segment-bytes=262144",
		},
	}
	return config
}

func (c *testCluster) killNodes(roles ...string) {
	for _, node := range c.readState().Nodes {
		if len(roles) == 0 || slices.Contains(roles, node.Role) {
			require.NoError(c.t, c.KillNode(c.ctx, node.ID))
		}
	}
}

// launchNodes starts the stopped nodes. It does not wait, since a node may stay unready until a repair.
func (c *testCluster) launchNodes() {
	for _, node := range c.readState().Nodes {
		require.NoError(c.t, c.LaunchNode(c.ctx, node.ID, localcluster.NodeOptions{}))
	}
}

func (c *testCluster) insertAutoID() int64 {
	// An equal row would count as the resend of one whose nodes were killed.
	vector := makeVector(time.Now().UnixNano())
	result, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Insert(c.ctx, &milvuspb.InsertRequest{
		CollectionName: "automatic", NumRows: 1, FieldsData: []*schemapb.FieldData{makeVectorField(vector)},
	})
	require.NoError(c.t, errors.Join(err, getStatusError(result.GetStatus())))
	return result.GetIDs().GetIntId().GetData()[0]
}

func (c *testCluster) createAutoIDCollection() {
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Name: "automatic", Fields: []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true, AutoID: true},
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: []*commonpb.KeyValuePair{
			{Key: "dim", Value: fmt.Sprint(dimension)},
		}},
	}})
	require.NoError(c.t, err)
	status, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).CreateCollection(c.ctx,
		&milvuspb.CreateCollectionRequest{CollectionName: "automatic", Schema: schema, ShardsNum: 1})
	require.NoError(c.t, errors.Join(err, getStatusError(status)))
}

func makeVectorField(vectors []float32) *schemapb.FieldData {
	field := &schemapb.VectorField{
		Dim: dimension, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: vectors}},
	}
	return &schemapb.FieldData{
		FieldName: "vector", Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{Vectors: field},
	}
}

func getStatusError(status *commonpb.Status) error {
	if status.GetCode() != 0 {
		return errors.New(status.GetReason())
	}
	return nil
}

// sendKeyedWrite inserts keyedWriteKey, always with the same idempotency key.
func (c *testCluster) sendKeyedWrite() error {
	return c.insertKey(metadata.AppendToOutgoingContext(c.ctx, "idempotency-key", "logged"), "items", keyedWriteKey)
}

// insertKey writes one row, whose version is its key.
func (c *testCluster) insertKey(ctx context.Context, name string, key int64) error {
	result, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Insert(ctx, &milvuspb.InsertRequest{
		CollectionName: name, NumRows: 1, FieldsData: []*schemapb.FieldData{
			makeInt64Field(
				"id",
				[]int64{key},
			),
			makeInt64Field("version", []int64{key}),
			makeVectorField(makeVector(key)),
		},
	})
	return errors.Join(err, getStatusError(result.GetStatus()))
}

// readVersions returns the version of each row, or the error of a refused read.
func (c *testCluster) readVersions(name string, level commonpb.ConsistencyLevel) (map[int64]int64, error) {
	ctx, cancel := context.WithTimeout(c.ctx, refusalTimeout)
	defer cancel()
	result, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Query(ctx, &milvuspb.QueryRequest{
		CollectionName: name, Expr: "id >= 0", OutputFields: []string{"version"}, ConsistencyLevel: level,
	})
	if err := errors.Join(err, getStatusError(result.GetStatus())); err != nil {
		return nil, err
	}
	columns, versions := map[string][]int64{}, map[int64]int64{}
	for _, field := range result.GetFieldsData() {
		columns[field.GetFieldName()] = field.GetScalars().GetLongData().GetData()
	}
	for row, key := range columns["id"] {
		versions[key] = columns["version"][row]
	}
	require.Len(c.t, versions, len(columns["id"]), "a key has several rows")
	return versions, nil
}

// retryUntilSuccess fails the test with the last error after recoveryTimeout.
func (c *testCluster) retryUntilSuccess(attempt func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "timeout: %v", err)
	}
}

// flushAndTrim flushes every collection, and trims the log without waiting for the coordinator's interval.
func (c *testCluster) flushAndTrim() {
	records := catalog.New(c.store)
	directory, err := records.ReadDirectory(c.ctx)
	require.NoError(c.t, err)
	trimPoint := uint64(math.MaxUint64)
	for name, collectionID := range directory.GetCollections() {
		c.flushCollection(name)
		manifest, err := records.ReadManifest(c.ctx, collectionID, 0)
		require.NoError(c.t, err)
		trimPoint = min(trimPoint, manifest.GetContents().GetFlushSequence())
	}
	client := wal.NewClient(wal.ClientConfig{Store: c.store, Catalog: records})
	defer client.Close()
	// The leader also archives before it trims. An attempt fails if that leader deletes its chunks meanwhile.
	c.retryUntilSuccess(func() error {
		previous, err := records.ReadTrimPoint(c.ctx, 0)
		require.NoError(c.t, err)
		return wal.NewRequestArchiver(c.store, client, slog.Default(), 0).ArchiveRequests(c.ctx, previous, trimPoint)
	})
	require.NoError(c.t, client.Trim(c.ctx, 0, trimPoint))
	_, err = c.admin.WaitForStatus(c.ctx, func(status *seguepb.ClusterStatus) bool {
		return status.GetStorage().GetPendingIndexRowCount() == 0 && status.GetStorage().GetRunningTaskCount() == 0
	})
	require.NoError(c.t, err)
}

func (c *testCluster) restartNodes(roles ...string) {
	c.killNodes(roles...)
	require.NoError(c.t, c.Up(c.ctx))
}

func getLogRole(generation format.Generation) string {
	if generation == localcluster.OldGeneration {
		return localcluster.RoleData
	}
	return localcluster.RoleStream
}

func createBucketImage(t *testing.T, generation format.Generation) *bucketImage {
	c := startCluster(t, makeDamageConfig(generation))
	items := c.createCollection("items", 1)
	items.writeRows(20)
	c.createAutoIDCollection()
	c.insertAutoID()
	c.flushAndTrim()
	image := &bucketImage{generation: generation, earlierObjects: c.readBucket()}

	c.restartNodes()
	_, err := c.admin.SetConversionLimit(c.ctx, conversionLimit)
	require.NoError(t, err)
	later := c.createCollection("later", 1)
	for _, rowCount := range []int{800, 40} {
		items.writeRows(rowCount)
		later.writeRows(rowCount + 1)
		image.lastAutoID = c.insertAutoID()
		c.flushAndTrim()
		c.retryUntilSuccess(func() error {
			if c.countIndexedCollections() < 2 {
				return errors.New("a collection has no index")
			}
			return nil
		})
	}
	c.restartNodes(getLogRole(generation))
	for key := int64(firstLoggedKey); key < firstLoggedKey+loggedKeyCount; key++ {
		if key == keyedWriteKey {
			c.waitForNoticeChunk()
			c.retryUntilSuccess(c.sendKeyedWrite)
		} else {
			c.retryUntilSuccess(func() error { return c.insertKey(c.ctx, "items", key) })
		}
		items.versions[key] = key
	}
	c.killNodes()
	// Otherwise each cluster that starts from the image would wait for the nodes of this etcd.
	_, err = catalog.New(c.store).UpdateCluster(c.ctx, func(cluster *seguepb.ClusterRecord) error {
		cluster.EtcdId = ""
		return nil
	})
	require.NoError(t, err)
	image.objects, image.lastCollectionID = c.readBucket(), later.readRecord().GetId()
	image.versions = map[string]map[int64]int64{"items": items.versions, "later": later.versions}
	image.selectKeys(c, items.readRecord().GetId())
	require.NoError(t, c.Down())
	return image
}

// waitForNoticeChunk returns when the log ends with a chunk that has only delivery notices.
func (c *testCluster) waitForNoticeChunk() {
	c.retryUntilSuccess(func() error {
		objects, err := c.store.List(c.ctx, catalog.FormatLogPrefix(0), "", 0)
		require.NoError(c.t, err)
		data, _, err := objstore.Read(c.ctx, c.store, objects[len(objects)-1].Key)
		require.NoError(c.t, err)
		index, err := chunk.DecodeIndex(data)
		require.NoError(c.t, err)
		if !hasOnlyNotices(index) {
			return fmt.Errorf("the last chunk has the sections %v", index.Sections)
		}
		return nil
	})
}

// hasOnlyNotices recognizes the padding record of such a chunk, which belongs to no collection.
func hasOnlyNotices(index *chunk.Index) bool {
	return len(index.Sections) == 1 && index.Sections[0].CollectionID == 0
}

// selectKeys chooses one object of each kind, in the collection with itemsID where it has one.
func (image *bucketImage) selectKeys(c *testCluster, itemsID uint64) {
	// loggedSequences omits the chunks that have only delivery notices.
	var fenceSequence, noticeSequence uint64
	var loggedSequences []uint64
	for _, key := range slices.Sorted(maps.Keys(image.objects)) {
		if !strings.HasPrefix(key, catalog.LogsPrefix) {
			continue
		}
		index, err := chunk.DecodeIndex(image.objects[key])
		require.NoError(c.t, err)
		image.logEnd, image.requiredKeys = index.Sequence+1, append(image.requiredKeys, key)
		if index.Type == chunk.Fence {
			fenceSequence, loggedSequences, image.requiredKeys = index.Sequence, nil, nil
		} else if slices.ContainsFunc(index.Sections, func(s chunk.Section) bool { return s.CollectionID == itemsID }) {
			loggedSequences = append(loggedSequences, index.Sequence)
		} else if hasOnlyNotices(index) && len(loggedSequences) == 1 {
			noticeSequence = index.Sequence
		}
	}
	require.Len(c.t, loggedSequences, loggedKeyCount)
	chunkSequence, keyedSequence := loggedSequences[loggedKeyCount-2], loggedSequences[keyedWriteKey-firstLoggedKey]
	image.keysByKind = map[string]string{
		"cluster record": catalog.ClusterKey, "directory": catalog.DirectoryKey, "ID counter": catalog.AutoIDKey,
		"trim point": catalog.FormatTrimKey(0), "collection record": catalog.FormatCollectionKey(itemsID),
		"manifest":     catalog.FormatManifestKey(itemsID, 0),
		"fence":        catalog.FormatChunkKey(0, fenceSequence),
		"chunk":        catalog.FormatChunkKey(0, chunkSequence),
		"keyed chunk":  catalog.FormatChunkKey(0, keyedSequence),
		"notice chunk": catalog.FormatChunkKey(0, noticeSequence),
	}
	require.Len(c.t, image.objects[image.keysByKind["fence"]], chunk.FenceSize)
	// A chunk's key has no earlier version, but a fence of another owner can take it after its loss.
	for _, sequence := range []uint64{fenceSequence, chunkSequence, keyedSequence, noticeSequence} {
		image.earlierObjects[catalog.FormatChunkKey(0, sequence)] = chunk.EncodeFence(
			chunk.Identity{Sequence: sequence},
		)
	}

	directory, err := catalog.New(c.store).ReadDirectory(c.ctx)
	require.NoError(c.t, err)
	files := map[uint64]map[format.Kind]string{}
	for _, collectionID := range directory.GetCollections() {
		records, _, err := catalog.New(c.store).CheckCollection(c.ctx, directory, collectionID)
		require.NoError(c.t, err)
		files[collectionID] = map[format.Kind]string{}
		references := records.IndexReferences()
		for _, key := range slices.Sorted(maps.Keys(references)) {
			if references[key].Use == catalog.UseQuery {
				files[collectionID][format.Kind(references[key].File.GetKind())] = key
				image.requiredKeys = append(image.requiredKeys, key)
			}
		}
		image.requiredKeys = append(image.requiredKeys,
			catalog.FormatCollectionKey(collectionID), catalog.FormatManifestKey(collectionID, 0))
	}
	for name, kind := range map[string]format.Kind{
		"segment": format.KindSegment, "tombstone file": format.KindTombstone,
		"index": format.KindIndex, "codebook": format.KindCodebook,
	} {
		key := files[itemsID][kind]
		image.keysByKind[name], image.earlierObjects[key] = key, image.objects[files[image.lastCollectionID][kind]]
	}
	for kind, key := range image.keysByKind {
		require.NotEmpty(c.t, image.objects[key], kind)
		require.NotEmpty(c.t, image.earlierObjects[key], kind)
		require.NotEqual(c.t, image.objects[key], image.earlierObjects[key], kind)
	}
}

// restoreCluster returns a cluster with the image's bucket, whose nodes have not started.
func (image *bucketImage) restoreCluster(t *testing.T) *testCluster {
	c := createCluster(t, makeDamageConfig(image.generation))
	for _, id := range []string{localcluster.ServiceStore, localcluster.ServiceEtcd} {
		require.NoError(t, c.StartNode(c.ctx, id, localcluster.NodeOptions{}))
	}
	require.NoError(t, c.LaunchNode(c.ctx, localcluster.ServiceBalancer, localcluster.NodeOptions{}))
	require.NoError(t, objstore.Create(c.ctx, c.store, catalog.AcceptedMarkerKey, nil, nil))
	for key, data := range image.objects {
		// A restore to another store omits these objects.
		if !strings.HasPrefix(key, catalog.BucketNamesPrefix) {
			require.NoError(t, objstore.Create(c.ctx, c.store, key, data, nil))
		}
	}
	return c
}

// objectFaults maps a name to the function that returns the damaged object, or nil for none.
var objectFaults = map[string]func(current, earlier []byte) []byte{
	"missing":     func(_, _ []byte) []byte { return nil },
	"rolled back": func(_, earlier []byte) []byte { return earlier },
	"corrupt": func(current, _ []byte) []byte {
		data := slices.Clone(current)
		data[len(data)/2] ^= 1
		return data
	},
}

// replaceObject deletes the object if data is nil.
func (c *testCluster) replaceObject(key string, data []byte) {
	if data == nil {
		require.NoError(c.t, c.store.Delete(c.ctx, key))
		return
	}
	_, etag, err := objstore.Read(c.ctx, c.store, key)
	require.NoError(c.t, err)
	_, err = objstore.Write(c.ctx, c.store, key, data, objstore.PutOptions{IfMatch: etag})
	require.NoError(c.t, err)
}

// damageCase states what the damage of one kind of object may cost.
type damageCase struct {
	kind string
	// isRunning is set if the nodes run at the fault. Otherwise they start later, with empty caches.
	isRunning bool
	// restartsLogOwner restarts only that node after the fault.
	restartsLogOwner bool
	// isAutomatic is set if the cluster recovers without seguectl repair.
	isAutomatic bool
	// maxLostRowCount and losesDeletes bound the difference from the acknowledged rows after the repair.
	maxLostRowCount int
	losesDeletes    bool
}

var damageCases = []damageCase{
	{kind: "cluster record", isRunning: true},
	{kind: "cluster record", isAutomatic: true},
	{kind: "directory"},
	{kind: "collection record"},
	{kind: "manifest"},
	{kind: "trim point", isAutomatic: true},
	{kind: "ID counter", isAutomatic: true},
	{kind: "chunk", maxLostRowCount: 1},
	{kind: "chunk", isRunning: true, restartsLogOwner: true, maxLostRowCount: 1},
	{kind: "fence"},
	{kind: "segment", maxLostRowCount: 800},
	{kind: "tombstone file", losesDeletes: true},
	{kind: "index", isAutomatic: true},
	{kind: "codebook", isAutomatic: true},
	{kind: "keyed chunk", maxLostRowCount: 1},
	{kind: "notice chunk"},
}

func TestEveryKindOfObjectMayBeMissingCorruptOrRolledBack(t *testing.T) {
	t.Parallel()
	for parity, generation := range []format.Generation{localcluster.OldGeneration, localcluster.NewGeneration} {
		t.Run(fmt.Sprint("generation ", generation), func(t *testing.T) {
			t.Parallel()
			image := createBucketImage(t, generation)
			// The cases mostly wait, so more of them run at a time than t.Parallel would permit on a small host.
			var group errgroup.Group
			group.SetLimit(damageCaseConcurrency)
			for caseIndex, test := range damageCases {
				for faultIndex, fault := range slices.Sorted(maps.Keys(objectFaults)) {
					// Each kind and each fault meets both generations.
					if (caseIndex+faultIndex)%2 != parity {
						continue
					}
					group.Go(func() error {
						t.Run(fmt.Sprintf("%s %s, running %t", test.kind, fault, test.isRunning), func(t *testing.T) {
							test.run(image.restoreCluster(t), image, fault)
						})
						return nil
					})
				}
			}
			require.NoError(t, group.Wait())
		})
	}
}

func (test damageCase) run(c *testCluster, image *bucketImage, fault string) {
	key := image.keysByKind[test.kind]
	if test.isRunning {
		require.NoError(c.t, c.Up(c.ctx))
		c.waitForRows("items", image.versions["items"], damageCase{})
	}
	earlier := image.earlierObjects[key]
	if key == catalog.ClusterKey && test.isRunning {
		earlier = c.readBucket()[key]
		c.restartNodes(localcluster.RoleCoordinator)
	}
	if test.restartsLogOwner {
		c.killNodes(getLogRole(image.generation))
	}
	c.replaceObject(key, objectFaults[fault](image.objects[key], earlier))
	// No rule depends on the value of the ID counter.
	if key != catalog.AutoIDKey || fault == "corrupt" {
		output, err := c.trySeguectl("check")
		require.Error(c.t, err, output)
		require.Contains(c.t, output, " "+key+": ")
	}
	c.launchNodes()
	if test.restartsLogOwner {
		// The replicas have the chunk, so only the next flush reads its sections. That flush must fail.
		ctx, cancel := context.WithTimeout(c.ctx, 2*refusalTimeout)
		defer cancel()
		result, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Flush(ctx,
			&milvuspb.FlushRequest{CollectionNames: []string{"items"}})
		require.Error(c.t, errors.Join(err, getStatusError(result.GetStatus())))
	}

	if key == catalog.ClusterKey && !test.isRunning && fault != "rolled back" {
		c.restoreClusterRecord()
	}
	if !test.isAutomatic {
		c.retryUntilSuccess(func() error {
			output, _ := c.trySeguectl("status", "--json", "--timeout=5s")
			if !strings.Contains(output, fmt.Sprintf("%q", key)) {
				return fmt.Errorf("the status does not name %s: %s", key, output)
			}
			return nil
		})
		c.requireNoWrongRead(image)
		stored := c.readBucket()
		for _, requiredKey := range image.requiredKeys {
			require.True(c.t, requiredKey == key || stored[requiredKey] != nil, "%s was deleted", requiredKey)
		}
		require.Contains(c.t, c.runSeguectl("repair", "--yes"), key)
	}
	c.waitForRows("later", image.versions["later"], damageCase{})
	versions := c.waitForRows("items", image.versions["items"], test)
	c.resendKeyedWrite(versions, !test.isAutomatic)
	c.requireNoReuse(image, key, versions)
	c.retryUntilSuccess(func() error {
		result, err := inspect.CheckBucket(c.ctx, c.store)
		require.NoError(c.t, err)
		status, err := c.admin.GetStatus(c.ctx)
		require.NoError(c.t, err)
		require.EqualValues(c.t, conversionLimit, status.GetConversionLimitBytesPerSecond())
		if len(result.Problems)+len(status.GetDamages()) > 0 {
			return fmt.Errorf("damage remains: %v %v", result.Problems, status.GetDamages())
		}
		return nil
	})
}

// restoreClusterRecord follows the manual procedure, since no node starts without that record.
func (c *testCluster) restoreClusterRecord() {
	for _, node := range c.readState().Nodes {
		var exitError *localcluster.ExitError
		require.ErrorAs(c.t, c.WaitForNode(c.ctx, node.ID), &exitError)
		require.ErrorContains(c.t, exitError, catalog.ClusterKey)
	}
	require.NoError(c.t, c.store.Delete(c.ctx, catalog.ClusterKey))
	shadow := c.readBucket()[catalog.ShadowsPrefix+catalog.ClusterKey]
	require.NoError(c.t, objstore.Create(c.ctx, c.store, catalog.ClusterKey, shadow, nil))
	c.launchNodes()
}

func (c *testCluster) trySeguectl(arguments ...string) (string, error) {
	arguments = append(arguments, "--dir", c.Directory())
	binary := filepath.Join(cmp.Or(c.seguectlDirectory, binDirectory), "seguectl")
	output, err := exec.CommandContext(c.ctx, binary, arguments...).CombinedOutput()
	return string(output), err
}

// requireNoWrongRead accepts a refusal, or the acknowledged rows.
func (c *testCluster) requireNoWrongRead(image *bucketImage) {
	for name, level := range map[string]commonpb.ConsistencyLevel{
		"items": commonpb.ConsistencyLevel_Bounded, "later": commonpb.ConsistencyLevel_Strong,
	} {
		if versions, err := c.readVersions(name, level); err == nil {
			require.True(c.t, maps.Equal(image.versions[name], versions), "collection %s has other rows", name)
		}
	}
}

// waitForRows returns the first answer, which must be within the bounds of test.
func (c *testCluster) waitForRows(name string, acknowledged map[int64]int64, test damageCase) map[int64]int64 {
	var versions map[int64]int64
	c.retryUntilSuccess(func() (err error) {
		versions, err = c.readVersions(name, commonpb.ConsistencyLevel_Strong)
		return err
	})
	lostRowCount := 0
	for key, expected := range acknowledged {
		if version, exists := versions[key]; exists {
			require.Equal(c.t, expected, version, "collection %s, key %d", name, key)
		} else {
			lostRowCount++
		}
	}
	require.LessOrEqual(c.t, lostRowCount, test.maxLostRowCount, "collection %s", name)
	if !test.losesDeletes {
		require.Len(c.t, versions, len(acknowledged)-lostRowCount, "deleted rows of collection %s", name)
	}
	return versions
}

// resendKeyedWrite requires that a resend undoes no delete, and succeeds only if its row was written. It updates versions.
func (c *testCluster) resendKeyedWrite(versions map[int64]int64, mayHaveLoss bool) {
	_, wasSaved := versions[keyedWriteKey]
	if wasSaved {
		c.retryUntilSuccess(func() error {
			result, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).Delete(c.ctx,
				&milvuspb.DeleteRequest{CollectionName: "items", Expr: fmt.Sprintf("id in [%d]", keyedWriteKey)})
			return errors.Join(err, getStatusError(result.GetStatus()))
		})
		delete(versions, keyedWriteKey)
	}
	c.retryUntilSuccess(func() error {
		err := c.sendKeyedWrite()
		if err == nil && !wasSaved {
			versions[keyedWriteKey] = keyedWriteKey
		}
		// After a remedy that may have lost writes, the resend writes nothing and reports an unknown outcome.
		if err != nil && mayHaveLoss && strings.Contains(err.Error(), "with a new key") {
			return nil
		}
		return err
	})
	c.waitForRows("items", versions, damageCase{})
}

// requireNoReuse writes to the recovered cluster, whose collection "items" has versions.
func (c *testCluster) requireNoReuse(image *bucketImage, damagedKey string, versions map[int64]int64) {
	const newKey = 2 * firstLoggedKey
	c.retryUntilSuccess(func() error { return c.insertKey(c.ctx, "items", newKey) })
	require.Greater(c.t, c.insertAutoID(), image.lastAutoID)
	require.Greater(c.t, c.createCollection("new", 1).readRecord().GetId(), image.lastCollectionID)
	for key, data := range c.readBucket() {
		isOld := strings.HasPrefix(key, catalog.LogsPrefix) && key < catalog.FormatChunkKey(0, image.logEnd)
		if isOld && key != damagedKey && len(data) != chunk.FenceSize {
			require.Equal(c.t, image.objects[key], data, "%s was written again", key)
		}
	}
	// A replica that has kept a lost write differs from one that loads after a flush.
	c.flushCollection("items")
	c.restartNodes(localcluster.RoleQuery)
	versions[newKey] = newKey
	c.waitForRows("items", versions, damageCase{})
}
