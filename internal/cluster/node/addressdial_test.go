package node

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

// namedConnection is a mock that has only its address.
type namedConnection struct {
	net.Conn
	address  string
	isClosed chan struct{}
}

func (c *namedConnection) Close() error {
	close(c.isClosed)
	return nil
}

// newMockDialer resolves every name to hosts. A host that begins with "dead" drops packets, and "closed" refuses.
func newMockDialer(hosts ...string) *addressDialer {
	dialer := newAddressDialer()
	dialer.lookUpHost = func(context.Context, string) ([]string, error) { return hosts, nil }
	dialer.dialAddress = func(ctx context.Context, address string) (net.Conn, error) {
		switch {
		case strings.HasPrefix(address, "dead"):
			<-ctx.Done()
			return nil, ctx.Err()
		case strings.HasPrefix(address, "closed"):
			return nil, syscall.ECONNREFUSED
		}
		return &namedConnection{address: address}, nil
	}
	return dialer
}

func TestDeadAddressesOfANameDoNotHideALiveOne(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		connection, err := newMockDialer("dead1", "closed", "dead2", "live1", "live2").dialName(t.Context(), "name:1")
		require.NoError(t, err)
		require.Equal(t, "live1:1", connection.(*namedConnection).address)
		require.Equal(t, 2*nextAddressDelay, time.Since(startTime))

		startTime = time.Now()
		_, err = newMockDialer("closed", "dead").dialName(t.Context(), "name:1")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Equal(t, dialTimeout, time.Since(startTime))
	})
}

func TestOnlyARotatingDialerStartsAtTheNextAddress(t *testing.T) {
	for rotatesAddresses, expected := range map[bool]string{false: "a:1a:1a:1", true: "a:1b:1a:1"} {
		bubble.RunTest(t, func(t *testing.T) {
			dialer, addresses := newMockDialer("a", "b"), ""
			dialer.rotatesAddresses = rotatesAddresses
			for range 3 {
				connection, err := dialer.dialName(t.Context(), "name:1")
				require.NoError(t, err)
				addresses += connection.(*namedConnection).address
			}
			require.Equal(t, expected, addresses)
		})
	}
}

func TestLateConnectionToAnotherAddressIsClosed(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		dialer, late := newMockDialer("late", "live"), &namedConnection{isClosed: make(chan struct{})}
		dialer.dialAddress = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "late:1" {
				<-ctx.Done()
				return late, nil
			}
			return &namedConnection{address: address}, nil
		}
		connection, err := dialer.dialName(t.Context(), "name:1")
		require.NoError(t, err)
		require.Equal(t, "live:1", connection.(*namedConnection).address)
		<-late.isClosed
	})
}
