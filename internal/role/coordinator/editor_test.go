package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func getCode(_ *seguepb.CatalogChange, err error) codes.Code { return status.Code(err) }

func TestCreateCollection(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		leader := c.getLeader()
		first := c.createCollection("items", 7)
		require.Equal(c, first, c.createCollection("items", 7), "an identical creation succeeds")
		record := c.getDirective("proxy-1").GetRouting().GetCollections()[0].GetCollection()
		var end uint64
		for _, shard := range record.GetShards() {
			require.Equal(c, end, shard.GetRange().GetStart())
			end = shard.GetRange().GetEnd()
			require.EqualValues(
				c,
				7,
				c.getTerm().mirror.GetManifest(first, shard.GetId()).GetContents().GetFlushSequence(),
			)
		}
		require.EqualValues(c, schema.HashSpace, end)
		require.Len(c, c.getTerm().mirror.GetCollection(c.createCollection("default", 0)).GetShards(), 1)

		different := newCreateRequest("items", 7)
		different.Schema.Fields[1].Dimension = 8
		require.Equal(c, codes.AlreadyExists, getCode(leader.CreateCollection(c.ctx, different)))
		for name, damage := range map[string]func(*seguepb.CreateCollectionRequest){
			"empty name":      func(r *seguepb.CreateCollectionRequest) { r.Name = "" },
			"no schema":       func(r *seguepb.CreateCollectionRequest) { r.Schema = nil },
			"too many shards": func(r *seguepb.CreateCollectionRequest) { r.ShardCount = maxShardCount + 1 },
			"repeated ID":     func(r *seguepb.CreateCollectionRequest) { r.Schema.Fields[1].Id = 100 },
			"no dimension":    func(r *seguepb.CreateCollectionRequest) { r.Schema.Fields[1].Dimension = 0 },
			"float key":       func(r *seguepb.CreateCollectionRequest) { r.Schema.Fields[0].Type = seguepb.DataType_DATA_TYPE_FLOAT },
		} {
			request := newCreateRequest("invalid", 1)
			damage(request)
			require.Equal(c, codes.InvalidArgument, getCode(leader.CreateCollection(c.ctx, request)), name)
		}
	})
}

func TestAlterCollectionAndAliases(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 3)
		leader, first, second := c.getLeader(), c.createCollection("first", 1), c.createCollection("second", 1)
		getRouting := func() *seguepb.Routing { return c.getDirective("proxy-0").GetRouting() }
		for _, step := range []struct {
			request  *seguepb.SetAliasRequest
			expected codes.Code
			target   uint64
		}{
			{&seguepb.SetAliasRequest{Alias: "current", CollectionId: first, CreateOnly: true}, codes.OK, first},
			{&seguepb.SetAliasRequest{Alias: "current", CollectionId: second, CreateOnly: true}, codes.AlreadyExists, first},
			{&seguepb.SetAliasRequest{Alias: "current", CollectionId: 99}, codes.NotFound, first},
			{&seguepb.SetAliasRequest{Alias: "second", CollectionId: first}, codes.AlreadyExists, first},
			{&seguepb.SetAliasRequest{Alias: "current"}, codes.OK, 0},
			{&seguepb.SetAliasRequest{Alias: "current", CollectionId: first, AlterOnly: true}, codes.FailedPrecondition, 0},
			{&seguepb.SetAliasRequest{Alias: "current", CollectionId: first}, codes.OK, first},
			{&seguepb.SetAliasRequest{Alias: "current", CollectionId: second, AlterOnly: true}, codes.OK, second},
		} {
			require.Equal(c, step.expected, getCode(leader.SetAlias(c.ctx, step.request)), step.request)
			require.Equal(c, step.target, getRouting().GetAliases()["current"], step.request)
		}
		require.Equal(c, codes.AlreadyExists, getCode(leader.CreateCollection(c.ctx, newCreateRequest("current", 1))))
		for request, expected := range map[*seguepb.AlterCollectionRequest]codes.Code{
			{CollectionId: 99}:                       codes.NotFound,
			{CollectionId: first, NewName: "second"}: codes.AlreadyExists,
			{CollectionId: first, Metrics: map[uint32]seguepb.Metric{100: seguepb.Metric_METRIC_L2}}: codes.InvalidArgument,
			{
				CollectionId: first, NewName: "renamed", ReplicaCount: 3, Attributes: map[string][]byte{"index": {1}},
				Metrics: map[uint32]seguepb.Metric{101: seguepb.Metric_METRIC_COSINE},
			}: codes.OK,
		} {
			require.Equal(c, expected, getCode(leader.AlterCollection(c.ctx, request)), request)
		}
		route := getRouting().GetCollections()[0]
		require.Equal(c, "renamed", route.GetName())
		require.Equal(c, seguepb.Metric_METRIC_COSINE, route.GetCollection().GetSchema().GetFields()[1].GetMetric())
		require.Equal(c, []byte{1}, route.GetCollection().GetAttributes()["index"])
		time.Sleep(time.Second)
		require.Len(c, getRouting().GetCollections()[0].GetShards()[0].GetAddresses(), 3)

		require.Equal(
			c,
			codes.InvalidArgument,
			getCode(leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "current"})),
		)
		_, err := leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "second"})
		require.ErrorContains(c, err, `has the aliases ["current"]`)
		require.Len(c, getRouting().GetCollections(), 2)
		require.Equal(c, codes.OK, getCode(leader.SetAlias(c.ctx, &seguepb.SetAliasRequest{Alias: "current"})))
		require.Equal(
			c,
			codes.OK,
			getCode(leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "second"})),
		)
		require.Len(c, getRouting().GetCollections(), 1)
		require.Equal(
			c,
			codes.NotFound,
			getCode(leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "second"})),
		)
	})
}

func TestCatalogChangesSurviveLostResponses(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		leader := c.getLeader()
		requestCount := 0
		c.runLocked(func() {
			c.nodes[c.leaderID].bucket.SetInterceptor(
				func(_ context.Context, _ objstore.Request, apply func() error) error {
					err := apply()
					c.runLocked(func() {
						if requestCount++; requestCount%2 == 1 {
							err = errOutage
						}
					})
					return err
				},
			)
		})
		collectionID := c.createCollection("items", 3)
		require.Equal(c, codes.OK, getCode(leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "items"})))
		require.Equal(c, codes.OK, c.undropCollection(collectionID, "items"))
		require.Equal(c, codes.OK, c.dropCollection("items"))
		require.Equal(c, codes.OK, c.purgeCollection(collectionID))
		directory, err := catalog.New(c.store).ReadDirectory(c.ctx)
		require.NoError(c, err)
		require.Empty(c, directory.GetCollections())
		require.Equal(c, []uint64{collectionID}, directory.GetDroppedCollectionIds())
	})
}
