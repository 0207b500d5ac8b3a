package proxy

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

const (
	// http2Prefix starts the HTTP/2 connection preface. A REST request starts with "POST".
	http2Prefix       = "PR"
	firstBytesTimeout = 30 * time.Second
)

// connectionQueue is a net.Listener whose connections come from demultiplexConnections.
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

// demultiplexConnections passes each connection of listener to the server of its protocol, until listener is closed.
// A connection that has sent nothing is closed with the HTTP/1 queue, which closes last.
func demultiplexConnections(listener net.Listener, http2 *unary.Server, http1 *connectionQueue, logger *slog.Logger) {
	rawsocket.AcceptConnections(listener, logger, func(connection net.Conn) {
		cancelClose := context.AfterFunc(http1.ctx, func() { connection.Close() })
		acceptTime := time.Now()
		_ = connection.SetDeadline(acceptTime.Add(firstBytesTimeout))
		prefix := make([]byte, len(http2Prefix))
		_, err := io.ReadFull(connection, prefix)
		_ = connection.SetDeadline(time.Time{})
		switch unread := (&prefixedConnection{Conn: connection, prefix: prefix, acceptTime: acceptTime}); {
		case !cancelClose() || err != nil:
			connection.Close()
		case string(prefix) == http2Prefix:
			http2.ServeConnection(getSocket(connection), unread)
		default:
			http1.addConnection(restConnection{unread})
		}
	})
}

// getSocket returns the TCP connection of a connection of the public port.
func getSocket(connection net.Conn) unary.Socket {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	return connection.(unary.Socket)
}

// prefixedConnection returns prefix before the input of its connection.
type prefixedConnection struct {
	net.Conn
	prefix []byte
	// acceptTime is zero after the first REST response. A pause between requests cannot be told from idleness.
	acceptTime time.Time
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}

// CloseWrite lets the REST server deliver its response to a request whose body it has not read.
func (c *prefixedConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}
