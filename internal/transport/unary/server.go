// Package unary is a gRPC server for unary calls, on the HTTP/2 framer and the HPACK codec of x/net.
//
// Unlike grpc-go, it has no goroutine between the socket and a call: an InlineHandler runs on the thread that has
// read the request, and the sender of a response writes it (journal/protocol/public-transport.md). Nothing that a client
// does can block the reader of its connection.
package unary

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/transport/rawsocket"
)

// Socket is the part of *rawsocket.Conn that a connection needs beside its stream.
type Socket interface {
	Serve(poller *rawsocket.Poller, isExpected func() bool, readInput func())
	GetWakeTime() time.Time
	EnableBacklog()
	GetBacklogBytes() int
	WaitForBacklog(maxBytes int)
	CloseWrite() error
	Close() error
}

// Reservation is the memory of one admitted request.
type Reservation interface {
	DecodeMessage(encoded []byte, message proto.Message) error
	// ReleaseRequest precedes the sending of a response. Release follows its last frame.
	ReleaseRequest(responseBytes int)
	Release()
}

// InlineHandler starts a call with a small request, which it may retain but not modify. It must not block. If it
// returns true, it later calls either QueueResponse or StartHandler once. Otherwise the registered handler runs.
// The server flushes a response that it queues before it returns.
type InlineHandler func(call *Call, request []byte) (isStarted bool)

// Config configures a Server. The functions return gRPC status errors. Only Verify and Interceptor may block.
type Config struct {
	// Authorize checks a call by its headers, before any of its body is buffered. It may be nil.
	Authorize func(call *Call, fullMethod string) (needsVerification bool, err error)
	// Verify completes the check of a call with needsVerification, before its request is admitted.
	Verify func(ctx context.Context, authorization string) error
	// RefuseMethod returns the error for a method that is not registered.
	RefuseMethod func(fullMethod string) error
	// Reserve admits a request by its prefix, before its body is buffered. It must refuse a compressed one.
	Reserve func(call *Call, messageBytes int, isCompressed bool) (Reservation, error)
	// BodyTimeout bounds the time from then until the body has arrived.
	BodyTimeout time.Duration
	// GetBodyTimeoutCode returns the code of a call that exceeds BodyTimeout, or that cannot be verified now. If it is
	// nil, the code is UNAVAILABLE.
	GetBodyTimeoutCode func(call *Call) codes.Code
	MaxResponseBytes   int
	Interceptor        grpc.UnaryServerInterceptor
	// InlineHandlers is keyed by the full name of a registered method.
	InlineHandlers map[string]InlineHandler
	// A client is asked to reconnect after about MaxConnectionAge, or after about MaxBusyConnectionAge if it has
	// made busyCallCount calls. Zero is no limit.
	MaxConnectionAge, MaxBusyConnectionAge time.Duration
	// NeedsIdleGoAway reports whether a client can drop its open calls after a GOAWAY. Such a client gets a single
	// GOAWAY when its calls have finished, which refuses the streams in transit. It may be nil.
	NeedsIdleGoAway func(userAgent string) bool
	// MethodTraits is keyed by the full name of a registered method.
	MethodTraits map[string]MethodTraits
}

// MethodTraits decides how the calls of a method end, and how they affect the GOAWAY of a client with
// Config.NeedsIdleGoAway.
type MethodTraits struct {
	// IsShort lets a call start in a shutdown, while an earlier call delays the GOAWAY. See also DeferLongCall.
	IsShort bool
	// IsReadOnly ends only the call after a panic of its handler. See RecoverPanic.
	IsReadOnly bool
	// MayBeLocal is set if a success does not show that the server reaches its cluster.
	MayBeLocal bool
	// IsLongWrite makes a renewal wait for a call, although other calls fail.
	IsLongWrite bool
	// UsesDelivery advances the deadline by computeDeliveryMargin, for a method that calls RunAfterDelivery.
	UsesDelivery bool
}

type method struct {
	traits        MethodTraits
	handler       grpc.MethodHandler
	inlineHandler InlineHandler
	service       any
}

// Server serves the unary methods of generated gRPC services.
type Server struct {
	config  Config
	poller  *rawsocket.Poller
	methods map[string]*method
	// inlineCalls has the calls that their readers had no time to start.
	inlineCalls syncutil.RunQueue[*Call]
	unverified  unverifiedBudgets

	mutex      sync.Mutex
	sessions   map[*session]struct{}
	isDraining bool
	serving    sync.WaitGroup
}

// NewServer returns a server without services, whose connections are read through poller.
func NewServer(config Config, poller *rawsocket.Poller) *Server {
	s := &Server{config: config, poller: poller, methods: map[string]*method{}, sessions: map[*session]struct{}{}}
	s.inlineCalls.RunBatch = runInlineHandlers
	s.unverified.calls.Capacity, s.unverified.data.Capacity = maxUnverifiedBytes, maxUnverifiedBytes
	return s
}

// RegisterService implements grpc.ServiceRegistrar. It must not be called after ServeConnection.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	for _, described := range description.Methods {
		name := "/" + description.ServiceName + "/" + described.MethodName
		s.methods[name] = &method{
			handler: described.Handler, inlineHandler: s.config.InlineHandlers[name], service: service,
			traits: s.config.MethodTraits[name],
		}
	}
}

// ServeConnection returns when the connection has ended. stream is socket, or a layer on top of it such as TLS
// after its handshake.
func (s *Server) ServeConnection(socket Socket, stream net.Conn) {
	socket.EnableBacklog()
	served := newSession(s, socket, stream)
	if !s.addSession(served) {
		_ = socket.Close()
		return
	}
	defer s.removeSession(served)
	defer served.startTimers()()
	socket.Serve(s.poller, nil, served.readFrames)
}

func (s *Server) addSession(served *session) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDraining {
		s.sessions[served] = struct{}{}
		s.serving.Add(1)
	}
	return !s.isDraining
}

func (s *Server) removeSession(served *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, served)
	s.serving.Done()
}

// HasRunningCall reports whether a handler works on a call that its client still waits for.
func (s *Server) HasRunningCall() (isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for served := range s.sessions {
		served.runLocked(func() {
			for _, call := range served.calls {
				isRunning = isRunning || call.isRunning && !call.isClosed
			}
		})
	}
	return isRunning
}

// RenewConnections treats each open connection as if it had reached Config.MaxConnectionAge.
func (s *Server) RenewConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for served := range s.sessions {
		served.runLocked(served.startDrain)
	}
}

// CloseConnections ends the current connections with their calls. The server keeps accepting new ones.
func (s *Server) CloseConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for served := range s.sessions {
		served.runLocked(served.forceShutdown)
	}
}

// Shutdown refuses new connections, asks each client to finish its calls and close, and returns when all have.
// When ctx ends, it closes the remaining connections.
func (s *Server) Shutdown(ctx context.Context) {
	deadline, _ := ctx.Deadline()
	s.mutex.Lock()
	s.isDraining = true
	for served := range s.sessions {
		served.runLocked(func() { served.startShutdown(deadline) })
		defer context.AfterFunc(ctx, func() { served.runLocked(served.forceShutdown) })()
	}
	s.mutex.Unlock()
	s.serving.Wait()
}
