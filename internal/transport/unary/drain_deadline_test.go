package unary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
)

func TestShutdownStartsEachCallWhoseDeadlinePrecedesItsEnd(t *testing.T) {
	for _, isShort := range []bool{false, true} {
		f := newFixtureWithTraits(t, map[string]MethodTraits{echoMethod: {IsShort: isShort}})
		startCall := func(streamID uint32, timeout string) {
			f.queueHeaders(streamID, echoMethod, hpack.HeaderField{Name: "grpc-timeout", Value: timeout})
			require.NoError(t, f.WriteData(streamID, false, makePrefix(0)))
			f.exchangePing()
		}
		f.startShutdown(longCallDuration)
		startCall(3, "20S")
		require.True(t, f.isCallOpen(3))
		require.False(t, DeferLongCall((<-f.started).GetContext()))
		startCall(5, "1H")
		if isShort {
			require.True(t, DeferLongCall((<-f.started).GetContext()))
		} else {
			require.False(t, f.isCallOpen(5))
		}
	}
}

func TestLastSecondsOfAShutdownHaveTimeOnlyForEarlierDeadlines(t *testing.T) {
	s := &session{}
	s.shutdownDeadline = time.Now().Add(shortCallDuration)
	require.True(t, s.hasTimeFor(shortCallDuration, s.shutdownDeadline.Add(-time.Millisecond)))
	require.False(t, s.hasTimeFor(shortCallDuration, s.shutdownDeadline.Add(time.Millisecond)))
	require.False(t, s.hasTimeFor(shortCallDuration, time.Time{}))
}
