package rawsocket

import (
	"errors"
	"log/slog"
	"net"
	"time"
)

const acceptRetryDelay = 50 * time.Millisecond

// AcceptConnections runs serve in a goroutine for each connection, until listener is closed. It retries
// every other error, such as an exhausted limit of file descriptors.
func AcceptConnections(listener net.Listener, logger *slog.Logger, serve func(net.Conn)) {
	for isFailing := false; ; {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			go serve(connection)
		case errors.Is(err, net.ErrClosed):
			return
		case isFailing:
			time.Sleep(acceptRetryDelay)
		default:
			logger.Warn("cannot accept a connection; retrying", "error", err)
		}
		isFailing = err != nil
	}
}

// WrapListener returns a listener whose TCP connections are of type *Conn.
func WrapListener(listener net.Listener) net.Listener { return wrappingListener{listener} }

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(connection), nil
}
