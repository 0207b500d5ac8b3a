package unary

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/inline"
)

// maxInlineDuration bounds the time for which the calls of one read delay the connection's later ones.
// Further calls start on goroutines, so that one connection can use several processors.
const maxInlineDuration = time.Millisecond

// serverCall is one call, and the context of its handler.
type serverCall struct {
	stream
	config  *ServerConfig
	method  *method
	headers []hpack.HeaderField
	// deadline is zero without a timeout.
	deadline time.Time

	// The session's mutex guards these. reservation belongs to the handler while isRunning is set.
	reservation Reservation
	bodyTimer   *time.Timer
	isRunning   bool

	// cancelable is created by the first Done, which a short call never needs.
	contextMutex sync.Mutex
	cancelable   context.Context
	cancel       context.CancelFunc
	isCanceled   bool
}

// openCall returns the stream of a new call, or nil after it has refused the call.
func (s *serverSession) openCall(streamID uint32, fields []hpack.HeaderField) *stream {
	c := &serverCall{config: &s.server.config}
	c.stream = stream{session: &s.session, handler: c, id: streamID, isReceiving: true}
	s.streams[streamID] = &c.stream
	fullMethod, timeout := findHeader(fields, ":path"), findHeader(fields, "grpc-timeout")
	subtype, isGRPC := strings.CutPrefix(findHeader(fields, "content-type"), contentType)
	if !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';' || findHeader(fields, ":method") != "POST" {
		s.queueHeaders(streamID, true, ":status", "415", "content-type", contentType,
			"grpc-status", strconv.Itoa(int(codes.InvalidArgument)), "grpc-message", "an HTTP/2 request must be a POST of "+contentType)
		c.stopReceiving()
		return nil
	}
	var err error
	if c.config.Authorize != nil {
		err = c.config.Authorize(fullMethod, findHeader(fields, "authorization"))
	}
	if c.method = s.server.methods[fullMethod]; err == nil && c.method == nil {
		err = c.config.RefuseMethod(fullMethod)
	}
	if err == nil && timeout != "" {
		var duration time.Duration
		duration, err = parseTimeout(timeout)
		c.deadline = s.readTime.Add(duration)
	}
	if err != nil {
		c.refuseMessage(err)
		return nil
	}
	for _, field := range fields {
		if slices.Contains(c.config.HeaderNames, field.Name) {
			c.headers = append(c.headers, field)
		}
	}
	return &c.stream
}

func (c *serverCall) admitMessage(messageBytes int) (err error) {
	if c.reservation, err = c.config.Reserve(messageBytes); err != nil || c.session.isLastData {
		return err
	}
	c.bodyTimer = time.AfterFunc(c.config.BodyTimeout, func() {
		defer c.session.Flush()
		c.session.mutex.Lock()
		defer c.session.mutex.Unlock()
		if c.isReceiving {
			c.refuseMessage(status.Errorf(codes.Unavailable, "the request did not arrive within %v", c.config.BodyTimeout))
		}
	})
	return nil
}

func (c *serverCall) refuseMessage(err error) {
	c.queueError(err)
	c.stopReceiving()
}

// stopReceiving ends a call whose response was queued before the end of its request.
func (c *serverCall) stopReceiving() {
	_ = c.session.framer.WriteRSTStream(c.id, http2.ErrCodeNo)
	c.removeCall()
}

func (c *serverCall) removeCall() {
	if c.isReceiving = false; c.bodyTimer != nil {
		c.bodyTimer.Stop()
	}
	c.releaseReservation()
	c.session.removeStream(&c.stream)
}

func (c *serverCall) releaseReservation() {
	if c.reservation != nil {
		c.reservation.Release()
		c.reservation = nil
	}
}

func (c *serverCall) queueError(err error) {
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	c.session.queueHeaders(c.id, true, ":status", "200", "content-type", contentType,
		"grpc-status", strconv.Itoa(int(result.Code())), "grpc-message", encodeStatusMessage(result.Message()))
}

func (c *serverCall) finishReceiving() {
	c.session.mutex.Lock()
	c.isRunning = !c.isAborted
	isRunning := c.isRunning
	c.session.mutex.Unlock()
	switch {
	case !isRunning:
	case !c.method.isInline || c.receivedBytes > maxFrameBytes:
		go c.RunJob(c)
	case time.Since(c.session.readTime) > maxInlineDuration:
		(*inline.Runner)(nil).Start(c, c)
	default:
		c.session.runner.Start(c, c)
	}
}

// RunJob implements inline.Job.
func (c *serverCall) RunJob(ctx context.Context) {
	var encoded *[]byte
	response, err := c.method.handler(c.method.service, ctx, c.decodeRequest, c.config.Interceptor)
	if c.cancelContext(); err == nil {
		encoded, err = encodeMessage(response, c.config.MaxResponseBytes)
	}
	c.session.mutex.Lock()
	switch c.isRunning = false; {
	case c.isAborted:
		c.removeCall()
	case err != nil:
		c.queueError(err)
		c.removeCall()
	default:
		// A client that reads slowly does not keep the memory of its request from others.
		c.releaseReservation()
		c.session.queueHeaders(c.id, false, ":status", "200", "content-type", contentType)
		c.session.queueMessage(&c.stream, encoded)
	}
	c.session.mutex.Unlock()
	inline.ScheduleFlush(ctx, c.session)
}

func (c *serverCall) decodeRequest(request any) error {
	return c.decodeMessage(func(encoded []byte) error { return c.reservation.DecodeMessage(encoded, request.(proto.Message)) })
}

func (c *serverCall) finishSending(lastData []byte) {
	_ = c.session.framer.WriteData(c.id, false, lastData)
	c.session.queueHeaders(c.id, true, "grpc-status", "0")
	c.removeCall()
}

func (c *serverCall) handleAbort(error) {
	if c.cancelContext(); !c.isRunning {
		c.removeCall()
	}
}

func (c *serverCall) cancelContext() {
	c.contextMutex.Lock()
	defer c.contextMutex.Unlock()
	if c.isCanceled = true; c.cancel != nil {
		c.cancel()
	}
}

func (c *serverCall) Deadline() (time.Time, bool) { return c.deadline, !c.deadline.IsZero() }

func (c *serverCall) Done() <-chan struct{} {
	c.contextMutex.Lock()
	defer c.contextMutex.Unlock()
	if c.cancelable == nil {
		if c.deadline.IsZero() {
			c.cancelable, c.cancel = context.WithCancel(context.Background())
		} else {
			c.cancelable, c.cancel = context.WithDeadline(context.Background(), c.deadline)
		}
		if c.isCanceled {
			c.cancel()
		}
	}
	return c.cancelable.Done()
}

func (c *serverCall) Err() error {
	c.contextMutex.Lock()
	defer c.contextMutex.Unlock()
	switch {
	case c.cancelable != nil:
		return c.cancelable.Err()
	case !c.deadline.IsZero() && time.Until(c.deadline) <= 0:
		return context.DeadlineExceeded
	case c.isCanceled:
		return context.Canceled
	}
	return nil
}

type callKey struct{}

// Value passes other keys to cancelable, through which a derived context registers without a goroutine.
func (c *serverCall) Value(key any) any {
	if key == (callKey{}) {
		return c
	}
	c.contextMutex.Lock()
	defer c.contextMutex.Unlock()
	if c.cancelable == nil {
		return nil
	}
	return c.cancelable.Value(key)
}

// ListHeaderValues returns the values of a header in ServerConfig.HeaderNames, for the call of ctx.
func ListHeaderValues(ctx context.Context, name string) (values []string) {
	if c, isCall := ctx.Value(callKey{}).(*serverCall); isCall {
		for _, field := range c.headers {
			if field.Name == name {
				values = append(values, field.Value)
			}
		}
	}
	return values
}
