package unary

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

const (
	// maxStreams bounds the calls of one connection. A call that the client has reset counts until it returns.
	maxStreams = 4096
	// A connection gets a ping after one keepaliveInterval without input, and is closed after one more.
	keepaliveInterval = 40 * time.Second
	// goAwayTimeout bounds the wait for the acknowledgement of the first GOAWAY.
	goAwayTimeout = 5 * time.Second
	// lingerTimeout bounds the wait for the client's close. Closing earlier would answer its next frame with a TCP
	// reset, which discards the unsent part of the last response.
	lingerTimeout = time.Minute
)

var goAwayPingData = [8]byte{1}

// Reservation is the memory of one admitted request.
type Reservation interface {
	DecodeMessage(encoded []byte, message proto.Message) error
	Release()
}

// ServerConfig configures a Server. The functions return gRPC status errors. All but Interceptor must not block.
type ServerConfig struct {
	// Authorize checks a call by its headers. It may be nil.
	Authorize func(fullMethod, authorization string) error
	// RefuseMethod returns the error for a method that is not registered.
	RefuseMethod func(fullMethod string) error
	// Reserve admits a request by its length, before its body is buffered.
	Reserve func(messageBytes int) (Reservation, error)
	// BodyTimeout bounds the time from then until the body has arrived.
	BodyTimeout      time.Duration
	MaxResponseBytes int
	Interceptor      grpc.UnaryServerInterceptor
	// HeaderNames lists the request headers that ListHeaderValues returns.
	HeaderNames []string
	// InlineMethods lists the full names of the methods that follow the rules of a task of package inline.
	InlineMethods []string
	// MaxConnectionAge, if positive, is the approximate time after which a client is asked to reconnect.
	MaxConnectionAge time.Duration
}

type method struct {
	handler  grpc.MethodHandler
	service  any
	isInline bool
}

// Server serves the unary methods of generated gRPC services.
type Server struct {
	config  ServerConfig
	methods map[string]*method

	mutex      sync.Mutex
	sessions   map[*serverSession]struct{}
	isDraining bool
	serving    sync.WaitGroup
}

// NewServer returns a server without services.
func NewServer(config ServerConfig) *Server {
	return &Server{config: config, methods: map[string]*method{}, sessions: map[*serverSession]struct{}{}}
}

// RegisterService implements grpc.ServiceRegistrar. It must not be called after ServeConnection.
func (s *Server) RegisterService(description *grpc.ServiceDesc, service any) {
	for _, described := range description.Methods {
		name := "/" + description.ServiceName + "/" + described.MethodName
		s.methods[name] = &method{handler: described.Handler, service: service, isInline: slices.Contains(s.config.InlineMethods, name)}
	}
}

// ServeConnection returns when socket has been closed.
func (s *Server) ServeConnection(socket net.Conn) {
	served := &serverSession{server: s}
	served.initialize(served, socket)
	served.queueSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	if !s.addSession(served) {
		served.closeSession()
		return
	}
	defer s.removeSession(served)
	served.mutex.Lock()
	served.keepaliveTimer = time.AfterFunc(keepaliveInterval, served.checkSilence)
	served.mutex.Unlock()
	defer served.keepaliveTimer.Stop()
	if age := s.config.MaxConnectionAge; age > 0 {
		defer time.AfterFunc(age-age/10+rand.N(age/5), served.startDrain).Stop()
	}
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(served.input, preface[:]); err != nil || string(preface[:]) != http2.ClientPreface {
		served.closeSession()
		return
	}
	served.readFrames()
}

func (s *Server) addSession(served *serverSession) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDraining {
		s.sessions[served] = struct{}{}
		s.serving.Add(1)
	}
	return !s.isDraining
}

func (s *Server) removeSession(served *serverSession) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, served)
	s.serving.Done()
}

// Shutdown refuses new connections, asks each client to finish its calls and close, and returns when all have.
// When ctx ends, it closes the remaining connections.
func (s *Server) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	s.isDraining = true
	for served := range s.sessions {
		served.startDrain()
		defer context.AfterFunc(ctx, served.closeSession)()
	}
	s.mutex.Unlock()
	s.serving.Wait()
}

// drainState is the progress of the graceful shutdown of RFC 9113, section 6.8.
type drainState uint8

const (
	notDraining drainState = iota
	// drainAnnounced accepts the streams that the client has sent before it saw the first GOAWAY.
	drainAnnounced
	drainFinishing
	drainLingering
)

// serverSession is the server's side of a session. The session's mutex guards it.
type serverSession struct {
	session
	server         *Server
	lastStreamID   uint32
	drain          drainState
	keepaliveTimer *time.Timer
}

func (s *serverSession) receiveHeaders(streamID uint32, fields []hpack.HeaderField) (*stream, error) {
	switch {
	case streamID%2 == 0:
		return nil, http2.ConnectionError(http2.ErrCodeProtocol)
	case streamID <= s.lastStreamID:
		// These are trailers.
		return s.streams[streamID], nil
	case s.drain >= drainFinishing:
		return nil, nil
	}
	if s.lastStreamID = streamID; len(s.streams) >= maxStreams {
		_ = s.framer.WriteRSTStream(streamID, http2.ErrCodeRefusedStream)
		return nil, nil
	}
	return s.openCall(streamID, fields), nil
}

func (s *serverSession) receiveGoAway(uint32) {}

func (s *serverSession) receivePingAck(data [8]byte) {
	if data == goAwayPingData && s.drain == drainAnnounced {
		s.drain = drainFinishing
		_ = s.framer.WriteGoAway(s.lastStreamID, http2.ErrCodeNo, nil)
	}
}

// handleIdle ends the output of a drained session. The input continues until the client closes.
func (s *serverSession) handleIdle() {
	if s.drain != drainFinishing || s.isWriting || s.pending.Len() > 0 {
		return
	}
	s.drain = drainLingering
	_ = s.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	socket := s.socket
	if s.rawSocket != nil {
		socket = s.rawSocket.Conn
	}
	// Later frames, such as the acknowledgement of a ping, are discarded.
	s.isOutputClosed = true
	if socket, canHalfClose := socket.(interface{ CloseWrite() error }); canHalfClose {
		// A TLS connection can block here.
		go func() { _ = socket.CloseWrite() }()
	}
}

func (s *serverSession) startDrain() {
	defer s.Flush()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drain != notDraining {
		return
	}
	s.drain = drainAnnounced
	_ = s.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil)
	_ = s.framer.WritePing(false, goAwayPingData)
	time.AfterFunc(goAwayTimeout, func() {
		defer s.Flush()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.receivePingAck(goAwayPingData)
	})
}

// checkSilence counts intervals instead of reading the clock, so that a process that was paused does not
// attribute the silence to its peer.
func (s *serverSession) checkSilence() {
	silentIntervals := s.silentIntervals.Add(1) - 1
	s.mutex.Lock()
	isOpen := !s.isClosed && silentIntervals < 2
	if silentIntervals == 1 {
		_ = s.framer.WritePing(false, [8]byte{})
	}
	s.mutex.Unlock()
	if !isOpen {
		s.closeSession()
		return
	}
	s.Flush()
	s.keepaliveTimer.Reset(keepaliveInterval)
}
