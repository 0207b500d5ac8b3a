package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
	// routeGracePeriod lets a releasing owner answer the calls that it has accepted.
	routeGracePeriod = 400 * time.Millisecond
	// controlTimeout bounds one call that transfers no records.
	controlTimeout = 3 * time.Second
)

var errUnassigned = errors.New("the log is not assigned")

// ClientConfig holds the dependencies of a Client.
type ClientConfig struct {
	Store   objstore.Store
	Catalog *catalog.Catalog
	// Connect returns the shared connection to a node, without blocking.
	Connect func(address string) (grpc.ClientConnInterface, error)
	// DialReadIndexes connects to a node's Server.ServeReadIndexes. Without it, TryReadIndexes returns nil.
	DialReadIndexes func(ctx context.Context, address string) (FramedConnection, error)
	// RefreshGate, if set, makes GetMaxRecordVersion reflect each downgrade that has begun before the call.
	RefreshGate func(ctx context.Context) error
	// GetMaxRecordVersion returns the highest record version that the latest known gate admits. It must not block.
	GetMaxRecordVersion func() format.Version
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Clock defaults to the boot-time clock.
	Clock Clock
}

// Client accesses every log of a cluster. A process has one. It is safe for concurrent use.
type Client struct {
	config ClientConfig
	ctx    context.Context
	cancel context.CancelFunc
	// logs maps a log number to its *logClient.
	logs     sync.Map
	logCount atomic.Int64
	// assignmentMutex serializes SetAssignments.
	assignmentMutex sync.Mutex
	localServer     atomic.Pointer[Server]
	batches         openBatches
	windowLimiter   *windowLimiter
	versions        versionChecks
	// unsentNoticeCount counts the notices of ForgetRequestPrefix in transit.
	unsentNoticeCount atomic.Int64
	// totalTailMemory bounds the records that range reads have from the owners of all logs.
	totalTailMemory recordMemory

	nameCache atomic.Pointer[NameCache]
	// namesExpiry is the clock value until which the name cache is fresh.
	namesExpiry    atomic.Int64
	directoryReads batcher[struct{}]
}

// NewClient returns a client without assignments. It sends no request.
func NewClient(config ClientConfig) *Client {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.Clock == nil {
		config.Clock = readBootClock
	}
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{config: config, ctx: ctx, cancel: cancel}
	client.windowLimiter, client.totalTailMemory = newWindowLimiter(), newRecordMemory()
	client.batches.byKey = map[batchKey]*appendBatch{}
	client.directoryReads.execute, client.versions.gateReads.execute = client.fetchDirectory, client.refreshGate
	return client
}

// Close cancels the client's background requests, after its delivery notices.
func (c *Client) Close() {
	c.waitForUnsentNotices()
	c.cancel()
}

// SetLocalServer makes range reads share the records of the logs that server owns, instead of copying
// them through a connection to this process.
func (c *Client) SetLocalServer(server *Server) { c.localServer.Store(server) }

// SetAssignments sets the owners of the listed logs. Calls to a previous owner are cancelled after
// a grace period.
func (c *Client) SetAssignments(assignments []*seguepb.LogAssignment) {
	c.assignmentMutex.Lock()
	defer c.assignmentMutex.Unlock()
	for _, assignment := range assignments {
		// A new leader that knows no log node yet names no owner, although the previous one may still work.
		if assignment.GetOwnerAddress() == "" {
			continue
		}
		log := c.getLog(assignment.GetLog())
		if previous := log.route.Load(); previous.address != assignment.GetOwnerAddress() {
			next := newRoute(c.ctx, assignment.GetOwnerAddress())
			next.indexChannel = c.findIndexChannel(next.address)
			next.predecessor.Store(newRoute(next.ctx, previous.address))
			log.route.Store(next)
			close(previous.replaced)
			time.AfterFunc(routeGracePeriod, previous.cancel)
			if previous.indexChannel != nil && len(c.listLogsOfOwner(previous.address)) == 0 {
				previous.indexChannel.cancel()
			}
		}
	}
}

// route is one assignment of a log.
type route struct {
	address string
	// replaced is closed when the assignment changes; ctx ends routeGracePeriod later.
	replaced chan struct{}
	ctx      context.Context
	cancel   context.CancelFunc
	// indexChannel is shared by the routes to one address. It may be nil.
	indexChannel *indexChannel
	// predecessor leads to the previous owner until this one has stated the end, and is then nil.
	predecessor atomic.Pointer[route]
	// unresponsive is set while the bucket answers read indexes before the owner does.
	unresponsive atomic.Bool
	// status is the owner's latest answer, or nil.
	status atomic.Pointer[appendStatus]
}

func newRoute(ctx context.Context, address string) *route {
	ctx, cancel := context.WithCancel(ctx)
	return &route{address: address, replaced: make(chan struct{}), ctx: ctx, cancel: cancel}
}

// logClient is a Client's state for one log.
type logClient struct {
	*Client
	bucket bucketLog
	route  atomic.Pointer[route]

	statusRequests batcher[*appendStatus]
	// statusRequestTime is the clock value of the first status request since the last one that succeeded, or nil.
	statusRequestTime atomic.Pointer[time.Duration]
	readIndexRequests batcher[uint64]
	// readIndexSamples is immutable, in request order, and written only by readIndexRequests.
	readIndexSamples atomic.Pointer[[]readIndexSample]

	// waitingReadCount counts the running ReadIndex calls.
	waitingReadCount atomic.Int64
	readArrived      chan struct{}
	// backlogRetryTime is the clock value from which a long read waits for the owner again.
	backlogRetryTime atomic.Int64

	// tailMemory limits the log to an equal share of totalTailMemory, so that an unresponsive owner leaves room for
	// the reads of other logs.
	tailMemory recordMemory

	feed    feed
	trimmer trimmer

	recentNotices recentNotices
}

func (c *Client) getLog(log uint32) *logClient {
	state, exists := c.logs.Load(log)
	if !exists {
		created := &logClient{
			Client:      c,
			bucket:      bucketLog{c.config.Store, c.config.Catalog, log},
			readArrived: make(chan struct{}, 1),
		}
		created.route.Store(newRoute(c.ctx, ""))
		created.readIndexSamples.Store(new([]readIndexSample))
		created.statusRequests.execute = created.fetchStatus
		created.readIndexRequests.execute = created.fetchReadIndex
		created.feed.log, created.tailMemory = created, newRecordMemory()
		if state, exists = c.logs.LoadOrStore(log, created); !exists {
			c.logCount.Add(1)
		}
	}
	return state.(*logClient)
}

func (c *Client) connectOwner(address string) (seguepb.LogClient, error) {
	if address == "" {
		return nil, errUnassigned
	}
	connection, err := c.config.Connect(address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return seguepb.NewLogClient(connection), nil
}

// callOwner makes one unary call, which ends with ctx, the timeout or the route.
func callOwner[Request, Response any](
	ctx context.Context, log *logClient, route *route, timeout time.Duration,
	method func(seguepb.LogClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request, options ...grpc.CallOption,
) (response Response, err error) {
	owner, err := log.connectOwner(route.address)
	if err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(route.ctx, cancel)()
	return method(owner, ctx, request, append(options, grpc.MaxCallRecvMsgSize(MaxMessageBytes))...)
}
