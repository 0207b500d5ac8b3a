package unary

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var loginField = hpack.HeaderField{Name: "authorization", Value: "login"}

// startVerifyingServer verifies each call with an authorization, and takes the result from results.
func startVerifyingServer(t *testing.T) (_ *testServer, results chan error) {
	results = make(chan error)
	server := startServer(t, Config{
		Authorize: func(call *Call, _ string) (bool, error) { return call.GetAuthorization() != "", nil },
		Verify: func(ctx context.Context, _ string) error {
			select {
			case err := <-results:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		},
	}, nil)
	t.Cleanup(func() {
		assert.Eventually(t, func() bool {
			return server.unverified.calls.GetUsed() == 0 && server.unverified.data.GetUsed() == 0
		}, testTimeout, time.Millisecond)
	})
	return server, results
}

// waitUntilRead returns when the server has processed every queued frame. It returns the grpc-status of each
// response until then.
func (c *frameClient) waitUntilRead() (statuses []string) {
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	c.flushFrames()
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		switch frame := frame.(type) {
		case *http2.PingFrame:
			return statuses
		case *http2.MetaHeadersFrame:
			statuses = append(statuses, findHeader(frame.Fields, "grpc-status"))
		}
	}
}

func TestUnverifiedCallReservesNothing(t *testing.T) {
	server, results := startVerifyingServer(t)
	client := connectFrameClient(t, server.address)
	client.queueHeaders(1, echoMethod, loginField)
	require.NoError(t, client.WriteData(1, false, makePrefix(maxTestRequestBytes)))
	require.Empty(t, client.waitUntilRead())
	assert.True(t, server.hasNoReservation())
	results <- status.Error(codes.Unauthenticated, "wrong password")
	assert.Equal(t, strconv.Itoa(int(codes.Unauthenticated)), client.waitForStatus())
}

func TestUnknownMethodIsRefusedAfterTheVerification(t *testing.T) {
	server, results := startVerifyingServer(t)
	client := connectFrameClient(t, server.address)
	for index, result := range []error{status.Error(codes.Unauthenticated, "wrong password"), nil} {
		client.queueHeaders(uint32(2*index+1), "/test/Unknown", loginField)
		require.Empty(t, client.waitUntilRead())
		results <- result
		expected := cmp.Or(status.Code(result), codes.Unimplemented)
		assert.Equal(t, strconv.Itoa(int(expected)), client.waitForStatus())
	}
}

func TestVerifiedCallGetsItsWholeMessage(t *testing.T) {
	server, results := startVerifyingServer(t)
	client := connectClient(t, server.address)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "login")
	for _, method := range []string{echoMethod, inlineMethod} {
		for _, size := range []int{0, 100, 3 << 20, streamWindowBytes + 1<<20} {
			go func() {
				hasArrived := func() bool { return server.unverified.data.GetUsed() > int64(min(size, streamWindowBytes)) }
				assert.Eventually(t, hasArrived, testTimeout, time.Millisecond)
				results <- nil
			}()
			if err := invokeEcho(ctx, client, method, make([]byte, size)); size < streamWindowBytes {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "the response has")
			}
		}
	}
}

func TestUnverifiedCallsOfOneConnectionLeaveRoomForOthers(t *testing.T) {
	server, results := startVerifyingServer(t)
	unavailable := strconv.Itoa(int(codes.Unavailable))
	client := connectFrameClient(t, server.address)
	client.queueHeaders(1, echoMethod, loginField)
	for range maxUnverifiedBytes / maxFrameBytes {
		require.NoError(t, client.WriteData(1, false, make([]byte, maxFrameBytes)))
	}
	require.Empty(t, client.waitUntilRead())
	assert.Zero(t, server.unverified.data.GetUsed())
	results <- nil
	assert.Equal(t, unavailable, client.waitForStatus(), "a call whose data did not fit")

	padding := hpack.HeaderField{Name: "padding", Value: strings.Repeat("0", 12<<10)}
	for index := range uint32(maxUnverifiedBytes / (16 << 10)) {
		client.queueHeaders(3+2*index, echoMethod, loginField, padding)
	}
	assert.Contains(t, client.waitUntilRead(), unavailable)
	other := connectFrameClient(t, server.address)
	other.queueHeaders(1, echoMethod, loginField, padding)
	assert.Empty(t, other.waitUntilRead())
}
