package proxy

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/protocol/rest"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	// finishTimeout bounds the wait for running requests at a drain. It is below the node's stop timeout.
	finishTimeout = 8 * time.Second
	// lastRequestDelay lets a connection that was accepted just before the port closed send its REST request.
	lastRequestDelay = 100 * time.Millisecond
	// restIdleTimeout exceeds the 60 s of common load balancers, so that they close an idle connection first.
	restIdleTimeout    = 2 * time.Minute
	maxRESTHeaderBytes = 64 << 10
	// streamWorkerCount goroutines keep their grown stacks between requests; further requests get new ones.
	streamWorkerCount       = 256
	maxStreamsPerConnection = 4096
	// A fixed flow-control window turns off gRPC's bandwidth probes, which cost a ping per round trip.
	publicWindowBytes = 4 << 20
)

// publicServer serves gRPC and REST on one listener, each with its own server.
type publicServer struct {
	listener   net.Listener
	grpcServer *grpc.Server
	restServer *http.Server
	isDraining atomic.Bool
	linger     lingerPeriod
	serving    sync.WaitGroup
}

// maxConnectionAge makes a client reconnect, after its running requests have finished. A TCP load balancer
// would otherwise never give a connection to a proxy that was added or restarted last.
const maxConnectionAge = time.Minute

func (c *component) startPublicServer(listener net.Listener) *publicServer {
	server := &publicServer{listener: listener}
	api, budget := milvusapi.NewServer(c.backend), milvusapi.NewMemoryBudget(c.config.MaxRequestMemoryBytes)
	budget.OnOverload = c.metrics.memoryRefusals.Inc
	server.grpcServer = grpc.NewServer(append(slices.Concat(milvusapi.GetServerOptions(), c.env.Security.GetPublicServerOptions()),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.StaticStreamWindowSize(publicWindowBytes),
		grpc.StaticConnWindowSize(4*publicWindowBytes),
		// The SDKs ping idle connections every 5 or 10 s.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second, MaxConnectionAge: maxConnectionAge}),
	)...)
	registrar := budget.WrapRegistrar(server.grpcServer)
	registrar.RegisterService(&milvuspb.MilvusService_ServiceDesc, api)
	seguepb.RegisterAdminServer(registrar, &adminForwarder{connect: c.backend.connect})

	handler := rest.NewHandler(api, budget, func(authorization string) error {
		return c.env.Security.Authorize(authorization, security.AccessApplication)
	})
	server.restServer = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if server.isDraining.Load() {
				writer.Header().Set("Connection", "close")
			}
			handler.ServeHTTP(writer, request)
		}),
		ReadHeaderTimeout: firstBytesTimeout, IdleTimeout: restIdleTimeout, MaxHeaderBytes: maxRESTHeaderBytes,
		ErrorLog: slog.NewLogLogger(c.env.Logger.Handler(), slog.LevelWarn),
	}

	// A queue fails only when its server closes it, so Serve has no error to report.
	grpcQueue, restQueue := newConnectionQueue(listener.Addr()), newConnectionQueue(listener.Addr())
	server.serving.Go(func() { _ = server.grpcServer.Serve(grpcQueue) })
	server.serving.Go(func() { _ = server.restServer.Serve(restQueue) })
	server.serving.Go(func() { splitConnections(listener, grpcQueue, restQueue, &server.linger, c.env.Logger) })
	return server
}

// drainConnections keeps the port open for delay, while it asks REST clients to reconnect. Then it lets the
// running requests finish, for at most finishTimeout.
func (s *publicServer) drainConnections(delay time.Duration) {
	s.isDraining.Store(true)
	time.Sleep(delay)
	s.listener.Close()
	ctx, cancel := context.WithTimeout(context.Background(), finishTimeout)
	defer cancel()
	s.linger.startUntil(ctx.Done())
	context.AfterFunc(ctx, s.grpcServer.Stop)
	s.serving.Go(s.grpcServer.GracefulStop)
	time.Sleep(lastRequestDelay)
	if s.restServer.Shutdown(ctx) != nil {
		_ = s.restServer.Close()
	}
	s.serving.Wait()
}
