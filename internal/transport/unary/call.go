package unary

import (
	"context"
	"encoding"
	"encoding/binary"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// maxInlineDuration bounds the time for which a thread starts calls before it waits again. Further calls start
	// in Server.inlineCalls, so that a busy connection can use several processors.
	maxInlineDuration = time.Millisecond
	maxPooledBytes    = 256 << 10
)

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Call is one stream. Its exported methods take the session's mutex if they need it, and the others require it.
type Call struct {
	session *session
	id      uint32
	headers []hpack.HeaderField
	// isHead marks an HTTP HEAD request.
	isGRPC, isHead bool
	method         *method
	// deadline is zero without a timeout.
	deadline time.Time

	request
	// verification is nil unless Config.Verify runs.
	verification *verification
	// isRunning is set while a handler owns the message and the reservation.
	isRunning bool
	// isClosed is set once nothing more is sent.
	isClosed bool
	// ctx is created by the first GetContext, which most inline calls never need.
	ctx    context.Context
	cancel context.CancelFunc
	// deliveryActions has those of RunAfterDelivery until the call is closed.
	deliveryActions []*delivery

	// unsent is the part of the response, in responseBuffer, that has not been queued.
	unsent         []byte
	responseBuffer *[]byte
	// sendCredit is the stream's send window, less the session's initialStreamWindow.
	sendCredit int64
}

type callKey struct{}

// FindCall returns the call of ctx, or nil for a call of another server.
func FindCall(ctx context.Context) *Call {
	call, _ := ctx.Value(callKey{}).(*Call)
	return call
}

// GetReservation returns the result of Config.Reserve. The handler may use it until it responds.
func (c *Call) GetReservation() Reservation { return c.reservation }

func (c *Call) getHeader(name string) string { return findHeader(c.headers, name) }

// ListHeaderValues returns the values of a request header.
func (c *Call) ListHeaderValues(name string) (values []string) {
	for _, field := range c.headers {
		if field.Name == name {
			values = append(values, field.Value)
		}
	}
	return values
}

// GetAuthorization returns the header with the credential.
func (c *Call) GetAuthorization() string { return c.getHeader("authorization") }

// GetClientAddress returns the remote address of the call's connection.
func (c *Call) GetClientAddress() net.Addr { return c.session.stream.RemoteAddr() }

// GetDeadline returns the zero time if the client has set no timeout.
func (c *Call) GetDeadline() time.Time { return c.deadline }

// IsCanceled reports whether the client has reset the call or has disconnected.
func (c *Call) IsCanceled() bool {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	return c.isClosed
}

// IsConnectionNearlyFull reports whether three quarters of the streams of the call's connection are in use. At the limit,
// all further calls wait in the client.
func (c *Call) IsConnectionNearlyFull() bool {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	return len(c.session.calls) > maxStreams*3/4
}

// GetContext returns the context of the call, with its deadline and its metadata.
func (c *Call) GetContext() context.Context {
	headers := make(metadata.MD, len(c.headers))
	for _, field := range c.headers {
		headers[field.Name] = append(headers[field.Name], field.Value)
	}
	parent := metadata.NewIncomingContext(context.WithValue(context.Background(), callKey{}, c), headers)
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	if c.ctx == nil && c.deadline.IsZero() {
		c.ctx, c.cancel = context.WithCancel(parent)
	} else if c.ctx == nil {
		c.ctx, c.cancel = context.WithDeadline(parent, c.deadline)
	}
	if c.isClosed {
		c.cancel()
	}
	return c.ctx
}

// startCall is called by the reader, without the mutex.
func (c *Call) startCall() {
	switch {
	case c.smallMessage == nil:
		c.StartHandler()
	case time.Since(c.session.socket.GetWakeTime()) > maxInlineDuration:
		c.session.server.inlineCalls.AddJob(c)
	default:
		// The reader flushes before its next read, so the refusals of one read share a packet.
		c.runInlineHandler()
	}
}

// runInlineHandlers lets the refusals for one connection share a packet.
func runInlineHandlers(calls []*Call) {
	for _, call := range calls {
		call.runInlineHandler()
	}
	for _, call := range calls {
		call.Flush()
	}
}

func (c *Call) runInlineHandler() {
	if !c.method.inlineHandler(c, c.smallMessage) {
		c.StartHandler()
	}
}

// StartHandler answers the call with its registered handler, on a new goroutine.
func (c *Call) StartHandler() {
	go func() {
		syncutil.GrowStack()
		c.QueueResponse(c.runHandler())
		c.Flush()
	}()
}

func (c *Call) runHandler() (response any, err error) {
	if c.method.traits.IsReadOnly {
		defer RecoverPanic(&err)
	}
	return c.method.handler(c.method.service, c.GetContext(), c.decodeRequest, c.session.server.config.Interceptor)
}

// decodeRequest is called by the handler, without the mutex.
func (c *Call) decodeRequest(target any) (err error) {
	defer RecoverPanic(&err)
	if len(c.chunks) == 0 {
		return c.reservation.DecodeMessage(c.smallMessage, target.(proto.Message))
	}
	encoded := c.chunks.MaterializeToBuffer(mem.DefaultBufferPool())
	defer encoded.Free()
	c.freeChunks()
	return c.reservation.DecodeMessage(encoded.ReadOnlyData(), target.(proto.Message))
}

// QueueResponse ends the call with err, or else with response, which is a proto.Message or an
// encoding.BinaryAppender. The next Flush sends it.
func (c *Call) QueueResponse(response any, err error) {
	s, buffer := c.session, responseBuffers.Get().(*[]byte)
	if err == nil {
		*buffer, err = encodeMessage(*buffer, response, s.server.config.MaxResponseBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.isRunning, c.responseBuffer = false, buffer
	switch {
	case c.isClosed:
		c.removeCall()
	case err != nil:
		c.queueError(err)
	default:
		// A client that reads slowly does not keep the memory of its request from others.
		c.freeChunks()
		c.reservation.ReleaseRequest(len(*buffer))
		s.queueHeaders(c.id, false, ":status", "200", "content-type", contentType)
		s.queueBody(c, *buffer)
	}
}

// Flush writes the queued responses of the call's connection, without waiting for the client.
func (c *Call) Flush() { c.session.runLocked(func() {}) }

// encodeMessage overwrites buffer with message and its prefix.
func encodeMessage(buffer []byte, message any, maxBytes int) (encoded []byte, err error) {
	defer RecoverPanic(&err)
	encoded = append(buffer[:0], make([]byte, prefixBytes)...)
	if appender, isAppender := message.(encoding.BinaryAppender); isAppender {
		encoded, err = appender.AppendBinary(encoded)
	} else {
		encoded, err = proto.MarshalOptions{}.MarshalAppend(encoded, message.(proto.Message))
	}
	messageBytes := len(encoded) - prefixBytes
	if err != nil {
		return nil, status.Errorf(codes.Internal, "encode the response: %v", err)
	} else if messageBytes > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted,
			"the response has %d bytes, and the limit is %d", messageBytes, maxBytes)
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(messageBytes))
	return encoded, nil
}

func (c *Call) queueError(err error) {
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	if result.Code() == codes.Unavailable && c.hasReachedDeliveryMargin() {
		// The client would use the margin to resend the call, with a new timeout.
		result = status.New(codes.DeadlineExceeded, result.Message())
	}
	c.session.queueHeaders(c.id, true, ":status", "200", "content-type", contentType,
		"grpc-status", strconv.Itoa(int(result.Code())), "grpc-message", encodeStatusMessage(result.Message()))
	if result.Code() == codes.Unavailable || result.Code() == codes.DeadlineExceeded {
		c.session.countFailedCall()
	}
	c.closeStream()
}

// closeStream follows the last frame of the response.
func (c *Call) closeStream() {
	c.removeCall()
	switch {
	case c.isInputEnded:
	case c.isComplete:
		c.session.scheduleReset(c.id)
	default:
		// The reset stops the upload of a refused request.
		c.session.resetStream(c.id, http2.ErrCodeNo)
	}
}

// abortCall follows a reset of the stream or the end of the session.
func (c *Call) abortCall() {
	if len(c.unsent) > 0 {
		c.session.blocked = slices.DeleteFunc(c.session.blocked, func(other *Call) bool { return other == c })
	}
	if c.isRunning {
		c.cancelCall()
	} else {
		c.removeCall()
	}
}

func (c *Call) cancelCall() {
	c.isClosed = true
	c.queueDeliveryActions()
	if c.cancel != nil {
		c.cancel()
	}
}

func (c *Call) removeCall() {
	c.cancelCall()
	c.releaseRequest()
	c.releaseUnverifiedData()
	if c.responseBuffer != nil && cap(*c.responseBuffer) <= maxPooledBytes {
		responseBuffers.Put(c.responseBuffer)
	}
	c.responseBuffer, c.unsent = nil, nil
	delete(c.session.calls, c.id)
}
