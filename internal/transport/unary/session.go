package unary

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The initial values of HTTP/2's settings. Frames never exceed maxFrameBytes in either direction.
	maxFrameBytes           = 16 << 10
	defaultWindowBytes      = 65535
	defaultHeaderTableBytes = 4096
	maxWindowBytes          = 1<<31 - 1
	maxStreamID             = 1<<31 - 1

	// maxStreams bounds the calls of one connection. A call that the client has reset counts until it returns.
	maxStreams = 4096
	// Received data is stored within a budget or discarded, so the windows bound no memory.
	streamWindowBytes  = 4 << 20
	sessionWindowBytes = 16 << 20
	// windowUpdateBytes is the received size after which a window is restored.
	windowUpdateBytes = 1 << 20
	maxHeaderBytes    = 64 << 10
	readBufferBytes   = 32 << 10
)

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// session is one HTTP/2 connection. Its methods require the mutex, unless they say otherwise.
type session struct {
	server *Server
	socket Socket
	stream net.Conn
	// silentIntervals is reset by each read.
	silentIntervals atomic.Int32
	input           *bufio.Reader

	mutex sync.Mutex
	// framer reads from input without the mutex, and writes to output with it.
	framer      *http2.Framer
	calls       map[uint32]*Call
	hasSettings bool
	isClosed    bool
	// Frames can still arrive for a stream that the server has reset. highestResetID is the highest such stream.
	lastStreamID, highestResetID uint32
	// resetTimers has the timers of scheduleReset, by stream ID.
	resetTimers map[uint32]*time.Timer
	// unacknowledgedBytes have been received since the last update of the session's window.
	unacknowledgedBytes uint32
	// handlerStates belongs to GetConnectionState.
	handlerStates []any
	unverified    unverifiedShares
	output
	lifetime
	confirmations
}

// GetConnectionState returns a value that the calls of one connection share. Each State type has its own.
// For a call of another server, it returns a new value.
func GetConnectionState[State any](ctx context.Context) *State {
	call, isCall := ctx.Value(callKey{}).(*Call)
	if !isCall {
		return new(State)
	}
	s := call.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.handlerStates {
		if state, hasType := candidate.(*State); hasType {
			return state
		}
	}
	state := new(State)
	s.handlerStates = append(s.handlerStates, state)
	return state
}

func newSession(server *Server, socket Socket, stream net.Conn) *session {
	s := &session{server: server, socket: socket, stream: stream, calls: map[uint32]*Call{}}
	s.resetTimers = map[uint32]*time.Timer{}
	s.input = bufio.NewReaderSize(readerFunc(s.readStream), readBufferBytes)
	s.framer = http2.NewFramer(&s.pending, s.input)
	s.framer.SetMaxReadFrameSize(maxFrameBytes)
	s.framer.SetReuseFrames()
	s.framer.ReadMetaHeaders = hpack.NewDecoder(defaultHeaderTableBytes, nil)
	s.framer.MaxHeaderListSize = maxHeaderBytes
	s.encoder = hpack.NewEncoder(&s.headerBlock)
	s.sendWindow, s.initialStreamWindow = defaultWindowBytes, defaultWindowBytes
	_ = s.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes})
	_ = s.framer.WriteWindowUpdate(0, sessionWindowBytes-defaultWindowBytes)
	return s
}

// runLocked takes the mutex, calls action, and writes the frames that are queued.
func (s *session) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		action()
		s.flushFrames()
	}
}

func (s *session) runAfter(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() { s.runLocked(action) })
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// readStream takes the mutex to write the output that the frames of the previous read have caused.
func (s *session) readStream(buffer []byte) (int, error) {
	s.runLocked(func() {})
	byteCount, err := s.stream.Read(buffer)
	s.silentIntervals.Store(0)
	return byteCount, err
}

// readFrames serves the session until it fails, and then closes it. It takes the mutex.
func (s *session) readFrames() {
	var preface [len(http2.ClientPreface)]byte
	_, err := io.ReadFull(s.input, preface[:])
	if err == nil && string(preface[:]) != http2.ClientPreface {
		err = errProtocol
	}
	for err == nil {
		var received *Call
		frame, readError := s.framer.ReadFrame()
		s.mutex.Lock()
		if readError == nil {
			received, err = s.processFrame(frame)
		} else {
			err = s.processReadError(readError)
		}
		s.mutex.Unlock()
		if received != nil {
			received.startCall()
		}
	}
	s.runLocked(func() {
		s.queueGoAwayFor(err)
		s.flushFrames()
		s.closeSession()
	})
}

// processReadError resets the stream of an invalid header field. Any other error can have lost a header block,
// and with it the state of HPACK, so it ends the session.
func (s *session) processReadError(err error) error {
	failure, isStreamError := errors.AsType[http2.StreamError](err)
	switch {
	case errors.Is(err, http2.ErrFrameTooLarge):
		return http2.ConnectionError(http2.ErrCodeFrameSize)
	case !isStreamError:
		return err
	case failure.Cause == nil || failure.StreamID%2 == 0:
		return http2.ConnectionError(failure.Code)
	}
	s.lastStreamID = max(s.lastStreamID, failure.StreamID)
	s.resetStream(failure.StreamID, failure.Code)
	return nil
}

func (s *session) queueGoAwayFor(err error) {
	if failure, isViolation := errors.AsType[http2.ConnectionError](err); isViolation {
		_ = s.framer.WriteGoAway(s.lastStreamID, http2.ErrCode(failure), nil)
	}
}

// processFrame returns the call whose request frame has completed, if any.
func (s *session) processFrame(frame http2.Frame) (*Call, error) {
	streamID := frame.Header().StreamID
	if s.isClosed {
		return nil, net.ErrClosed
	}
	if !s.hasSettings && frame.Header().Type != http2.FrameSettings {
		return nil, errProtocol
	}
	isIdle := streamID%2 == 0 || streamID > s.lastStreamID && !s.ignoresNewStreams()
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return nil, s.processHeaders(frame)
	case *http2.DataFrame:
		if isIdle {
			return nil, errProtocol
		}
		return s.processData(frame), nil
	case *http2.WindowUpdateFrame:
		if isIdle && streamID != 0 {
			return nil, errProtocol
		}
		return nil, s.addSendCredit(streamID, int64(frame.Increment))
	case *http2.RSTStreamFrame:
		if isIdle {
			return nil, errProtocol
		}
		s.cancelScheduledReset(streamID)
		if call := s.calls[streamID]; call != nil {
			call.abortCall()
			s.countFailedCall()
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == streamID {
			return nil, errProtocol
		}
	case *http2.SettingsFrame:
		return nil, s.processSettings(frame)
	case *http2.PingFrame:
		s.processPing(frame)
	case *http2.PushPromiseFrame:
		return nil, errProtocol
	}
	return nil, nil
}

func (s *session) processPing(frame *http2.PingFrame) {
	switch {
	case !frame.IsAck():
		_ = s.framer.WritePing(true, frame.Data)
	case frame.Data == goAwayPing:
		s.refuseNewStreams()
	case frame.Data == confirmationPing:
		s.finishConfirmation()
	case frame.Data == deliveryPing:
		s.finishDelivery()
	}
}

func (s *session) processSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if err := frame.ForeachSetting(s.applySetting); err != nil {
		return err
	}
	if !s.hasSettings {
		s.isPeerNginx = hasNginxSettings(frame)
	}
	s.hasSettings, s.hasSendableData = true, len(s.blocked) > 0
	return s.framer.WriteSettingsAck()
}

func (s *session) applySetting(setting http2.Setting) error {
	switch err := setting.Valid(); {
	case err != nil:
		return err
	case setting.ID == http2.SettingInitialWindowSize:
		s.initialStreamWindow = int64(setting.Val)
	case setting.ID == http2.SettingHeaderTableSize:
		s.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return nil
}

func (s *session) processHeaders(frame *http2.MetaHeadersFrame) error {
	streamID := frame.StreamID
	switch call := s.calls[streamID]; {
	case streamID%2 == 0:
		return errProtocol
	case call != nil:
		call.receiveTrailers(frame)
	case streamID <= s.highestResetID:
		if frame.StreamEnded() {
			s.cancelScheduledReset(streamID)
		}
	case streamID <= s.lastStreamID:
		return errProtocol
	case s.canServeShortCalls():
		s.openOrDeferStream(frame)
	case s.ignoresNewStreams():
	default:
		s.lastStreamID = streamID
		s.openStream(frame)
	}
	return nil
}

func (s *session) openStream(frame *http2.MetaHeadersFrame) {
	switch {
	case len(s.calls) >= maxStreams:
		s.resetStream(frame.StreamID, http2.ErrCodeRefusedStream)
	case frame.Truncated || frame.Priority.StreamDep == frame.StreamID || !isWellFormed(frame):
		s.resetStream(frame.StreamID, http2.ErrCodeProtocol)
	default:
		s.countCall(frame)
		s.openCall(frame)
	}
}

func (s *session) processData(frame *http2.DataFrame) *Call {
	s.acknowledgeData(0, &s.unacknowledgedBytes, frame.Length)
	if call := s.calls[frame.StreamID]; call != nil {
		return call.receiveData(frame)
	}
	if frame.StreamEnded() {
		s.cancelScheduledReset(frame.StreamID)
	}
	if frame.StreamID > s.highestResetID && frame.StreamID <= s.lastStreamID {
		s.resetStream(frame.StreamID, http2.ErrCodeStreamClosed)
	}
	return nil
}

func (s *session) acknowledgeData(streamID uint32, unacknowledgedBytes *uint32, byteCount uint32) {
	*unacknowledgedBytes += byteCount
	if *unacknowledgedBytes >= windowUpdateBytes {
		_ = s.framer.WriteWindowUpdate(streamID, *unacknowledgedBytes)
		*unacknowledgedBytes = 0
	}
}

func (s *session) resetStream(streamID uint32, code http2.ErrCode) {
	s.highestResetID = max(s.highestResetID, streamID)
	s.cancelScheduledReset(streamID)
	_ = s.framer.WriteRSTStream(streamID, code)
	if call := s.calls[streamID]; call != nil {
		call.abortCall()
	}
}

// closeSession aborts every call.
func (s *session) closeSession() {
	s.isClosed, s.blocked = true, nil
	for _, call := range s.calls {
		call.abortCall()
	}
	if s.goAwayTimer != nil {
		s.goAwayTimer.Stop()
	}
	_ = s.socket.Close()
}
