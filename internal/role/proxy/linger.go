package proxy

import (
	"net"
	"sync"
	"sync/atomic"
)

// lingerPeriod delays the close of gRPC connections during a drain. grpc-go closes a connection 1 s after
// it has written the last response to the socket. The next frame of a client that is still reading then
// causes a TCP reset, which discards the unsent part of that response.
type lingerPeriod struct {
	end atomic.Pointer[<-chan struct{}]
}

// startUntil makes each later Close wait for the client's close, or until end is closed.
func (p *lingerPeriod) startUntil(end <-chan struct{}) { p.end.Store(&end) }

// wrapConnection returns connection with a delayed Close. accepted is the TCP or TLS connection beneath it.
func (p *lingerPeriod) wrapConnection(connection, accepted net.Conn) net.Conn {
	return &lingeringConnection{Conn: connection, accepted: accepted, period: p, readFailed: make(chan struct{})}
}

type lingeringConnection struct {
	net.Conn
	accepted     net.Conn
	period       *lingerPeriod
	readFailed   chan struct{}
	firstFailure sync.Once
}

func (c *lingeringConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err != nil {
		c.firstFailure.Do(func() { close(c.readFailed) })
	}
	return byteCount, err
}

// Close relies on gRPC's reader, which continues until the end of the stream.
func (c *lingeringConnection) Close() error {
	if end := c.period.end.Load(); end != nil {
		if socket, canHalfClose := c.accepted.(interface{ CloseWrite() error }); canHalfClose {
			// A TLS connection can block here until Close.
			go func() { _ = socket.CloseWrite() }()
		}
		select {
		case <-c.readFailed:
		case <-*end:
		}
	}
	return c.Conn.Close()
}
