package unary

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// idleGoAwayFixture has a client for which Config.NeedsIdleGoAway is true. Each call runs until finishCall.
type idleGoAwayFixture struct {
	*frameClient
	server   *testServer
	session  *session
	started  chan *Call
	releases chan struct{}
}

func newIdleGoAwayFixture(t *testing.T) *idleGoAwayFixture { return newFixtureWithTraits(t, nil) }

func newFixtureWithTraits(t *testing.T, traits map[string]MethodTraits) *idleGoAwayFixture {
	config := Config{NeedsIdleGoAway: func(string) bool { return true }, MethodTraits: traits}
	f := &idleGoAwayFixture{started: make(chan *Call, 8), releases: make(chan struct{})}
	f.server = startServer(t, config, func(ctx context.Context) error {
		RunAfterDelivery(ctx, func() {})
		f.started <- FindCall(ctx)
		select {
		case <-f.releases:
		case <-ctx.Done():
		}
		return nil
	})
	f.frameClient = connectFrameClient(t, f.server.address)
	f.startCall(1)
	f.session = (<-f.started).session
	return f
}

func (f *idleGoAwayFixture) finishCall() { f.releases <- struct{}{} }

func (f *idleGoAwayFixture) startShutdown(timeout time.Duration) {
	f.session.runLocked(func() { f.session.startShutdown(time.Now().Add(timeout)) })
}

func (f *idleGoAwayFixture) isCallOpen(streamID uint32) (isOpen bool) {
	f.session.runLocked(func() { isOpen = f.session.calls[streamID] != nil })
	return isOpen
}

// readEvents lists the GOAWAYs, trailers and PINGs that precede a PING's ACK or the end of the connection.
func (f *idleGoAwayFixture) readEvents() (events []string) {
	for {
		frame, err := f.ReadFrame()
		if err != nil {
			require.ErrorIs(f.t, err, io.EOF)
			return events
		}
		switch frame := frame.(type) {
		case *http2.GoAwayFrame:
			events = append(events, fmt.Sprint("GOAWAY ", frame.LastStreamID))
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				events = append(events, "trailers")
			}
		case *http2.PingFrame:
			if frame.IsAck() {
				return append(events, "ACK")
			}
			events = append(events, "PING")
		}
	}
}

func (f *idleGoAwayFixture) exchangePing() (events []string) {
	require.NoError(f.t, f.WritePing(false, [8]byte{}))
	f.flushFrames()
	return f.readEvents()
}

func TestRenewalWithIdleGoAwayWaitsForTheEndOfTheLastCall(t *testing.T) {
	f := newIdleGoAwayFixture(t)
	f.session.runLocked(f.session.startDrain)
	f.startCall(3)
	<-f.started
	require.Equal(t, []string{"ACK"}, f.exchangePing())
	f.finishCall()
	waitForFrame[*http2.DataFrame](f.frameClient)
	require.Equal(t, []string{"trailers", "PING", "ACK"}, f.exchangePing())
	f.finishCall()
	require.Equal(t, []string{"GOAWAY 3", "trailers", "PING"}, f.readEvents())
}

func TestIdleConnectionGetsItsIdleGoAwayOnlyInAShutdown(t *testing.T) {
	f := newIdleGoAwayFixture(t)
	f.finishCall()
	waitForFrame[*http2.PingFrame](f.frameClient)
	f.session.runLocked(f.session.startDrain)
	require.Equal(t, []string{"ACK"}, f.exchangePing())
	go f.server.Shutdown(t.Context())
	require.Equal(t, []string{"GOAWAY 1"}, f.readEvents())
}

func TestShutdownWithIdleGoAwayRefusesLaterCallsWithoutRunningThem(t *testing.T) {
	for _, isTimedOut := range []bool{false, true} {
		f := newIdleGoAwayFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		go f.server.Shutdown(ctx)
		require.Eventually(t, func() (isDraining bool) {
			f.session.runLocked(func() { isDraining = f.session.drain != notDraining })
			return isDraining
		}, testTimeout, time.Millisecond)
		f.startCall(3)
		require.Equal(t, []string{"ACK"}, f.exchangePing())
		if isTimedOut {
			cancel()
			require.Equal(t, []string{"GOAWAY 1"}, f.readEvents())
		} else {
			f.finishCall()
			require.Equal(t, []string{"GOAWAY 1", "trailers", "PING"}, f.readEvents())
		}
		require.Empty(t, f.started)
	}
}

func TestKnownBugShutdownWithIdleGoAwayDelaysLaterCalls(t *testing.T) {
	f := newIdleGoAwayFixture(t)
	f.startShutdown(testTimeout)
	f.startCall(3)
	events := f.exchangePing()
	var violation error
	f.session.runLocked(func() {
		if len(events) == 1 && f.session.calls[3] == nil {
			violation = errors.New("call 3 is neither run nor refused while call 1 runs")
		}
	})
	f.finishCall()
	knownbug.ExpectFailure(t, "BUG-766", violation)
}

func TestRenewalWithIdleGoAwayStopsWaitingWhenSeveralCallsFail(t *testing.T) {
	for name, failCall := range map[string]func(*idleGoAwayFixture, *Call){
		"reset": func(f *idleGoAwayFixture, call *Call) {
			require.NoError(t, f.WriteRSTStream(call.id, http2.ErrCodeCancel))
		},
		"unavailable": func(f *idleGoAwayFixture, call *Call) {
			f.session.runLocked(func() { call.queueError(status.Error(codes.Unavailable, "no replica")) })
		},
		"timeout": func(f *idleGoAwayFixture, call *Call) {
			f.session.runLocked(func() { call.queueError(context.DeadlineExceeded) })
		},
	} {
		f := newIdleGoAwayFixture(t)
		f.session.runLocked(f.session.startDrain)
		for index := range uint32(8) {
			f.startCall(3 + 2*index)
			failCall(f, <-f.started)
			require.Equal(t, index == 7, slices.Contains(f.exchangePing(), fmt.Sprint("GOAWAY ", maxStreamID)), name)
		}
	}
}

func TestDrainedConnectionEndsItsOutputAfterTheACKOfItsDeliveryPing(t *testing.T) {
	f := newIdleGoAwayFixture(t)
	f.session.runLocked(f.session.startDrain)
	finishTime := time.Now()
	f.finishCall()
	waitForFrame[*http2.PingFrame](f.frameClient)
	require.True(
		t,
		len(f.exchangePing()) == 1 || time.Since(finishTime) >= deliveryTimeout,
		"the output has ended before the ACK",
	)
	require.NoError(t, f.WritePing(true, deliveryPing))
	f.flushFrames()
	require.Empty(t, f.readEvents())
}

func TestRenewalWithIdleGoAwayKeepsWaitingWhileCallsSucceed(t *testing.T) {
	f := newIdleGoAwayFixture(t)
	f.session.runLocked(f.session.startDrain)
	for index := range uint32(2 * maxFailedCallCount) {
		f.startCall(3 + 4*index)
		<-f.started
		f.finishCall()
		waitForFrame[*http2.DataFrame](f.frameClient)
		f.session.runLocked(f.session.countFailedCall)
		require.NotContains(t, f.exchangePing(), fmt.Sprint("GOAWAY ", maxStreamID))
	}
}

func TestShutdownServesShortCallsBesideAnEarlierCallAndRefusesTheOthers(t *testing.T) {
	f := newFixtureWithTraits(t, map[string]MethodTraits{inlineMethod: {IsShort: true}})
	f.startShutdown(testTimeout)
	f.startCall(3)
	f.queueHeaders(5, inlineMethod)
	require.Equal(t, []string{"ACK"}, f.exchangePing())
	require.True(t, f.isCallOpen(5))
	require.NoError(t, f.WriteData(5, true, makePrefix(0)))
	f.flushFrames()
	require.Equal(t, "0", f.waitForStatus())
	f.finishCall()
	require.EqualValues(t, 5, waitForFrame[*http2.GoAwayFrame](f.frameClient).LastStreamID)
	reset := waitForFrame[*http2.RSTStreamFrame](f.frameClient)
	require.EqualValues(t, 3, reset.StreamID)
	require.Equal(t, http2.ErrCodeRefusedStream, reset.ErrCode)
	require.Empty(t, f.started)
}

func TestLongCallIsDeferredOnlyIfItHasBegunDuringAShutdown(t *testing.T) {
	f := newFixtureWithTraits(t, map[string]MethodTraits{echoMethod: {IsShort: true}})
	var earlier *Call
	f.session.runLocked(func() { earlier = f.session.calls[1] })
	require.False(t, DeferLongCall(earlier.GetContext()))
	f.startShutdown(testTimeout)
	require.False(t, DeferLongCall(earlier.GetContext()))
	f.startCall(3)
	require.True(t, DeferLongCall((<-f.started).GetContext()))
	require.Eventually(t, func() bool { return !f.isCallOpen(3) }, testTimeout, time.Millisecond)
	require.Subset(t, []string{"PING", "ACK"}, f.exchangePing())
	f.finishCall()
	require.EqualValues(t, 3, waitForFrame[*http2.GoAwayFrame](f.frameClient).LastStreamID)
	reset := waitForFrame[*http2.RSTStreamFrame](f.frameClient)
	require.EqualValues(t, 3, reset.StreamID)
	require.Equal(t, http2.ErrCodeRefusedStream, reset.ErrCode)
}

func TestShutdownWithEnoughTimeServesLongCallsAndTheCallsBesideThem(t *testing.T) {
	for _, isShort := range []bool{false, true} {
		f := newFixtureWithTraits(t, map[string]MethodTraits{echoMethod: {IsShort: isShort}})
		f.startShutdown(time.Hour)
		for _, streamID := range []uint32{3, 5} {
			f.startCall(streamID)
			require.Subset(t, []string{"PING", "ACK"}, f.exchangePing())
			require.True(t, f.isCallOpen(streamID))
			require.False(t, DeferLongCall((<-f.started).GetContext()))
			require.NoError(t, f.WriteRSTStream(streamID-2, http2.ErrCodeCancel))
			f.flushFrames()
			require.Eventually(t, func() bool { return !f.isCallOpen(streamID - 2) }, testTimeout, time.Millisecond)
		}
		f.finishCall()
		require.EqualValues(t, 5, waitForFrame[*http2.GoAwayFrame](f.frameClient).LastStreamID)
		require.Equal(t, "0", f.waitForStatus())
	}
}

func TestShortCallsDoNotProlongAShutdown(t *testing.T) {
	traits := map[string]MethodTraits{echoMethod: {IsShort: true}}
	f := newFixtureWithTraits(t, traits)
	f.startShutdown(testTimeout)
	f.startCall(3)
	require.NoError(t, f.WriteRSTStream(1, http2.ErrCodeCancel))
	f.flushFrames()
	require.Eventually(t, func() bool { return !f.isCallOpen(1) }, testTimeout, time.Millisecond)
	f.startCall(5)
	require.NotContains(t, f.exchangePing(), "GOAWAY 1")
	f.finishCall()
	require.EqualValues(t, 3, waitForFrame[*http2.GoAwayFrame](f.frameClient).LastStreamID)

	f = newFixtureWithTraits(t, traits)
	f.startShutdown(shortCallDuration)
	f.startCall(3)
	require.Equal(t, []string{"ACK"}, f.exchangePing())
	require.False(t, f.isCallOpen(3))
}

func TestRenewalAfterFailedCallsWaitsOnlyForEarlierLongWrites(t *testing.T) {
	f, goAway := newFixtureWithTraits(
		t,
		map[string]MethodTraits{echoMethod: {IsLongWrite: true}},
	), fmt.Sprint(
		"GOAWAY ",
		maxStreamID,
	)
	f.session.runLocked(f.session.startDrain)
	for range 2 * maxFailedCallCount {
		f.session.runLocked(f.session.countFailedCall)
	}
	f.startCall(3)
	require.NotContains(t, f.exchangePing(), goAway)
	require.NoError(t, f.WriteRSTStream(1, http2.ErrCodeCancel))
	require.Contains(t, f.exchangePing(), goAway)
}
