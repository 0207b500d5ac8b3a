package unary

import (
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/inline"
)

// redialDelay is the time for which the calls of a client fail at once after it could not connect.
const redialDelay = 100 * time.Millisecond

// ClientConfig configures a Client.
type ClientConfig struct {
	// Dial returns a connection that speaks HTTP/2.
	Dial func() (net.Conn, error)
	// Scheme, Authority and Authorization are sent with each call. Authorization may be empty.
	Scheme, Authority, Authorization string
	MaxResponseBytes                 int
}

// Client makes unary calls on one connection at a time. A task of package inline may call it.
type Client struct {
	config  ClientConfig
	current atomic.Pointer[clientSession]

	dialMutex sync.Mutex
	dialError error
	dialTime  time.Time
}

// NewClient returns a client that connects at its first call.
func NewClient(config ClientConfig) *Client { return &Client{config: config} }

// Close fails the calls on the current connection.
func (c *Client) Close() {
	if current := c.current.Load(); current != nil {
		current.closeSession()
	}
}

// Invoke implements grpc.ClientConnInterface, and ignores the options. Like grpc-go, it repeats a call once if the
// server has not started it.
func (c *Client) Invoke(ctx context.Context, fullMethod string, request, response any, _ ...grpc.CallOption) (err error) {
	for range 2 {
		if err = c.attemptCall(ctx, fullMethod, request, response); !errors.Is(err, errStreamRefused) {
			break
		}
	}
	return err
}

// NewStream implements grpc.ClientConnInterface. It always fails.
func (c *Client) NewStream(_ context.Context, _ *grpc.StreamDesc, fullMethod string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Errorf(codes.Unimplemented, "%s is not a unary method", fullMethod)
}

func (c *Client) attemptCall(ctx context.Context, fullMethod string, request, response any) error {
	encoded, err := encodeMessage(request, math.MaxInt32)
	if err != nil {
		return err
	}
	current, err := c.getSession(ctx)
	if err != nil {
		return err
	}
	call := &clientCall{maxResponseBytes: c.config.MaxResponseBytes, signal: inline.NewSignal()}
	call.signal.Bind(ctx)
	if !current.startCall(ctx, call, fullMethod, encoded) {
		return errStreamRefused
	}
	inline.ScheduleFlush(ctx, &current.session)
	defer context.AfterFunc(ctx, func() {
		defer current.Flush()
		current.mutex.Lock()
		defer current.mutex.Unlock()
		call.refuseMessage(status.FromContextError(ctx.Err()).Err())
	})()
	for !call.isFinished.Load() {
		call.signal.Wait(context.Background())
	}
	if call.err != nil {
		return call.err
	}
	return call.decodeMessage(func(encoded []byte) error {
		if err := proto.Unmarshal(encoded, response.(proto.Message)); err != nil {
			return status.Errorf(codes.Internal, "decode the response: %v", err)
		}
		return nil
	})
}

func (c *Client) getSession(ctx context.Context) (*clientSession, error) {
	if current := c.current.Load(); current != nil && !current.isRetired.Load() {
		return current, nil
	}
	inline.Detach(ctx)
	c.dialMutex.Lock()
	defer c.dialMutex.Unlock()
	if current := c.current.Load(); current != nil && !current.isRetired.Load() {
		return current, nil
	} else if c.dialError != nil && time.Since(c.dialTime) < redialDelay {
		return nil, c.dialError
	}
	socket, err := c.config.Dial()
	if c.dialError, c.dialTime = nil, time.Now(); err != nil {
		c.dialError = status.Errorf(codes.Unavailable, "connect to %s: %v", c.config.Authority, err)
		return nil, c.dialError
	}
	opened := &clientSession{config: &c.config, nextStreamID: 1}
	opened.initialize(opened, socket)
	opened.pending.WriteString(http2.ClientPreface)
	opened.queueSettings(http2.Setting{ID: http2.SettingEnablePush})
	go func() {
		opened.readFrames()
		opened.isRetired.Store(true)
	}()
	c.current.Store(opened)
	return opened, nil
}

// clientSession is the client's side of a session.
type clientSession struct {
	session
	config *ClientConfig
	// isRetired marks a session that takes no new call.
	isRetired    atomic.Bool
	nextStreamID uint32
}

// startCall returns false if the session is retired.
func (s *clientSession) startCall(ctx context.Context, call *clientCall, fullMethod string, request *[]byte) bool {
	headers := append(make([]string, 0, 16), ":method", "POST", ":scheme", s.config.Scheme, ":path", fullMethod, ":authority", s.config.Authority,
		"content-type", contentType, "te", "trailers")
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		headers = append(headers, "grpc-timeout", formatTimeout(time.Until(deadline)))
	}
	if s.config.Authorization != "" {
		headers = append(headers, "authorization", s.config.Authorization)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || s.nextStreamID > maxStreamID || s.isRetired.Load() {
		s.isRetired.Store(true)
		return false
	}
	call.stream = stream{session: &s.session, handler: call, id: s.nextStreamID, isReceiving: true}
	s.streams[call.id], s.nextStreamID = &call.stream, s.nextStreamID+2
	s.queueHeaders(call.id, false, headers...)
	s.queueMessage(&call.stream, request)
	return true
}

func (s *clientSession) receiveHeaders(streamID uint32, fields []hpack.HeaderField) (*stream, error) {
	target := s.streams[streamID]
	if target != nil && s.headersEndStream {
		call := target.handler.(*clientCall)
		call.hasStatus, call.err = true, decodeStatus(fields)
	}
	return target, nil
}

func (s *clientSession) receiveGoAway(lastStreamID uint32) {
	s.isRetired.Store(true)
	for streamID, target := range s.streams {
		if streamID > lastStreamID {
			target.abortStream(errStreamRefused)
		}
	}
	if len(s.streams) == 0 {
		s.handleIdle()
	}
}

func (s *clientSession) receivePingAck([8]byte) {}

func (s *clientSession) handleIdle() {
	if s.isRetired.Load() && !s.isClosed {
		go s.closeSession()
	}
}

// clientCall is one attempt of a call. The session's mutex guards it until isFinished is set.
type clientCall struct {
	stream
	maxResponseBytes int
	signal           *inline.Signal
	hasStatus        bool
	err              error
	isFinished       atomic.Bool
}

func (c *clientCall) admitMessage(messageBytes int) error {
	if messageBytes > c.maxResponseBytes {
		return status.Errorf(codes.ResourceExhausted, "the response has %d bytes, and the limit is %d", messageBytes, c.maxResponseBytes)
	}
	return nil
}

func (c *clientCall) refuseMessage(err error) {
	if !c.isFinished.Load() {
		_ = c.session.framer.WriteRSTStream(c.id, http2.ErrCodeCancel)
		c.abortStream(err)
	}
}

func (c *clientCall) finishSending(lastData []byte) {
	_ = c.session.framer.WriteData(c.id, true, lastData)
}

func (c *clientCall) finishReceiving() {
	c.session.mutex.Lock()
	if !c.isFinished.Load() && !c.hasStatus {
		c.err = status.Error(codes.Internal, "the response has no trailers")
	}
	if c.outgoing != nil {
		c.session.cancelSending(&c.stream)
		_ = c.session.framer.WriteRSTStream(c.id, http2.ErrCodeCancel)
	}
	c.finishCall()
	c.session.mutex.Unlock()
	c.signal.Notify(&c.session.runner)
}

func (c *clientCall) handleAbort(err error) {
	c.err = err
	c.finishCall()
	c.signal.Notify(nil)
}

func (c *clientCall) finishCall() {
	c.isReceiving = false
	c.session.removeStream(&c.stream)
	c.isFinished.Store(true)
}
