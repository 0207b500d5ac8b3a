package cluster

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/security"
)

const dimension = 16

// collection writes seeded rows through the public port, and keeps a model of the result.
type collection struct {
	*testCluster
	name   string
	client milvuspb.MilvusServiceClient
	random *rand.Rand
	// versions has the version of each live key. A row's vector is a function of its version.
	versions    map[int64]int64
	lastVersion int64
}

func makeVector(version int64) []float32 {
	random := rand.New(rand.NewPCG(uint64(version), 0))
	vector := make([]float32, dimension)
	for index := range vector {
		vector[index] = random.Float32()
	}
	return vector
}

func (c *collection) requireSuccess(status *commonpb.Status, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
	require.Zero(c.t, status.GetCode(), status.GetReason())
}

// dial uses TLS if any of files is set.
func (c *testCluster) dial(
	address, token string,
	files security.TLSFiles,
	options ...grpc.DialOption,
) *grpc.ClientConn {
	tlsConfig, err := files.LoadClientConfig()
	require.NoError(c.t, err)
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		append(options, grpc.WithTransportCredentials(transport), grpc.WithNoProxy(), security.WithToken(token))...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (c *testCluster) createCollection(name string, shardCount int32) *collection {
	return c.createCollectionWithDimension(name, shardCount, dimension)
}

func (c *testCluster) createCollectionWithDimension(name string, shardCount int32, dimension int) *collection {
	state := c.readState()
	connection := c.dial(
		state.Endpoint,
		state.ApplicationToken,
		security.TLSFiles{CAFile: state.CAFile},
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)),
	)
	created := &collection{
		testCluster: c, name: name, client: milvuspb.NewMilvusServiceClient(connection),
		random: rand.New(rand.NewPCG(1, 2)), versions: map[int64]int64{},
	}
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Name: name, Fields: []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{Name: "version", DataType: schemapb.DataType_Int64},
		{
			Name:       "vector",
			DataType:   schemapb.DataType_FloatVector,
			TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: fmt.Sprint(dimension)}},
		},
	}})
	require.NoError(c.t, err)
	created.requireSuccess(
		created.client.CreateCollection(
			c.ctx,
			&milvuspb.CreateCollectionRequest{CollectionName: name, Schema: schema, ShardsNum: shardCount},
		),
	)
	created.requireSuccess(created.client.CreateIndex(c.ctx, &milvuspb.CreateIndexRequest{
		CollectionName: name,
		FieldName:      "vector",
		ExtraParams:    []*commonpb.KeyValuePair{{Key: "metric_type", Value: "L2"}},
	}))
	return created
}

func makeInt64Field(name string, values []int64) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: schemapb.DataType_Int64, Field: &schemapb.FieldData_Scalars{
		Scalars: &schemapb.ScalarField{
			Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: values}},
		},
	}}
}

// writeRows upserts rowCount random keys below 2*rowCount, and then deletes a quarter as many.
func (c *collection) writeRows(rowCount int) {
	var keys, versions []int64
	var vectors []float32
	for _, key := range c.random.Perm(2 * rowCount)[:rowCount] {
		c.lastVersion++
		keys, versions = append(keys, int64(key)), append(versions, c.lastVersion)
		vectors = append(vectors, makeVector(c.lastVersion)...)
		c.versions[int64(key)] = c.lastVersion
	}
	result, err := c.client.Upsert(
		c.ctx,
		&milvuspb.UpsertRequest{CollectionName: c.name, NumRows: uint32(rowCount), FieldsData: []*schemapb.FieldData{
			makeInt64Field("id", keys), makeInt64Field("version", versions), makeVectorField(vectors),
		}},
	)
	c.requireSuccess(result.GetStatus(), err)

	deletedKeys := c.random.Perm(2 * rowCount)[:rowCount/4]
	for _, key := range deletedKeys {
		delete(c.versions, int64(key))
	}
	list, err := json.Marshal(deletedKeys)
	require.NoError(c.t, err)
	result, err = c.client.Delete(c.ctx, &milvuspb.DeleteRequest{CollectionName: c.name, Expr: "id in " + string(list)})
	c.requireSuccess(result.GetStatus(), err)
}

func (c *collection) flush() {
	result, err := c.client.Flush(c.ctx, &milvuspb.FlushRequest{CollectionNames: []string{c.name}})
	c.requireSuccess(result.GetStatus(), err)
}

func (c *collection) readRecord() *seguepb.CollectionRecord {
	directory, err := catalog.New(c.store).ReadDirectory(c.ctx)
	require.NoError(c.t, err)
	record, err := catalog.New(c.store).ReadCollection(c.ctx, directory.GetCollections()[c.name])
	require.NoError(c.t, err)
	return record
}

// compact requests a merge of each shard.
func (c *collection) compact() {
	result, err := c.client.ManualCompaction(
		c.ctx,
		&milvuspb.ManualCompactionRequest{CollectionID: int64(c.readRecord().GetId()), CollectionName: c.name},
	)
	c.requireSuccess(result.GetStatus(), err)
}

// listSegments reads the manifests from the bucket.
func (c *collection) listSegments() (segments []*seguepb.Segment) {
	record := c.readRecord()
	for _, shard := range record.GetShards() {
		manifest, err := catalog.New(c.store).ReadManifest(c.ctx, record.GetId(), shard.GetId())
		require.NoError(c.t, err)
		segments = append(segments, manifest.GetContents().GetSegments()...)
	}
	return segments
}

// checkRows compares every row with the model, and searches for the vectors of a few.
func (c *collection) checkRows() {
	c.t.Helper()
	result, err := c.client.Query(c.ctx, &milvuspb.QueryRequest{
		CollectionName:   c.name,
		Expr:             "id >= 0",
		OutputFields:     []string{"version", "vector"},
		ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	})
	c.requireSuccess(result.GetStatus(), err)
	fields := map[string]*schemapb.FieldData{}
	for _, field := range result.GetFieldsData() {
		fields[field.GetFieldName()] = field
	}
	keys := fields["id"].GetScalars().GetLongData().GetData()
	require.Equal(c.t, len(c.versions), len(keys))
	vectors := fields["vector"].GetVectors().GetFloatVector().GetData()
	for row, version := range fields["version"].GetScalars().GetLongData().GetData() {
		require.Equal(c.t, c.versions[keys[row]], version, "key %d", keys[row])
		require.Equal(c.t, makeVector(version), vectors[row*dimension:][:dimension], "key %d", keys[row])
		require.True(c.t, row == 0 || keys[row-1] < keys[row], "key %d is repeated or out of order", keys[row])
		if row%500 == 0 {
			require.Equal(c.t, []int64{keys[row]}, c.findNearest(makeVector(version)))
		}
	}
}

func (c *collection) findNearest(vector []float32) []int64 { return c.searchKeys(vector, "", 1) }

func (c *collection) searchKeys(vector []float32, filter string, limit int) []int64 {
	queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte](vector)}},
	}})
	require.NoError(c.t, err)
	result, err := c.client.Search(c.ctx, &milvuspb.SearchRequest{
		CollectionName: c.name, Nq: 1, SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
		SearchParams: []*commonpb.KeyValuePair{{Key: "topk", Value: fmt.Sprint(limit)}}, Dsl: filter,
		ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	})
	c.requireSuccess(result.GetStatus(), err)
	return result.GetResults().GetIds().GetIntId().GetData()
}
