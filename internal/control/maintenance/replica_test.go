package maintenance

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/role/worker"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const keyFieldID, vectorDimension = 100, 8

var vectorSchema = &seguepb.Schema{Fields: []*seguepb.Field{
	{Id: keyFieldID, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
	{
		Id:        vectorFieldID,
		Name:      "vector",
		Type:      seguepb.DataType_DATA_TYPE_FLOAT_VECTOR,
		Dimension: vectorDimension,
		Metric:    seguepb.Metric_METRIC_L2,
	},
}}

// makeVector identifies the write of a row, which is in chunk sequence.
func makeVector(key, sequence uint64) []float32 {
	return []float32{
		float32(sequence),
		float32(key % 97),
		float32(key % 89),
		float32(key % 83),
		float32(key % 7),
		0,
		0,
		1,
	}
}

func (c *testCluster) newCache(directory string) *filecache.Cache {
	cache, err := filecache.New(directory, c.store, slog.New(slog.DiscardHandler))
	require.NoError(c.t, err)
	return cache
}

// startRealWorker replaces the simulated tasks. The worker reads the chunks of writeChunk.
func (c *testCluster) startRealWorker() {
	env := &node.Env{
		Registration: c.nodes["data-1"].registration,
		Logger:       slog.New(slog.DiscardHandler),
		Store:        c.store,
		Catalog:      c.catalog,
		Codecs:       allcodecs.NewSet(),
		Gate:         c.keeper,
		Cache:        c.newCache(c.t.TempDir()),
		Peers: node.NewPeers(grpc.WithUnaryInterceptor(
			func(ctx context.Context, _ string, request, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				_, err := c.manager.AcquireBudget(ctx, request.(*seguepb.BudgetRequest))
				return err
			},
		)),
	}
	env.ReplaceLeader("leader")
	startTime := time.Now()
	env.Log = wal.NewClient(
		wal.ClientConfig{
			Store:   c.store,
			Catalog: c.catalog,
			Logger:  env.Logger,
			Clock:   func() time.Duration { return time.Since(startTime) },
		},
	)
	component, err := worker.New(env, worker.Config{ThreadCount: 1})
	require.NoError(c.t, err)
	c.change(func() { c.realWorker = component.(seguepb.WorkerServer) })
	c.t.Cleanup(func() {
		c.stopLeader()
		env.Log.Close()
		env.Peers.Close()
		time.Sleep(time.Minute)
	})
}

// createRealCollection creates collection "c" with one shard and vectorSchema.
func (c *testCluster) createRealCollection() uint64 {
	collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
	_, err := c.mirror.UpdateCollection(c.t.Context(), collectionID, func(collection *seguepb.CollectionRecord) error {
		collection.Schema = proto.CloneOf(vectorSchema)
		return nil
	})
	require.NoError(c.t, err)
	return collectionID
}

// writeChunk stores a chunk with one real record for a collection of one shard, and flushes it.
func (c *testCluster) writeChunk(collectionID uint64, keys []uint64, operation record.Operation) {
	sequence := uint64(len(c.chunks)) + 1
	rows := record.NewBatch(vectorSchema, operation)
	for _, key := range keys {
		if rows.Keys().AppendInt64(int64(key)); operation != record.Delete {
			rows[1].Append(column.Cast[byte](makeVector(key, sequence)))
		}
	}
	codec := allcodecs.NewSet().Records[0]
	data, err := codec.Encode(vectorSchema, record.Mutation{Operation: operation, Rows: rows})
	require.NoError(c.t, err)
	object, _ := chunk.EncodeData(chunk.Identity{Sequence: sequence}, nil, []*seguepb.LogRecord{
		{
			CollectionId: collectionID,
			Range:        &seguepb.HashRange{End: schema.HashSpace},
			RowCount:     uint32(len(keys)),
			Version:      codec.Version(),
			Data:         data,
		},
	})
	require.NoError(c.t, objstore.Create(c.t.Context(), c.store, catalog.FormatChunkKey(0, sequence), object, nil))
	c.write(collectionID, keys, operation == record.Delete)
	_, err = c.manager.FlushCollection(c.t.Context(), &seguepb.CollectionRequest{CollectionId: collectionID})
	require.NoError(c.t, err)
}

// loadReplica loads the latest records into replica, or into a new one if it is nil.
func (c *testCluster) loadReplica(replica *shard.Replica, cache *filecache.Cache, collectionID uint64) *shard.Replica {
	collection := c.mirror.GetCollection(collectionID)
	if replica == nil {
		var err error
		replica, err = nodeindex.New(vectorSchema).NewReplica(c.t.Context(), shard.Config{
			Schema:    vectorSchema,
			Shard:     collection.GetShards()[0],
			Codecs:    allcodecs.NewSet(),
			Files:     cache,
			Codebooks: shard.NewCodebookCache(),
		})
		require.NoError(c.t, err)
		c.t.Cleanup(replica.Close)
	}
	require.NoError(
		c.t,
		replica.LoadManifest(
			c.t.Context(),
			collection,
			c.mirror.GetManifest(collectionID, collection.GetShards()[0].GetId()),
		),
	)
	return replica
}

// searchAllRows returns the vector of each key.
func searchAllRows(ctx context.Context, replica *shard.Replica) map[uint64][]float32 {
	view, _ := replica.AcquireView()
	defer view.Release()
	response := executor.Execute(ctx, []*shard.View{view}, &seguepb.ReadRequest{
		Limit:          2000,
		OutputFieldIds: []uint32{keyFieldID, vectorFieldID},
		Search: &seguepb.Search{
			FieldId: vectorFieldID,
			Metric:  seguepb.Metric_METRIC_L2,
			Vectors: column.Cast[byte](makeVector(0, 0)),
		},
	})
	if response.GetErrorMessage() != "" {
		return nil
	}
	vectors := map[uint64][]float32{}
	for row, key := range column.Cast[uint64](response.GetColumns()[0].GetData()) {
		// A repeated key gets too long a vector.
		vectors[key] = append(
			vectors[key],
			column.Cast[float32](response.GetColumns()[1].GetData())[row*vectorDimension:][:vectorDimension]...)
	}
	return vectors
}

func requireVectors(t *testing.T, expectedPositions map[uint64]uint64, actual map[uint64][]float32) {
	t.Helper()
	require.Len(t, actual, len(expectedPositions))
	for key, position := range expectedPositions {
		require.Equal(t, makeVector(key, schema.Position(position).Sequence()), actual[key], "key %d", key)
	}
}

// blockingContext stops a read at its first check for cancellation, until resumed is closed.
type blockingContext struct {
	context.Context
	resumed chan struct{}
}

func (c blockingContext) Err() error {
	<-c.resumed
	return c.Context.Err()
}

// The manager, the worker, the collector, the cache, the replica and the formats are all real.
func TestSlowSearchAndSnapshotSurviveConversionAndCollectionWithoutAGracePeriod(t *testing.T) {
	config := newTestConfig()
	config.SegmentBytes = 16 << 10
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.startRealWorker()
		collectionID := c.createRealCollection()
		c.writeChunk(collectionID, makeKeys(0, 600), record.Insert)
		c.writeChunk(collectionID, makeKeys(0, 50), record.Delete)
		time.Sleep(time.Minute)
		snapshotRows := c.createSnapshot("backup", "c")
		snapshotFiles := catalog.ListFiles(c.getContents(collectionID, 1))

		// The search uses none of the snapshot's files, so nothing keeps its files in the bucket.
		c.writeChunk(collectionID, makeKeys(500, 300), record.Upsert)
		c.compact(collectionID)
		time.Sleep(time.Minute)
		searchRows, searchContents := maps.Clone(c.expected[collectionID]), c.getContents(collectionID, 1)
		require.NotEmpty(t, searchContents.GetSegments()[0].GetIndexes())
		cacheDirectory := t.TempDir()
		cache := c.newCache(cacheDirectory)
		replica := c.loadReplica(nil, cache, collectionID)
		slowContext, results := blockingContext{t.Context(), make(chan struct{})}, make(chan map[uint64][]float32, 1)
		resume := sync.OnceFunc(func() { close(slowContext.resumed) })
		defer resume()
		go func() { results <- searchAllRows(slowContext, replica) }()
		synctest.Wait()

		c.writeChunk(collectionID, makeKeys(100, 100), record.Delete)
		c.writeChunk(collectionID, makeKeys(300, 100), record.Upsert)
		c.armGate()
		c.waitUntil(time.Minute, "conversion", c.isConverted)
		c.loadReplica(replica, cache, collectionID)
		requireVectors(t, c.expected[collectionID], searchAllRows(t.Context(), replica))
		for _, file := range catalog.ListFiles(searchContents) {
			require.Empty(t, c.listKeys(file.GetKey()), "the collector must have deleted the search's files")
			cache.Remove(file)
		}
		require.Empty(t, results, "the search must still be running")
		cachedFiles, err := os.ReadDir(cacheDirectory)
		require.NoError(t, err)
		resume()
		requireVectors(t, searchRows, <-results)
		synctest.Wait()
		remainingFiles, err := os.ReadDir(cacheDirectory)
		require.NoError(t, err)
		require.Len(
			t,
			remainingFiles,
			len(cachedFiles)-len(catalog.ListFiles(searchContents)),
			"the end of the search frees its files",
		)

		restoredID := c.restoreSnapshot("backup", "restored", snapshotRows)
		requireVectors(
			t,
			snapshotRows,
			searchAllRows(t.Context(), c.loadReplica(nil, c.newCache(t.TempDir()), restoredID)),
		)
		_, err = c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup"})
		require.NoError(t, err)
		c.waitUntil(time.Minute, "the deletion of the snapshot's files", func() bool {
			return !slices.ContainsFunc(
				snapshotFiles,
				func(file *seguepb.FileReference) bool { return len(c.listKeys(file.GetKey())) > 0 },
			)
		})
	})
}
