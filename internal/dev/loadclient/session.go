package loadclient

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	// The initial values of HTTP/2's settings.
	maxFrameBytes, defaultWindowBytes, defaultHeaderTableBytes = 16 << 10, 65535, 4096
	maxStreamID                                                = 1<<31 - 1

	// receiveWindowBytes is the window of the session and of each stream. It exceeds any response, so only the session's
	// is ever restored.
	receiveWindowBytes = 2 * maxResponseBytes
	readBufferBytes    = 32 << 10
	// With minBusyCallCount open calls, a caller lets the runnable ones add their requests to its packet.
	minBusyCallCount = 16
	// maxTimeoutValue has the 8 digits that grpc-timeout permits.
	maxTimeoutValue = 99_999_999
)

// session is one HTTP/2 connection.
type session struct {
	client *Client
	socket *rawsocket.Conn
	// stream is socket, or TLS on top of it. Its writes do not wait.
	stream net.Conn
	scheme string
	// isEnding is set, under mutex, once the session takes no further call.
	isEnding atomic.Bool
	input

	mutex sync.Mutex
	// framer reads without the mutex, and writes to pending with it.
	framer                      *http2.Framer
	pending, spare, headerBlock bytes.Buffer
	encoder                     *hpack.Encoder
	isFlushing                  bool
	calls                       map[uint32]*call
	nextStreamID                uint32
	// blocked has the calls with unsent data, in order.
	blocked                         []*call
	sendWindow, initialStreamWindow int64
	// streamWaiters has a channel for each call that waits because maxCallCount are open.
	streamWaiters []chan struct{}
	maxCallCount  int
}

func newSession(client *Client, socket *rawsocket.Conn, stream net.Conn, scheme string) *session {
	s := &session{
		client: client, socket: socket, stream: stream, scheme: scheme, calls: map[uint32]*call{}, nextStreamID: 1,
		sendWindow: defaultWindowBytes, initialStreamWindow: defaultWindowBytes, maxCallCount: maxStreamID,
	}
	s.framer = http2.NewFramer(&s.pending, bufio.NewReaderSize(stream, readBufferBytes))
	s.framer.SetReuseFrames()
	s.encoder, s.decoder = hpack.NewEncoder(&s.headerBlock), hpack.NewDecoder(defaultHeaderTableBytes, s.addHeader)
	return s
}

// runCall returns nil once c has its response.
func (s *session) runCall(ctx context.Context, method string, c *call) error {
	if err := s.openCall(ctx, method, c); err != nil {
		return err
	}
	select {
	case err := <-c.result:
		return err
	case <-ctx.Done():
	}
	s.mutex.Lock()
	if s.calls[c.id] == c {
		_ = s.framer.WriteRSTStream(c.id, http2.ErrCodeCancel)
		s.finishCallLocked(c, status.FromContextError(ctx.Err()).Err())
	}
	s.flushAndUnlock(false)
	return <-c.result
}

func (s *session) openCall(ctx context.Context, method string, c *call) error {
	s.mutex.Lock()
	for len(s.calls) >= s.maxCallCount && !s.isEnding.Load() {
		if err := s.waitForStreamLocked(ctx); err != nil {
			s.mutex.Unlock()
			return err
		}
	}
	if s.isEnding.Load() {
		s.mutex.Unlock()
		return errUnprocessed
	}
	c.id, c.unsent, c.sendCredit, c.response = s.nextStreamID, c.request, 0, c.response[:0]
	s.calls[c.id] = c
	if s.nextStreamID += 2; s.nextStreamID > maxStreamID {
		s.stopNewCallsLocked()
	}
	s.queueHeadersLocked(ctx, method, c.id)
	if !s.queueDataLocked(c) {
		s.blocked = append(s.blocked, c)
	}
	s.flushAndUnlock(len(s.calls) >= minBusyCallCount)
	return nil
}

func (s *session) waitForStreamLocked(ctx context.Context) error {
	wakeup := make(chan struct{})
	s.streamWaiters = append(s.streamWaiters, wakeup)
	s.mutex.Unlock()
	select {
	case <-wakeup:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	if ctx.Err() == nil {
		return nil
	}
	if index := slices.Index(s.streamWaiters, wakeup); index >= 0 {
		s.streamWaiters = slices.Delete(s.streamWaiters, index, index+1)
	} else {
		s.wakeWaitersLocked(1)
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (s *session) wakeWaitersLocked(maxCount int) {
	for ; maxCount > 0 && len(s.streamWaiters) > 0; maxCount-- {
		close(s.streamWaiters[0])
		s.streamWaiters = s.streamWaiters[1:]
	}
}

func (s *session) queueHeadersLocked(ctx context.Context, method string, streamID uint32) {
	var timeout string
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = formatTimeout(time.Until(deadline))
	}
	s.headerBlock.Reset()
	for _, field := range [...][2]string{
		{":method", "POST"}, {":scheme", s.scheme}, {":path", method}, {":authority", s.client.Address},
		{"content-type", "application/grpc"}, {"user-agent", "segue-dev"}, {"te", "trailers"},
		{"grpc-timeout", timeout}, {"authorization", s.client.Authorization},
	} {
		if field[1] != "" {
			_ = s.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
	}
	_ = s.framer.WriteHeaders(
		http2.HeadersFrameParam{StreamID: streamID, BlockFragment: s.headerBlock.Bytes(), EndHeaders: true})
}

// formatTimeout rounds up, in the smallest unit that fits.
func formatTimeout(timeout time.Duration) string {
	units := [...]time.Duration{
		time.Nanosecond,
		time.Microsecond,
		time.Millisecond,
		time.Second,
		time.Minute,
		time.Hour,
	}
	index := 0
	for index < len(units)-1 && timeout/units[index] >= maxTimeoutValue {
		index++
	}
	return strconv.Itoa(int((max(timeout, 1)-1)/units[index]+1)) + "numSMH"[index:index+1]
}

// queueDataLocked reports whether the windows have permitted the rest of the request.
func (s *session) queueDataLocked(c *call) (isComplete bool) {
	for len(c.unsent) > 0 {
		byteCount := min(int64(len(c.unsent)), maxFrameBytes, s.sendWindow, s.initialStreamWindow+c.sendCredit)
		if byteCount <= 0 {
			return false
		}
		_ = s.framer.WriteData(c.id, int(byteCount) == len(c.unsent), c.unsent[:byteCount])
		s.sendWindow, c.sendCredit, c.unsent = s.sendWindow-byteCount, c.sendCredit-byteCount, c.unsent[byteCount:]
	}
	return true
}

// flushAndUnlock writes the pending frames, or leaves them to the goroutine that is writing.
func (s *session) flushAndUnlock(yieldsFirst bool) {
	defer s.mutex.Unlock()
	if s.isFlushing {
		return
	}
	if s.isFlushing = true; yieldsFirst {
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	}
	for s.pending.Len() > 0 {
		s.pending, s.spare = s.spare, s.pending
		s.mutex.Unlock()
		// After an error, the reader fails too, and ends the calls.
		if _, err := s.stream.Write(s.spare.Bytes()); err != nil {
			_ = s.socket.Close()
		}
		s.spare.Reset()
		s.mutex.Lock()
	}
	if s.isFlushing = false; s.isEnding.Load() && len(s.calls) == 0 {
		_ = s.socket.Close()
	}
}

// finishCallLocked passes c back to its caller.
func (s *session) finishCallLocked(c *call, err error) {
	delete(s.calls, c.id)
	if len(c.unsent) > 0 {
		s.blocked = slices.DeleteFunc(s.blocked, func(other *call) bool { return other == c })
	}
	s.wakeWaitersLocked(1)
	c.result <- err
}

func (s *session) stopNewCallsLocked() {
	s.isEnding.Store(true)
	s.wakeWaitersLocked(len(s.streamWaiters))
}

func (s *session) closeSession(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopNewCallsLocked()
	for _, c := range s.calls {
		s.finishCallLocked(c, status.Errorf(codes.Unavailable, "the connection has ended: %v", cause))
	}
	_ = s.socket.Close()
}
