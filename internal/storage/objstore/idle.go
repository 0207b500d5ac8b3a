package objstore

import (
	"context"
	"net"
	"net/http"
	"time"
)

// idleConnection fails after timeout without a byte in either direction.
type idleConnection struct {
	net.Conn
	timeout time.Duration
}

func (c idleConnection) Read(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

// Write also extends the deadline of the Read that waits for the response.
func (c idleConnection) Write(data []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// setIdleTimeout also removes the timeout of the response, which would begin while the kernel still sends the body.
func setIdleTimeout(transport *http.Transport, timeout time.Duration) {
	dial := transport.DialContext
	if dial == nil {
		dial = (&net.Dialer{Timeout: timeout}).DialContext
	}
	transport.ResponseHeaderTimeout, transport.TLSHandshakeTimeout = 0, timeout
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleConnection{connection, timeout}, nil
	}
}

// limitTransfer bounds the duration of a GET or a PUT, unless its connection has an idle timeout.
func (s *S3) limitTransfer(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if s.hasIdleTimeout {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}
