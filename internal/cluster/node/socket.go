package node

import (
	"context"
	"errors"
	"net"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

// Internal gRPC connections use package rawsocket, which saves a thread wakeup for most messages
// (journal/log/write-batching.md).

func (dial dialFunc) dialRawSocket(ctx context.Context, address string) (net.Conn, error) {
	connection, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return wrapConnection(connection)
}

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// The error of one connection must not end the server.
		if wrapped, err := wrapConnection(connection); err == nil {
			return wrapped, nil
		}
	}
}

// wrapConnection sets the timeout for unacknowledged data, which gRPC does only for a *net.TCPConn.
func wrapConnection(connection net.Conn) (net.Conn, error) {
	socket, isSocket := connection.(*net.TCPConn)
	if !isSocket {
		return connection, nil
	}
	if err := setUserTimeout(socket, keepaliveTimeout); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return rawsocket.Wrap(socket), nil
}
