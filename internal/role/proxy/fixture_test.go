package proxy

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

const (
	// The mock nodes hold the keys [0, testRowCount).
	testRowCount = 200
	testTimeout  = 20 * time.Second
)

var makeSchema, makeShard = writetest.MakeSchema, writetest.MakeShard

// makeCollection returns a collection with one shard for each list of replicas.
func makeCollection(replicas ...[]*mockNode) *milvusapi.Collection {
	collection := writetest.MakeCollection(len(replicas))
	for _, nodes := range replicas {
		shardRoute := &seguepb.ShardRoute{}
		for _, mock := range nodes {
			shardRoute.Addresses = append(shardRoute.Addresses, mock.address)
		}
		collection.Shards = append(collection.Shards, shardRoute)
	}
	return collection
}

func encodeKey(key int64) []byte { return column.Cast[byte]([]int64{key}) }

// computeDistance has many ties, so that the order of keys matters.
func computeDistance(key int64, query float32) float32 {
	difference := float32(key%40) - query
	return difference * difference
}

func sortByDistance(keys []int64, query float32) {
	slices.SortFunc(keys, func(left, right int64) int {
		return cmp.Or(
			cmp.Compare(computeDistance(left, query), computeDistance(right, query)),
			cmp.Compare(left, right),
		)
	})
}

func listAllKeys() []int64 {
	keys := make([]int64, testRowCount)
	for index := range keys {
		keys[index] = int64(index)
	}
	return keys
}

// responseHook may delay or modify a response, or return nil to drop it.
type responseHook func(*seguepb.ReadResponse) *seguepb.ReadResponse

func dropResponse(*seguepb.ReadResponse) *seguepb.ReadResponse { return nil }

func refuseWith(code seguepb.ReadError) responseHook {
	return func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		return &seguepb.ReadResponse{RequestId: response.RequestId, Error: code, ErrorMessage: "injected refusal"}
	}
}

// mockNode is a query node on a loopback port that answers for any shard of makeShard.
type mockNode struct {
	address      string
	listener     net.Listener
	hook         atomic.Pointer[responseHook]
	requestCount atomic.Int64
	canceledID   atomic.Uint64
	lastRequest  atomic.Pointer[seguepb.ReadRequest]
	// lastAnnouncement is set instead of the other fields. No hook runs for an announcement.
	dropsAnnouncements atomic.Bool
	lastAnnouncement   atomic.Pointer[seguepb.ReadRequest]
	announcementCount  atomic.Int64
	// connection is the latest with a request.
	connection atomic.Pointer[framed.Conn]
}

func startNodes(t testing.TB, count int) (nodes []*mockNode) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		mock := &mockNode{address: listener.Addr().String()}
		mock.listener = framed.Serve(
			listener,
			framed.Reads,
			nil,
			nil,
			feature.GetSupported(),
			"",
			slog.New(slog.DiscardHandler),
			mock.serveReads,
		)
		t.Cleanup(func() { _ = mock.listener.Close() })
		nodes = append(nodes, mock)
	}
	return nodes
}

func (n *mockNode) setHook(hook responseHook) { n.hook.Store(&hook) }

func (n *mockNode) serveReads(_ context.Context, connection *framed.Conn) error {
	for {
		frames, err := connection.ReceiveFrames()
		if err != nil {
			return err
		}
		for _, frame := range frames {
			request := &seguepb.ReadRequest{}
			if err := proto.Unmarshal(frame, request); err != nil {
				return err
			}
			if request.GetCancel() {
				n.canceledID.Store(request.GetRequestId())
				continue
			}
			if request.GetIteration().GetIsAnnouncement() {
				n.lastAnnouncement.Store(request)
				n.announcementCount.Add(1)
				if !n.dropsAnnouncements.Load() &&
					connection.QueueFrame((*readcodec.Response)(computeResponse(request))) == nil {
					connection.Flush()
				}
				continue
			}
			n.lastRequest.Store(request)
			n.connection.Store(connection)
			n.requestCount.Add(1)
			go func() {
				response := computeResponse(request)
				if hook := n.hook.Load(); hook != nil {
					response = (*hook)(response)
				}
				if response != nil && connection.QueueFrame((*readcodec.Response)(response)) == nil {
					connection.Flush()
				}
			}()
		}
	}
}

func computeResponse(request *seguepb.ReadRequest) *seguepb.ReadResponse {
	response := &seguepb.ReadResponse{RequestId: request.RequestId}
	for _, shardID := range request.ShardIds {
		response.Ranges = append(response.Ranges, makeShard(int(shardID/100), int(shardID%100)).Range)
	}
	keys := listAllKeys()
	if listed, _, found := filter.SplitKeys(makeSchema(), request.Filter); found {
		keys = slices.Clone(column.Cast[int64](listed.Data))
	}
	keys = slices.DeleteFunc(keys, func(key int64) bool {
		return !slices.ContainsFunc(response.Ranges, func(hashRange *seguepb.HashRange) bool {
			return schema.ContainsHash(hashRange, schema.HashKey(encodeKey(key)))
		})
	})
	if request.Count {
		response.Count = uint64(len(keys))
		return response
	}
	rowCount := min(len(keys), int(request.Limit))
	resultKeys := keys[:rowCount]
	if request.Search != nil {
		resultKeys = nil
		for _, query := range column.Cast[float32](request.Search.Vectors) {
			sortByDistance(keys, query)
			for _, key := range keys[:rowCount] {
				resultKeys, response.Distances = append(
					resultKeys,
					key,
				), append(
					response.Distances,
					computeDistance(key, query),
				)
			}
			response.HitCounts = append(response.HitCounts, uint32(rowCount))
		}
	}
	response.Columns = []*seguepb.ColumnData{{FieldId: 100, Width: 8, Data: column.Cast[byte](resultKeys)}}
	return response
}

// mockReadIndexes answers for log 1 only.
type mockReadIndexes struct{}

func (mockReadIndexes) ReadIndex(ctx context.Context, log uint32) (uint64, error) {
	if log == 1 {
		return 7, nil
	}
	<-ctx.Done()
	return 9, ctx.Err()
}

// newTestEnv returns the environment of a proxy whose only log has no owner, so that an empty bucket answers.
func newTestEnv(t testing.TB) *node.Env {
	store := objstore.NewMemory()
	env := &node.Env{Logger: slog.New(slog.DiscardHandler), Peers: node.NewPeers(), Catalog: catalog.New(store)}
	env.Membership = &membership.Client{}
	// This directory has no revision, so it replaces the names of no routing.
	directory := format.Seal(format.KindDirectory, catalog.RecordVersion, format.NewObject(0))
	require.NoError(t, objstore.Create(t.Context(), store, catalog.DirectoryKey, directory, nil))
	env.Log = wal.NewClient(wal.ClientConfig{Store: store, Catalog: env.Catalog, Logger: env.Logger})
	t.Cleanup(env.Log.Close)
	env.Gate = gate.NewKeeper(env.Catalog, 1)
	env.Gate.Observe(&seguepb.ClusterRecord{Header: &seguepb.RecordHeader{Revision: 1}, Gate: gate.New(1), LogCount: 1})
	return env
}

// runProxy runs proxy with an etcd that refuses each connection, and returns the channel of the result.
func runProxy(ctx context.Context, t *testing.T, proxy *component) <-chan error {
	client, err := membership.New(membership.Config{
		Endpoints: []string{"127.0.0.1:2379"},
		Dial:      func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED },
	}, proxy.env.Logger)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	proxy.env.Membership = client
	result := make(chan error, 1)
	go func() { result <- proxy.Run(ctx) }()
	return result
}

// newTestReader returns a reader that is connected to every node of collection.
func newTestReader(t testing.TB, config Config, collection *milvusapi.Collection) *reader {
	config, err := config.applyDefaults()
	require.NoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	routes := newRouter(newNodePool(framed.Dialer{}, logger), newCodebookCache(nil, logger))
	t.Cleanup(routes.closeRoutes)
	routes.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{collection}}, 1)
	for _, shard := range routes.table.Load().byID[1].shards {
		for _, listed := range shard.nodes {
			require.Eventually(t, func() bool { return listed.canAnswer(0) }, testTimeout, time.Millisecond)
		}
	}
	return newReader(routes, mockReadIndexes{}, newMetrics(nil), config)
}

func makeSearch(offset, limit int, queries ...float32) *milvusapi.SearchRequest {
	return &milvusapi.SearchRequest{
		ReadOptions: milvusapi.ReadOptions{
			Offset: offset,
			Limit:  limit,
		},
		Field:   makeSchema().Fields[1],
		Metric:  seguepb.Metric_METRIC_L2,
		Vectors: queries,
	}
}

func requireExactCount(t *testing.T, r *reader, collection *milvusapi.Collection) {
	t.Helper()
	rowCount, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, testRowCount, rowCount)
}

func (mockReadIndexes) TryReadIndexes(context.Context, []uint32, time.Duration) []uint64 { return nil }
