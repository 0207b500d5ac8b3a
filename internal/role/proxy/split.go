package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/segue-db/segue/internal/transport/ping"
	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	// http2Prefix starts the HTTP/2 connection preface. A REST request starts with "POST".
	http2Prefix       = "PR"
	firstBytesTimeout = 30 * time.Second
)

// connectionQueue is a net.Listener whose connections come from splitConnections.
type connectionQueue struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func newConnectionQueue(address net.Addr) *connectionQueue {
	queue := &connectionQueue{address: address, connections: make(chan net.Conn)}
	queue.ctx, queue.cancel = context.WithCancel(context.Background())
	return queue
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.cancel()
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return q.address }

func (q *connectionQueue) addConnection(connection net.Conn) {
	select {
	case q.connections <- connection:
	case <-q.ctx.Done():
		connection.Close()
	}
}

// splitConnections passes each connection of listener to the queue of its protocol, until listener is closed.
// A connection that has sent nothing is closed with the HTTP/1 queue, which closes last.
func splitConnections(listener net.Listener, http2, http1 *connectionQueue, linger *lingerPeriod, logger *slog.Logger) {
	rawsocket.AcceptConnections(listener, logger, func(connection net.Conn) {
		cancelClose := context.AfterFunc(http1.ctx, func() { connection.Close() })
		_ = connection.SetDeadline(time.Now().Add(firstBytesTimeout))
		prefix := make([]byte, len(http2Prefix))
		unread, err := peekPrefix(connection, prefix)
		_ = connection.SetDeadline(time.Time{})
		switch {
		case !cancelClose() || err != nil:
			connection.Close()
		case string(prefix) == http2Prefix:
			http2.addConnection(ping.WrapConnection(linger.wrapConnection(rawsocket.Wrap(unread), connection)))
		default:
			http1.addConnection(unread)
		}
	})
}

// peekPrefix fills prefix, and returns a connection that still reads those bytes. A TCP connection is returned
// itself, so that package rawsocket gets its descriptor.
func peekPrefix(connection net.Conn, prefix []byte) (net.Conn, error) {
	socket, isSocket := connection.(*net.TCPConn)
	if !isSocket {
		_, err := io.ReadFull(connection, prefix)
		return &prefixedConnection{connection, prefix}, err
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	// After the end of the stream or an error, the server that gets the connection reads the same result.
	return connection, raw.Read(func(descriptor uintptr) (isDone bool) {
		for {
			byteCount, _, err := syscall.Recvfrom(int(descriptor), prefix, syscall.MSG_PEEK)
			if !errors.Is(err, syscall.EINTR) {
				return !errors.Is(err, syscall.EAGAIN) && (byteCount <= 0 || byteCount == len(prefix))
			}
		}
	})
}

type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}
