package cluster

import (
	"context"
	"strconv"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/transport/security"
)

const schemaMismatchCode = 109

// cachingClient sends the requests of an SDK whose cached schema has only the key "id" and the field "vector".
type cachingClient struct {
	*collection
	// ctx has the headers of the Go SDK.
	ctx context.Context
}

func newCachingClient(c *testCluster) cachingClient {
	return cachingClient{c.createCollection("unused", 1), c.ctx}.connectAsGoSDK()
}

// createVersion creates a collection whose schema is the cached one, or has the key "sku" and a nullable "price".
func (c cachingClient) createVersion(name string, isChanged bool) {
	fields := []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{
			Name:       "vector",
			DataType:   schemapb.DataType_FloatVector,
			TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: "2"}},
		},
	}
	if isChanged {
		fields[0].Name = "sku"
		fields = append(fields, &schemapb.FieldSchema{Name: "price", DataType: schemapb.DataType_Int64, Nullable: true})
	}
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Fields: fields, EnableDynamicField: true})
	require.NoError(c.t, err)
	c.requireSuccess(
		c.client.CreateCollection(c.ctx, &milvuspb.CreateCollectionRequest{CollectionName: name, Schema: schema}),
	)
}

func (c cachingClient) sendDelete(name, filter string) (code int32) {
	result, err := c.client.Delete(c.ctx, &milvuspb.DeleteRequest{CollectionName: name, Expr: filter})
	require.NoError(c.t, err)
	return result.GetStatus().GetCode()
}

func (c cachingClient) requireRefusals(name string) {
	require.EqualValues(c.t, schemaMismatchCode, c.sendDelete(name, "id in [1]"), name)
	require.Zero(c.t, c.sendDelete(name, "(id in [1])"))
	require.Zero(c.t, c.sendDelete(name, "sku in [1]"))
	rows, err := c.client.Query(c.ctx, &milvuspb.QueryRequest{CollectionName: name, Expr: "id in [1]"})
	require.NoError(c.t, err)
	require.EqualValues(c.t, schemaMismatchCode, rows.GetStatus().GetCode(), name)

	c.requireOmissionOnlyFromNewClient(name)
}

// connectAsGoSDK returns a client that sends the identifier of a new Connect, as the Go SDK does.
func (c cachingClient) connectAsGoSDK() cachingClient {
	response, err := c.client.Connect(c.setIdentifier("").ctx, &milvuspb.ConnectRequest{})
	require.NoError(c.t, err)
	return c.setIdentifier(strconv.FormatInt(response.GetIdentifier(), 10))
}

func (c cachingClient) setIdentifier(identifier string) cachingClient {
	c.ctx = metadata.NewOutgoingContext(c.ctx, metadata.Pairs("identifier", identifier, "client-request-unixmsec", "1"))
	return c
}

// requireOmissionOnlyFromNewClient expects that c has connected before name passed to a collection with "price".
func (c cachingClient) requireOmissionOnlyFromNewClient(name string) {
	// The second client has DisableConn, and the third has the highest identifier of d58eb88.
	for _, client := range []cachingClient{c, c.setIdentifier(""), c.setIdentifier("9007199254740991")} {
		// Another goroutine can have built the second write from the earlier schema, at any time before the reload.
		for range 2 {
			require.EqualValues(c.t, schemaMismatchCode, client.sendUpsertWithoutPrice(name), name)
			client.reloadSchema(name)
		}
	}
	require.Zero(c.t, c.connectAsGoSDK().sendUpsertWithoutPrice(name), name)
}

func (c cachingClient) reloadSchema(name string) {
	_, err := c.client.DescribeCollection(c.ctx, &milvuspb.DescribeCollectionRequest{CollectionName: name})
	require.NoError(c.t, err)
}

func (c cachingClient) sendUpsertWithoutPrice(name string) (code int32) {
	upsert := &milvuspb.UpsertRequest{}
	require.NoError(c.t, prototext.Unmarshal([]byte(`collection_name: "`+name+`" num_rows: 1
		fields_data {field_name: "sku" scalars {long_data {data: 1}}}
		fields_data {field_name: "vector" vectors {dim: 2 float_vector {data: [1, 2]}}}`), upsert))
	result, err := c.client.Upsert(c.ctx, upsert)
	require.NoError(c.t, err)
	return result.GetStatus().GetCode()
}

func TestRequestFromTheSchemaOfAnEarlierCollectionIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, makeMinimalConfig())
	c := newCachingClient(cluster)
	for _, name := range []string{"renamed", "recreated", "restored"} {
		c.createVersion(name, false)
	}
	c.createVersion("next", true)
	require.NoError(t, cluster.admin.CreateSnapshot(c.ctx, "backup", "next"))

	c.requireSuccess(
		c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "renamed"}),
	)
	c.requireSuccess(c.client.AlterAlias(c.ctx, &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: "next"}))
	c.requireRefusals("live")
	require.Zero(t, c.sendDelete("next", "id in [1]"), "this name has had no other schema")

	for _, names := range [][2]string{{"renamed", "previous"}, {"next", "renamed"}} {
		c.requireSuccess(
			c.client.RenameCollection(c.ctx, &milvuspb.RenameCollectionRequest{OldName: names[0], NewName: names[1]}),
		)
	}
	for _, c.name = range []string{"recreated", "restored"} {
		c.drop()
	}
	c.createVersion("recreated", true)
	require.NoError(t, cluster.admin.RestoreSnapshot(c.ctx, "backup", "restored"))
	c.requireSuccess(
		c.client.AlterAlias(c.ctx, &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: "recreated"}),
	)
	for _, name := range []string{"renamed", "recreated", "restored", "live"} {
		c.requireRefusals(name)
	}
}

func TestEarlierSchemaIsKnownAfterAPurgeAndAFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, makeMinimalConfig())
	c := newCachingClient(cluster)
	c.name = "purged"
	c.createVersion(c.name, false)
	c.drop()
	cluster.runSeguectl("collection", "purge", c.name)
	c.createVersion("renamed", false)
	c.requireSuccess(
		c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "renamed"}),
	)
	c.requireSuccess(c.client.DropAlias(c.ctx, &milvuspb.DropAliasRequest{Alias: "live"}))
	c.requireSuccess(
		c.client.RenameCollection(c.ctx, &milvuspb.RenameCollectionRequest{OldName: "renamed", NewName: "previous"}),
	)

	cluster.restartNodes(localcluster.RoleCoordinator)
	for _, name := range []string{"purged", "renamed", "live"} {
		c.createVersion(name, true)
		c.requireRefusals(name)
	}
}

func TestGoClientMayOmitAFieldUntilItsAliasHasHadACollectionWithoutIt(t *testing.T) {
	t.Parallel()
	c := newCachingClient(startCluster(t, makeMinimalConfig()))
	c.createVersion("first", false)
	c.createVersion("second", true)
	c.createVersion("third", true)
	c.requireSuccess(c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "first"}))
	moveAlias := func(target string) {
		c.requireSuccess(c.client.AlterAlias(c.ctx, &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: target}))
	}
	for range 2 {
		moveAlias("second")
		c.requireOmissionOnlyFromNewClient("live")
		earlierClient := c
		c = c.connectAsGoSDK()
		for _, target := range []string{"second", "third", "second"} {
			moveAlias(target)
			require.Zero(t, c.sendUpsertWithoutPrice("live"), target)
			require.EqualValues(t, schemaMismatchCode, earlierClient.sendUpsertWithoutPrice("live"), target)
		}
		moveAlias("first")
	}
}

func TestGoClientMayOmitAFieldOfACollectionThatItCreatesAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, makeMinimalConfig())
	c := newCachingClient(cluster)
	c.name = "items"
	c.createVersion("without_price", false)
	c.createVersion("items", false)
	createAgain := func() {
		c.drop()
		c.createVersion("items", true)
	}
	createAgain()
	earlierClient := c
	c = c.connectAsGoSDK()
	for range 2 {
		createAgain()
		require.Zero(t, c.sendUpsertWithoutPrice("items"))
		require.EqualValues(t, schemaMismatchCode, earlierClient.sendUpsertWithoutPrice("items"))
	}

	// The last dropped collection is not the last one with the name.
	c.drop()
	c.requireSuccess(
		c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "items", CollectionName: "without_price"}),
	)
	c.requireSuccess(c.client.DropAlias(c.ctx, &milvuspb.DropAliasRequest{Alias: "items"}))
	c.createVersion("items", true)
	c.requireOmissionOnlyFromNewClient("items")
}

func TestGoIdentifierHoldsOnEveryProxyAndAfterAFailover(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.ProxyCount = 2
	cluster := startCluster(t, config)
	earlierClient := newCachingClient(cluster)
	earlierClient.name = "items"
	earlierClient.createVersion("items", false)
	earlierClient.drop()
	earlierClient.createVersion("items", true)
	laterClient := earlierClient.connectAsGoSDK()
	cluster.restartNodes(localcluster.RoleCoordinator)
	earlierClient.createVersion("unrelated", true)
	for _, address := range cluster.readState().Proxies {
		service := milvuspb.NewMilvusServiceClient(cluster.dial(address, "", security.TLSFiles{}))
		// Both clients share the collection, and so its connection.
		earlierClient.client = service
		earlierClient.requireOmissionOnlyFromNewClient("items")
		require.Zero(t, laterClient.sendUpsertWithoutPrice("items"), address)
	}
}
