package rawsocket

import (
	"log/slog"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// scriptedListener returns one element of results from each Accept. A nil error comes with connection.
type scriptedListener struct {
	net.Listener
	connection net.Conn
	results    []error
}

func (l *scriptedListener) Accept() (net.Conn, error) {
	err := l.results[0]
	if l.results = l.results[1:]; err != nil {
		return nil, err
	}
	return l.connection, nil
}

func TestAcceptContinuesAfterTheFileDescriptorsAreExhausted(t *testing.T) {
	listener := &scriptedListener{
		connection: &net.TCPConn{},
		results:    []error{syscall.EMFILE, syscall.EMFILE, nil, net.ErrClosed},
	}
	served := make(chan net.Conn, 1)
	AcceptConnections(listener, slog.Default(), func(connection net.Conn) { served <- connection })
	require.Empty(t, listener.results)
	require.Same(t, listener.connection, <-served)
}
