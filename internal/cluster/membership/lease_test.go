package membership

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
)

// pausableConnection discards its writes while isPaused is set.
type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
}

func (c pausableConnection) Write(data []byte) (int, error) {
	if c.isPaused.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLeaseSurvivesOneUnresponsiveEtcdMember(t *testing.T) {
	const pausedEndpoint = "paused-member:2379"
	etcd := emulatortest.StartEtcd(t)
	var isPaused atomic.Bool
	client, err := New(Config{
		Endpoints: []string{etcd.Address, pausedEndpoint},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", etcd.Address)
			if err == nil && address == pausedEndpoint {
				connection = pausableConnection{connection, &isPaused}
			}
			return connection, err
		},
	}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer client.Close()
	granted, err := client.grantLease(t.Context(), leaderTTLSeconds, heartbeatInterval)
	require.NoError(t, err)
	defer granted.revoke()
	time.Sleep(heartbeatInterval)
	isPaused.Store(true)
	select {
	case <-granted.ctx.Done():
		require.FailNow(t, "the lease was lost")
	case <-time.After(2 * leaderTTLSeconds * time.Second):
	}
}
