package cluster

import (
	"context"
	"errors"
	"net"
	"strconv"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/transport/security"
)

const schemaMismatchCode = 109

// cachingClient sends the requests of an SDK whose cached schema has only the key "id" and the field "vector".
type cachingClient struct{ *collection }

func newCachingClient(c *testCluster) cachingClient {
	return cachingClient{c.createCollection("unused", 1)}
}

// createVersion creates a collection whose schema is the cached one, or has the key "sku" and a nullable "price".
func (c cachingClient) createVersion(name string, isChanged bool) {
	fields := []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: "2"}}},
	}
	if isChanged {
		fields[0].Name = "sku"
		fields = append(fields, &schemapb.FieldSchema{Name: "price", DataType: schemapb.DataType_Int64, Nullable: true})
	}
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Fields: fields, EnableDynamicField: true})
	require.NoError(c.t, err)
	c.requireSuccess(c.client.CreateCollection(c.ctx, &milvuspb.CreateCollectionRequest{CollectionName: name, Schema: schema}))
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

	for _, expectedCode := range []int32{schemaMismatchCode, 0} {
		c.reloadSchema(name)
		for range 2 {
			require.Equal(c.t, expectedCode, c.sendUpsertWithoutPrice(name), name)
		}
	}
}

func (c cachingClient) newIdentifiedContext() context.Context {
	if headers, _ := metadata.FromOutgoingContext(c.ctx); headers.Get("identifier") != nil {
		return c.ctx
	}
	return metadata.AppendToOutgoingContext(c.ctx, "identifier", "7")
}

func (c cachingClient) reloadSchema(name string) {
	_, err := c.client.DescribeCollection(c.newIdentifiedContext(), &milvuspb.DescribeCollectionRequest{CollectionName: name})
	require.NoError(c.t, err)
}

func (c cachingClient) sendUpsertWithoutPrice(name string) (code int32) {
	upsert := &milvuspb.UpsertRequest{}
	require.NoError(c.t, prototext.Unmarshal([]byte(`collection_name: "`+name+`" num_rows: 1
		fields_data {field_name: "sku" scalars {long_data {data: 1}}}
		fields_data {field_name: "vector" vectors {dim: 2 float_vector {data: [1, 2]}}}`), upsert))
	result, err := c.client.Upsert(c.newIdentifiedContext(), upsert)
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

	c.requireSuccess(c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "renamed"}))
	c.requireSuccess(c.client.AlterAlias(c.ctx, &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: "next"}))
	c.requireRefusals("live")
	require.Zero(t, c.sendDelete("next", "id in [1]"), "this name has had no other schema")

	for _, names := range [][2]string{{"renamed", "previous"}, {"next", "renamed"}} {
		c.requireSuccess(c.client.RenameCollection(c.ctx, &milvuspb.RenameCollectionRequest{OldName: names[0], NewName: names[1]}))
	}
	for _, c.name = range []string{"recreated", "restored"} {
		c.drop()
	}
	c.createVersion("recreated", true)
	require.NoError(t, cluster.admin.RestoreSnapshot(c.ctx, "backup", "restored"))
	c.requireSuccess(c.client.AlterAlias(c.ctx, &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: "recreated"}))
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
	c.requireSuccess(c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "renamed"}))
	c.requireSuccess(c.client.DropAlias(c.ctx, &milvuspb.DropAliasRequest{Alias: "live"}))
	c.requireSuccess(c.client.RenameCollection(c.ctx, &milvuspb.RenameCollectionRequest{OldName: "renamed", NewName: "previous"}))

	cluster.restartNodes(localcluster.RoleCoordinator)
	for _, name := range []string{"purged", "renamed", "live"} {
		c.createVersion(name, true)
		c.requireRefusals(name)
	}
}

func TestGoWriteThatIsOvertakenByTheSchemaReloadIsRefused(t *testing.T) {
	t.Parallel()
	c := newCachingClient(startCluster(t, makeMinimalConfig()))
	ctx := c.ctx
	setClientTime := func(unixMs int) {
		c.ctx = metadata.AppendToOutgoingContext(ctx, "client-request-unixmsec", strconv.Itoa(unixMs))
	}
	for name, test := range map[string]struct{ reloadUnixMs, staleUnixMs, retryUnixMs int }{
		"slow_build":   {1010, 1189, 1200},
		"slow_network": {2500, 2499, 2500},
	} {
		c.recreateWithPrice(name)
		setClientTime(1000)
		require.EqualValues(t, schemaMismatchCode, c.sendUpsertWithoutPrice(name), name)
		setClientTime(test.reloadUnixMs)
		c.reloadSchema(name)
		setClientTime(test.staleUnixMs)
		require.EqualValues(t, schemaMismatchCode, c.sendUpsertWithoutPrice(name), name)
		// The second refusal causes another reload, which overtakes the retry of the first write.
		setClientTime(3000)
		c.reloadSchema(name)
		setClientTime(test.retryUnixMs)
		require.Zero(t, c.sendUpsertWithoutPrice(name), name)
	}
}

func (c cachingClient) requireReloadBeforeOmission(name string) {
	require.EqualValues(c.t, schemaMismatchCode, c.sendUpsertWithoutPrice(name))
	c.reloadSchema(name)
	require.Zero(c.t, c.sendUpsertWithoutPrice(name))
}

func TestGoClientReloadsTheSchemaEachTimeAnAliasReturns(t *testing.T) {
	t.Parallel()
	c := newCachingClient(startCluster(t, makeMinimalConfig()))
	c.createVersion("first", false)
	c.createVersion("second", true)
	c.requireSuccess(c.client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "first"}))
	moveAlias := func(target string) {
		c.requireSuccess(c.client.AlterAlias(c.ctx, &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: target}))
	}
	for range 3 {
		moveAlias("second")
		c.requireReloadBeforeOmission("live")
		moveAlias("second")
		require.Zero(t, c.sendUpsertWithoutPrice("live"), "the alias has not moved")
		moveAlias("first")
	}
}

func (c cachingClient) recreateWithPrice(name string) {
	c.name = name
	c.createVersion(name, false)
	c.drop()
	c.createVersion(name, true)
}

func TestGoClientWithoutAnIdentifierReloadsTheSchemaOnEachConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, makeMinimalConfig())
	c := newCachingClient(cluster)
	c.recreateWithPrice("items")
	c.ctx = metadata.AppendToOutgoingContext(c.ctx, "identifier", "", "client-request-unixmsec", "0")
	for range 2 {
		c.client = milvuspb.NewMilvusServiceClient(cluster.dial(cluster.readState().Proxies[0], "", security.TLSFiles{}))
		c.requireReloadBeforeOmission("items")
	}
}

func TestSchemaReloadOfAGoClientCountsOnEveryProxy(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.ProxyCount = 3
	cluster := startCluster(t, config)
	c := newCachingClient(cluster)
	c.recreateWithPrice("items")
	selectProxy := func(index int) {
		c.client = milvuspb.NewMilvusServiceClient(cluster.dial(cluster.readState().Proxies[index], "", security.TLSFiles{}))
		// This write makes the proxy learn of the new collection, and connect to its log.
		require.Zero(t, c.sendDelete("items", "sku in [1]"))
	}
	selectProxy(0)
	require.EqualValues(t, schemaMismatchCode, c.sendUpsertWithoutPrice("items"))
	selectProxy(1)
	c.reloadSchema("items")
	for _, index := range []int{2, 0} {
		selectProxy(index)
		require.Zero(t, c.sendUpsertWithoutPrice("items"), index)
	}
}

// balancerConnection begins with SETTINGS_ENABLE_PUSH, as nginx and HAProxy do.
type balancerConnection struct{ net.Conn }

func (c balancerConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	if err == nil && string(data) == http2.ClientPreface {
		err = http2.NewFramer(c.Conn, nil).WriteSettings(http2.Setting{ID: http2.SettingEnablePush})
	}
	return byteCount, err
}

func TestGoClientWithoutAnIdentifierReloadsTheSchemaAcrossTheConnectionsOfABalancer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, makeMinimalConfig())
	c := newCachingClient(cluster)
	c.recreateWithPrice("items")
	c.ctx = metadata.AppendToOutgoingContext(c.ctx, "identifier", "", "client-request-unixmsec", "0")
	dialer := grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
		connection, err := net.Dial("tcp", address)
		return balancerConnection{connection}, err
	})
	openConnection := func() cachingClient {
		c.client = milvuspb.NewMilvusServiceClient(cluster.dial(cluster.readState().Proxies[0], "", security.TLSFiles{}, dialer))
		return c
	}
	require.EqualValues(t, schemaMismatchCode, openConnection().sendUpsertWithoutPrice("items"))
	openConnection().reloadSchema("items")
	require.Zero(t, openConnection().sendUpsertWithoutPrice("items"))
}

func TestKnownBugGoWriteBuiltBeforeTheSchemaReloadIsAccepted(t *testing.T) {
	t.Parallel()
	c := newCachingClient(startCluster(t, makeMinimalConfig()))
	c.name = "items"
	c.createVersion(c.name, false)
	c.drop()
	c.createVersion(c.name, true)
	// Two goroutines have built their writes from the cached schema. The first one causes the reload.
	require.EqualValues(t, schemaMismatchCode, c.sendUpsertWithoutPrice(c.name))
	c.reloadSchema(c.name)
	var violation error
	if c.sendUpsertWithoutPrice(c.name) == 0 {
		violation = errors.New("a write from the earlier schema has stored null in the added field")
	}
	knownbug.ExpectFailure(t, "BUG-119", violation)
}
