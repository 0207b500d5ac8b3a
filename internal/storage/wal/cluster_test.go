package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	testLog        = 3
	testCollection = 1
	storeLatency   = 15 * time.Millisecond
)

var (
	errInjected  = errors.New("injected failure")
	fullRange    = &seguepb.HashRange{End: schema.HashSpace}
	lowerRange   = &seguepb.HashRange{End: schema.HashSpace / 2}
	upperRange   = &seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace}
	testSelector = Selector{Log: testLog, CollectionID: testCollection, Range: fullRange}
)

// testCluster runs real servers and clients over in-memory gRPC, in a synctest bubble.
type testCluster struct {
	*testing.T
	ctx       context.Context
	startedAt time.Time
	// store has no latency and no faults.
	store   *objstore.Memory
	catalog *catalog.Catalog
	mirror  *catalog.Mirror
	client  *testClient

	mutex   sync.Mutex
	keys    map[string][]byte
	owners  map[string]*testOwner
	clients []*testClient
}

func runCluster(t *testing.T, test func(c *testCluster)) {
	bubble.RunTest(t, func(t *testing.T) {
		c := &testCluster{
			T:         t,
			ctx:       t.Context(),
			startedAt: time.Now(),
			store:     objstore.NewMemory(),
			keys:      map[string][]byte{},
			owners:    map[string]*testOwner{},
		}
		// Timers of cancelled operations must fire before the bubble ends.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		c.catalog = catalog.New(c.store)
		var err error
		c.mirror, err = catalog.LoadMirror(c.ctx, c.catalog, 1)
		require.NoError(t, err)
		c.setCollections(testCollection, testCollection+1)
		c.client = c.addClient()
		test(c)
	})
}

func (c *testCluster) readClock() time.Duration { return time.Since(c.startedAt) }

func (c *testCluster) setCollections(collectionIDs ...uint64) {
	_, err := c.mirror.UpdateDirectory(c.ctx, func(directory *seguepb.Directory) error {
		directory.Collections = map[string]uint64{}
		for _, collectionID := range collectionIDs {
			directory.Collections[fmt.Sprint(collectionID)] = collectionID
		}
		return nil
	})
	require.NoError(c, err)
}

// testProcess is one process's connections, with its faults.
type testProcess struct {
	cluster *testCluster
	store   *objstore.Memory
	// bucketDown fails every request. interceptor replaces the default latency.
	bucketDown   atomic.Bool
	interceptor  atomic.Pointer[objstore.Interceptor]
	requestCount atomic.Int64
	// copiesFail fails each PUT of a chunk's copy, so that its acknowledgement waits for the stored end.
	copiesFail atomic.Bool

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

func (c *testCluster) addProcess() *testProcess {
	p := &testProcess{cluster: c, store: c.store.NewClient(), connections: map[string]*grpc.ClientConn{}}
	p.store.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
		p.requestCount.Add(1)
		if p.bucketDown.Load() || p.copiesFail.Load() && request.Method == "PUT" && isCopyKey(request.Key) {
			return errInjected
		}
		if interceptor := p.interceptor.Load(); interceptor != nil {
			return (*interceptor)(ctx, request, apply)
		}
		time.Sleep(storeLatency)
		return apply()
	})
	c.Cleanup(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		for _, connection := range p.connections {
			_ = connection.Close()
		}
		p.connections = nil
	})
	return p
}

func (p *testProcess) setInterceptor(interceptor objstore.Interceptor) {
	p.interceptor.Store(&interceptor)
}

func (p *testProcess) connect(address string) (grpc.ClientConnInterface, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errInjected
	}
	if p.connections[address] == nil {
		connection, err := grpc.NewClient(
			"passthrough:///"+address,
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithConnectParams(
				grpc.ConnectParams{
					Backoff: backoff.Config{
						BaseDelay:  100 * time.Millisecond,
						Multiplier: 1,
						MaxDelay:   100 * time.Millisecond,
					},
					MinConnectTimeout: time.Second,
				},
			),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				p.cluster.mutex.Lock()
				owner := p.cluster.owners[address]
				p.cluster.mutex.Unlock()
				return owner.listener.DialContext(ctx)
			}),
		)
		if err != nil {
			return nil, err
		}
		p.connections[address] = connection
	}
	return p.connections[address], nil
}

type testClient struct {
	*testProcess
	*Client
}

func (c *testCluster) addClient() *testClient {
	p := c.addProcess()
	client := &testClient{p, NewClient(ClientConfig{
		Store:           p.store,
		Catalog:         catalog.New(p.store),
		Connect:         p.connect,
		Clock:           c.readClock,
		Logger:          slog.New(slog.DiscardHandler),
		DialReadIndexes: c.dialReadIndexes,
	})}
	c.Cleanup(client.Close)
	c.clients = append(c.clients, client)
	return client
}

type rpcInterceptor func(ctx context.Context, method string, handle func() (any, error)) (any, error)

type testOwner struct {
	*testProcess
	*Server
	name           string
	listener       *bufconn.Listener
	grpcServer     *grpc.Server
	etcdDown       atomic.Bool
	fresh          atomic.Bool
	gateCheckCount atomic.Int64
	rpcInterceptor atomic.Pointer[rpcInterceptor]
	// callCounts maps a method name to an *atomic.Int64.
	callCounts  sync.Map
	streamCount atomic.Int64
}

func (c *testCluster) addOwner(name string, limits Limits) *testOwner {
	o := &testOwner{testProcess: c.addProcess(), name: name, listener: bufconn.Listen(1 << 20)}
	var err error
	o.Server, err = NewServer(ServerConfig{
		NodeID: name, Address: name, Store: o.store, Catalog: catalog.New(o.store), Keys: o, Connect: o.connect,
		IsAssignmentFresh: o.fresh.Load, Limits: limits, Clock: c.readClock, Logger: slog.New(slog.DiscardHandler),
		CheckGate: func(context.Context) error { o.gateCheckCount.Add(1); return nil },
	})
	require.NoError(c, err)
	o.grpcServer = grpc.NewServer(
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.UnaryInterceptor(
			func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				return o.interceptCall(ctx, info.FullMethod, func() (any, error) { return handler(ctx, request) })
			},
		),
		grpc.StreamInterceptor(
			func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
				o.streamCount.Add(1)
				defer o.streamCount.Add(-1)
				_, err := o.interceptCall(
					stream.Context(),
					info.FullMethod,
					func() (any, error) { return nil, handler(service, stream) },
				)
				return err
			},
		),
	)
	o.RegisterService(o.grpcServer)
	go func() { _ = o.grpcServer.Serve(o.listener) }()
	c.Cleanup(o.kill)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.owners[name] = o
	return o
}

// startOwner returns an active owner that every client knows.
func (c *testCluster) startOwner(name string, limits Limits) *testOwner {
	owner := c.addOwner(name, limits)
	c.assignLog(owner, owner)
	owner.waitUntilActive()
	return owner
}

// assignLog tells every client and the given servers that owner has the log.
func (c *testCluster) assignLog(owner *testOwner, informed ...*testOwner) {
	for _, server := range informed {
		server.SetAssignments(owner.makeAssignments())
	}
	for _, client := range c.clients {
		client.SetAssignments(owner.makeAssignments())
	}
}

func (o *testOwner) makeAssignments(shards ...*seguepb.ShardLogState) []*seguepb.LogAssignment {
	return []*seguepb.LogAssignment{{Log: testLog, OwnerId: o.name, OwnerAddress: o.name, Shards: shards}}
}

func (o *testOwner) interceptCall(ctx context.Context, fullMethod string, handle func() (any, error)) (any, error) {
	method := fullMethod[strings.LastIndex(fullMethod, "/")+1:]
	o.getCallCount(method).Add(1)
	if interceptor := o.rpcInterceptor.Load(); interceptor != nil {
		return (*interceptor)(ctx, method, handle)
	}
	return handle()
}

func (o *testOwner) getCallCount(method string) *atomic.Int64 {
	count, _ := o.callCounts.LoadOrStore(method, new(atomic.Int64))
	return count.(*atomic.Int64)
}

func (o *testOwner) setRPCInterceptor(interceptor rpcInterceptor) {
	o.rpcInterceptor.Store(&interceptor)
}

// pause makes every new call hang, and cuts the owner off from the bucket and etcd.
func (o *testOwner) pause() {
	o.bucketDown.Store(true)
	o.etcdDown.Store(true)
	o.setRPCInterceptor(func(ctx context.Context, _ string, _ func() (any, error)) (any, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

func (o *testOwner) resume() {
	o.bucketDown.Store(false)
	o.etcdDown.Store(false)
	o.rpcInterceptor.Store(nil)
}

// kill stops the owner without a release.
func (o *testOwner) kill() {
	o.pause()
	o.grpcServer.Stop()
	o.cancel()
}

func (o *testOwner) GetValue(_ context.Context, name string) ([]byte, error) {
	if o.etcdDown.Load() {
		return nil, errInjected
	}
	o.cluster.mutex.Lock()
	defer o.cluster.mutex.Unlock()
	return o.cluster.keys[name], nil
}

func (o *testOwner) SwapValue(_ context.Context, name string, value []byte) ([]byte, error) {
	if o.etcdDown.Load() {
		return nil, errInjected
	}
	return o.cluster.setKey(name, value), nil
}

func (c *testCluster) setKey(name string, value []byte) (previous []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, c.keys[name] = c.keys[name], value
	return previous
}

func (o *testOwner) isActive() bool {
	reports := o.CollectReports()
	return len(reports) == 1 && reports[0].Active
}

func (o *testOwner) waitUntilActive() { o.cluster.waitUntil(o.name+" is active", o.isActive) }

// getStatedEnd returns the read index that the owner states, or 0.
func (o *testOwner) getStatedEnd() uint64 {
	ctx, cancel := context.WithTimeout(o.cluster.ctx, time.Millisecond)
	defer cancel()
	response, _ := o.GetReadIndex(ctx, &seguepb.LogRequest{Log: testLog})
	return response.GetEndSequence()
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func makeRecords(data string) []Record {
	return []Record{{CollectionID: testCollection, Range: fullRange, RowCount: 2, Version: 1, Data: []byte(data)}}
}

func makeRequest(id byte, seenSequence uint64, retry bool) *seguepb.AppendRequest {
	requestID := chunk.RequestID{id}
	return &seguepb.AppendRequest{
		Log:          testLog,
		RequestId:    requestID[:],
		SeenSequence: seenSequence,
		Retry:        retry,
		Records: []*seguepb.LogRecord{
			{CollectionId: testCollection, Range: fullRange, RowCount: 1, Version: 1, Data: []byte{'0' + id}},
		},
	}
}

// appendValues appends each value in its own chunk, and returns the last sequence.
func (c *testCluster) appendValues(values ...string) (sequence uint64) {
	c.Helper()
	for _, value := range values {
		var err error
		sequence, err = c.client.Append(c.ctx, testLog, makeRecords(value))
		require.NoError(c, err)
	}
	return sequence
}

// startAppend returns a channel that receives the result of an Append.
func (c *testCluster) startAppend(value string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.client.Append(c.ctx, testLog, makeRecords(value))
		result <- err
	}()
	return result
}

// readBucket returns the type of each stored chunk by sequence, and the records' data in order.
func (c *testCluster) readBucket() (types map[uint64]chunk.Type, values []string) {
	c.Helper()
	objects, err := c.store.List(context.Background(), catalog.FormatLogPrefix(testLog), "", 0)
	require.NoError(c, err)
	types = map[uint64]chunk.Type{}
	for _, object := range objects {
		data, _, err := c.store.Get(context.Background(), object.Key)
		require.NoError(c, err)
		index, records, err := chunk.Decode(data)
		require.NoError(c, err)
		types[index.Sequence] = index.Type
		for _, record := range records {
			values = append(values, string(record.Data))
		}
	}
	return types, values
}

func (c *testCluster) readValues() []string {
	_, values := c.readBucket()
	return values
}

func (c *testCluster) readTypes() map[uint64]chunk.Type {
	types, _ := c.readBucket()
	return types
}

func (c *testCluster) putChunk(sequence uint64, data []byte) {
	_, err := c.store.Put(c.ctx, catalog.FormatChunkKey(testLog, sequence), data, objstore.PutOptions{})
	require.NoError(c, err)
}

func (c *testCluster) trimLog(sequence uint64) {
	client := NewClient(ClientConfig{Store: c.store, Catalog: c.catalog, Clock: c.readClock})
	defer client.Close()
	require.NoError(c, client.Trim(c.ctx, testLog, sequence))
}

func isChunkRequest(request objstore.Request, method string, sequence uint64) bool {
	return request.Method == method && request.Key == catalog.FormatChunkKey(testLog, sequence)
}

// blockRequests holds the matching requests, even after their cancellation, until the result is called.
func (p *testProcess) blockRequests(matches func(objstore.Request) bool) (unblock func()) {
	unblocked := make(chan struct{})
	p.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if matches(request) {
			<-unblocked
		}
		return apply()
	})
	unblock = sync.OnceFunc(func() { close(unblocked) })
	p.cluster.Cleanup(unblock)
	return unblock
}

// testConsumer collects batches and checks their order.
type testConsumer struct {
	mutex    sync.Mutex
	values   []string
	end      uint64
	position schema.Position
	result   chan error
}

func (f *testConsumer) deliverBatch(batch Batch) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if batch.EndSequence <= f.end {
		return fmt.Errorf("end %d follows end %d", batch.EndSequence, f.end)
	}
	for _, entry := range batch.Entries {
		if entry.Position < f.position || entry.Position.Sequence() < f.end ||
			entry.Position.Sequence() >= batch.EndSequence {
			return fmt.Errorf(
				"position %d follows position %d in batch [%d, %d)",
				entry.Position,
				f.position,
				f.end,
				batch.EndSequence,
			)
		}
		f.position = entry.Position + schema.Position(entry.RowCount)
		f.values = append(f.values, string(entry.Data))
	}
	f.end = batch.EndSequence
	return nil
}

func (f *testConsumer) getState() (values []string, end uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.values), f.end
}

func (f *testConsumer) getEnd() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.end
}

func (c *testCluster) startFollower(client *testClient, selector Selector, from uint64) *testConsumer {
	consumer := &testConsumer{result: make(chan error, 1)}
	go func() { consumer.result <- client.Follow(c.ctx, selector, from, consumer.deliverBatch) }()
	return consumer
}

// waitForValues returns what the consumer has when its end is above sequence.
func (c *testCluster) waitForValues(consumer *testConsumer, sequence uint64) []string {
	c.Helper()
	c.waitUntil(fmt.Sprintf("chunk %d is delivered", sequence), func() bool {
		if len(consumer.result) > 0 {
			require.NoError(c, <-consumer.result)
		}
		return consumer.getEnd() > sequence
	})
	values, _ := consumer.getState()
	return values
}
