package unary

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/net/http2"
)

const (
	// A connection gets a PING after one keepaliveInterval without input, and is closed after one more.
	keepaliveInterval = 40 * time.Second
	// goAwayTimeout bounds the wait for the acknowledgement of the first GOAWAY.
	goAwayTimeout = 5 * time.Second
	// busyCallCount calls cost far more than a new connection, even with TLS.
	busyCallCount = 100
	// maxFailedCallCount consecutive failures end drainAwaitingIdle. Fewer can be ordinary timeouts.
	maxFailedCallCount = 8
	// shortCallDuration is the time that a shutdown must have left to start a call with MethodTraits.IsShort,
	// unless the call's own deadline is earlier.
	shortCallDuration = 2 * time.Second
	// longCallDuration is the same for any other call.
	longCallDuration = 30 * time.Second
)

// The payloads of the server's PINGs.
var keepalivePing, goAwayPing, confirmationPing, deliveryPing = [8]byte{1}, [8]byte{2}, [8]byte{3}, [8]byte{4}

// drainState is the progress of the graceful shutdown of RFC 9113, section 6.8.
type drainState uint8

const (
	notDraining drainState = iota
	// drainAwaitingIdle has sent no GOAWAY, and accepts streams until a response leaves no call open or several calls fail.
	drainAwaitingIdle
	// drainAnnounced accepts the streams that the client has sent before it saw the first GOAWAY.
	drainAnnounced
	// drainDeferringGoAway has sent no GOAWAY. Unless canServeShortCalls, it and the later states ignore new streams.
	drainDeferringGoAway
	drainFinishing
	// drainLingering has ended the output, and waits for the client's close. Closing first would answer the
	// client's next frame with a TCP reset, which discards the unsent part of the last response.
	drainLingering
)

// lifetime is the part of a session that decides when it ends.
type lifetime struct {
	drain drainState
	// busyEndTime is zero without Config.MaxBusyConnectionAge.
	busyEndTime time.Time
	callCount   int
	goAwayTimer *time.Timer
	// needsIdleGoAway is the result of Config.NeedsIdleGoAway for the first call.
	needsIdleGoAway bool
	// failedCallCount counts the failures in drainAwaitingIdle since the last success without MayBeLocal.
	failedCallCount int
	// lastAwaitedID is lastStreamID at the start of the shutdown, or when failedCallCount reached its limit.
	// tryAwaitLongCall raises it.
	lastAwaitedID uint32
	// shutdownDeadline is zero for a shutdown without a timeout.
	shutdownDeadline time.Time
	// deferredStreamIDs has the streams that openOrDeferStream has not opened.
	deferredStreamIDs []uint32
	// outputDeadline is set when a drained connection starts to wait for the ACK of a delivery PING.
	outputDeadline time.Time
}

// addJitter keeps the connections that were opened together from being replaced together.
func addJitter(age time.Duration) time.Duration { return age - age/10 + rand.N(age/5) }

// startTimers must be called before the first frame is read.
func (s *session) startTimers() (stopTimers func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	config := &s.server.config
	if config.MaxBusyConnectionAge > 0 {
		s.busyEndTime = time.Now().Add(addJitter(config.MaxBusyConnectionAge))
	}
	var keepaliveTimer *time.Timer
	keepaliveTimer = s.runAfter(keepaliveInterval, func() {
		keepaliveTimer.Reset(keepaliveInterval)
		s.checkSilence()
	})
	timers := []*time.Timer{keepaliveTimer}
	if config.MaxConnectionAge > 0 {
		timers = append(timers, s.runAfter(addJitter(config.MaxConnectionAge), s.startDrain))
	}
	return func() {
		for _, timer := range timers {
			timer.Stop()
		}
	}
}

func (s *session) countCall(frame *http2.MetaHeadersFrame) {
	s.callCount++
	if needsIdleGoAway := s.server.config.NeedsIdleGoAway; s.callCount == 1 && needsIdleGoAway != nil {
		s.needsIdleGoAway = needsIdleGoAway(findHeader(frame.Fields, "user-agent"))
	}
	if s.callCount >= busyCallCount && !s.busyEndTime.IsZero() && s.socket.GetWakeTime().After(s.busyEndTime) {
		s.startDrain()
	}
}

// checkSilence counts intervals instead of reading the clock, so that a process that was paused does not
// attribute the silence to its peer.
func (s *session) checkSilence() {
	switch s.silentIntervals.Add(1) {
	case 1:
	case 2:
		_ = s.framer.WritePing(false, keepalivePing)
	default:
		s.closeSession()
	}
}

func (s *session) startDrain() {
	if s.drain != notDraining {
		return
	}
	if s.needsIdleGoAway {
		s.drain = drainAwaitingIdle
		return
	}
	s.announceDrain()
}

// countFailedCall bounds drainAwaitingIdle. The calls of a server that cannot answer always overlap, and only a
// GOAWAY moves their client to another server.
func (s *session) countFailedCall() {
	if s.drain != drainAwaitingIdle {
		return
	}
	if s.failedCallCount++; s.failedCallCount == maxFailedCallCount {
		s.lastAwaitedID = s.lastStreamID
	}
	if s.failedCallCount >= maxFailedCallCount && !s.awaitsLongWrite() {
		s.announceDrain()
	}
}

func (s *session) awaitsLongWrite() bool {
	for id, call := range s.calls {
		if id <= s.lastAwaitedID && call.isRunning && !call.isClosed && call.method.traits.IsLongWrite {
			return true
		}
	}
	return false
}

func (s *session) countSuccessfulCall(call *Call) {
	if !call.method.traits.MayBeLocal {
		s.failedCallCount = 0
	}
}

func (s *session) announceDrain() {
	s.drain = drainAnnounced
	_ = s.framer.WriteGoAway(maxStreamID, http2.ErrCodeNo, nil)
	_ = s.framer.WritePing(false, goAwayPing)
	s.goAwayTimer = s.runAfter(goAwayTimeout, s.refuseNewStreams)
}

// startShutdown starts a drain that overlapping short calls cannot prolong.
func (s *session) startShutdown(deadline time.Time) {
	s.startDrain()
	if s.drain == drainAwaitingIdle {
		s.drain, s.lastAwaitedID, s.shutdownDeadline = drainDeferringGoAway, s.lastStreamID, deadline
	}
}

// canServeShortCalls is true while a call that has preceded the shutdown delays the GOAWAY. Once false in a shutdown,
// it stays false, so lastStreamID passes no ignored stream.
func (s *session) canServeShortCalls() bool {
	if s.drain != drainDeferringGoAway || len(s.deferredStreamIDs) >= maxStreams {
		return false
	}
	for id := range s.calls {
		if id <= s.lastAwaitedID {
			return true
		}
	}
	return false
}

// openOrDeferStream starts no call that the shutdown's deadline is likely to interrupt.
func (s *session) openOrDeferStream(frame *http2.MetaHeadersFrame) {
	method := s.server.methods[findHeader(frame.Fields, ":path")]
	var deadline time.Time
	if text := findHeader(frame.Fields, "grpc-timeout"); text != "" {
		// openStream refuses a malformed one.
		timeout, _ := parseTimeout(text)
		deadline = time.Now().Add(timeout)
	}
	isShort := method != nil && method.traits.IsShort
	if isShort && (s.shutdownDeadline.IsZero() || s.hasTimeFor(shortCallDuration, deadline)) ||
		s.tryAwaitLongCall(frame.StreamID, deadline) {
		s.lastStreamID = frame.StreamID
		s.openStream(frame)
		return
	}
	s.deferStream(frame.StreamID)
}

// hasTimeFor reports whether the shutdown has expectedDuration left, or outlasts a call's deadline, which may be zero.
func (s *session) hasTimeFor(expectedDuration time.Duration, deadline time.Time) bool {
	return time.Until(s.shutdownDeadline) > expectedDuration ||
		!deadline.IsZero() && deadline.Before(s.shutdownDeadline)
}

// tryAwaitLongCall treats a call as if it had preceded the shutdown, if that has time for it. Later calls are then
// served beside it.
func (s *session) tryAwaitLongCall(streamID uint32, deadline time.Time) bool {
	if !s.hasTimeFor(longCallDuration, deadline) || !s.canServeShortCalls() {
		return false
	}
	s.lastAwaitedID = max(s.lastAwaitedID, streamID)
	return true
}

// deferStream refuses a stream after the GOAWAY. Before that, the client would repeat its call on this connection.
func (s *session) deferStream(streamID uint32) {
	s.highestResetID, s.deferredStreamIDs = max(s.highestResetID, streamID), append(s.deferredStreamIDs, streamID)
}

// DeferLongCall is for a handler of a method with MethodTraits.IsShort whose request proves long. The handler must
// have had no effect. If a shutdown cannot wait for the call, DeferLongCall cancels ctx and returns true: the
// response is discarded, and the stream is refused after the GOAWAY.
func DeferLongCall(ctx context.Context) (isDeferred bool) {
	call := FindCall(ctx)
	if call == nil {
		return false
	}
	s := call.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDeferred = s.drain == drainDeferringGoAway && call.id > s.lastAwaitedID &&
		!s.tryAwaitLongCall(call.id, call.deadline)
	if isDeferred && !call.isClosed {
		s.deferStream(call.id)
		call.abortCall()
	}
	return isDeferred
}

// forceShutdown closes the session. The GOAWAY tells the client which of its streams were ignored.
func (s *session) forceShutdown() {
	if s.drain == drainDeferringGoAway {
		s.queueLastGoAway()
		s.flushFrames()
	}
	s.closeSession()
}

func (s *session) refuseNewStreams() {
	if s.drain == drainAnnounced {
		s.goAwayTimer.Stop()
		s.queueLastGoAway()
	}
}

// queueGoAwayBeforeTrailers acts at the end of the only open call. A GOAWAY after the trailers would refuse the call
// that the client starts when it reads them.
func (s *session) queueGoAwayBeforeTrailers() {
	if (s.drain == drainAwaitingIdle || s.drain == drainDeferringGoAway) && len(s.calls) == 1 {
		s.queueLastGoAway()
	}
}

// queueGoAwayIfIdle acts only in a shutdown, since a request can be in transit. A renewal waits for the next response.
func (s *session) queueGoAwayIfIdle() {
	if s.drain == drainDeferringGoAway && len(s.calls) == 0 {
		s.queueLastGoAway()
	}
}

func (s *session) queueLastGoAway() {
	s.drain = drainFinishing
	_ = s.framer.WriteGoAway(s.lastStreamID, http2.ErrCodeNo, nil)
	for _, streamID := range s.deferredStreamIDs {
		if streamID <= s.lastStreamID {
			s.resetStream(streamID, http2.ErrCodeRefusedStream)
		}
	}
}

func (s *session) ignoresNewStreams() bool { return s.drain >= drainDeferringGoAway }

// closeOutputIfDrained requires that every queued frame has been written.
func (s *session) closeOutputIfDrained() {
	if s.drain != drainFinishing || len(s.calls) > 0 || s.awaitsDeliveryACK() {
		return
	}
	s.drain = drainLingering
	go func() {
		s.socket.WaitForBacklog(0)
		_ = s.socket.CloseWrite()
	}()
}

// awaitsDeliveryACK is true for at most deliveryTimeout. nginx discards a response if a PING and the end of the
// connection follow it at once.
func (s *session) awaitsDeliveryACK() bool {
	if len(s.sentDeliveries) == 0 {
		return false
	}
	if s.outputDeadline.IsZero() {
		s.outputDeadline = time.Now().Add(deliveryTimeout)
		s.runAfter(deliveryTimeout, s.flushFrames)
	}
	return time.Now().Before(s.outputDeadline)
}
