// Package loadclient is a client of unary gRPC calls for load generators. It sends the frames of grpc-go and handles
// failures alike, but a caller writes its request itself and is woken once (journal/measurements/generator-cost.md).
package loadclient

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	dialTimeout = 5 * time.Second
	// After a failed connection attempt, calls fail at once for a delay that grows by reconnectDelayFactor.
	minReconnectDelay, maxReconnectDelay = 100 * time.Millisecond, 3 * time.Second
	reconnectDelayFactor                 = 1.6
)

// errUnprocessed marks a call that has not been sent.
var errUnprocessed = status.Error(codes.Unavailable, "the connection takes no further call")

// errRefused marks a call that the server has certainly not started.
var errRefused = status.Error(codes.Unavailable, "the server has refused the stream")

// Client keeps one connection, and replaces it when it ends. It implements grpc.ClientConnInterface, and ignores call
// options and metadata. The exported fields must not change after the first call.
type Client struct {
	Address string
	// TLS is nil for a connection without encryption.
	TLS *tls.Config
	// Authorization, unless it is empty, is the value of that header.
	Authorization string

	mutex   sync.Mutex
	session *session
	// dialEnd is closed when the connection attempt in progress ends, and is nil without one.
	dialEnd chan struct{}
	// dialError is that of the latest attempt. Calls fail with it until reconnectTime.
	dialError      error
	reconnectTime  time.Time
	reconnectDelay time.Duration
	isClosed       bool
}

// Invoke implements grpc.ClientConnInterface. As grpc-go does, it repeats a call once if the server has refused it.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	stream := acquireCall()
	defer stream.release()
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append(stream.request, 0, 0, 0, 0, 0), request.(proto.Message))
	if err != nil {
		return status.Errorf(codes.Internal, "encode the request: %v", err)
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-messageHeaderBytes))
	stream.request = encoded
	for wasRefused := false; ; {
		s, err := c.waitForSession(ctx)
		if err == nil {
			err = s.runCall(ctx, method, stream)
		}
		switch {
		case err == nil:
			return stream.decodeResponse(response.(proto.Message))
		case errors.Is(err, errRefused) && !wasRefused:
			wasRefused = true
		case !errors.Is(err, errUnprocessed):
			return err
		}
	}
}

// NewStream implements grpc.ClientConnInterface, and always fails.
func (*Client) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, status.Error(codes.Unimplemented, "loadclient supports only unary calls")
}

// Close ends the current connection. One that the server drains ends with its last call.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; c.session != nil {
		c.session.closeSession(net.ErrClosed)
	}
}

func (c *Client) waitForSession(ctx context.Context) (*session, error) {
	for {
		if err := ctx.Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		s, dialEnd, err := c.findSession()
		if dialEnd == nil {
			return s, err
		}
		select {
		case <-dialEnd:
		case <-ctx.Done():
		}
	}
}

// findSession returns exactly one of its results.
func (c *Client) findSession() (s *session, dialEnd <-chan struct{}, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isClosed:
		return nil, nil, status.Error(codes.Canceled, "the client is closed")
	case c.session != nil && !c.session.isEnding.Load():
		return c.session, nil, nil
	case time.Now().Before(c.reconnectTime):
		return nil, nil, c.dialError
	case c.dialEnd == nil:
		c.dialEnd = make(chan struct{})
		go c.replaceSession()
	}
	return nil, c.dialEnd, nil
}

func (c *Client) replaceSession() {
	s, err := c.dialSession()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.dialEnd)
	c.session, c.dialEnd, c.dialError = s, nil, nil
	if err != nil {
		c.dialError = status.Errorf(codes.Unavailable, "connect to %s: %v", c.Address, err)
		c.reconnectDelay = time.Duration(reconnectDelayFactor * float64(c.reconnectDelay))
		c.reconnectDelay = min(max(c.reconnectDelay, minReconnectDelay), maxReconnectDelay)
		c.reconnectTime = time.Now().Add(c.reconnectDelay)
	} else if c.reconnectDelay = 0; c.isClosed {
		s.closeSession(net.ErrClosed)
	}
}

// dialSession returns once the server has sent its settings.
func (c *Client) dialSession() (*session, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", c.Address)
	if err != nil {
		return nil, err
	}
	socket, err := rawsocket.New(connection)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	socket.EnableBacklog()
	stream, scheme := net.Conn(socket), "http"
	if c.TLS != nil {
		config := c.TLS.Clone()
		if config.NextProtos = []string{"h2"}; config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(c.Address)
		}
		stream, scheme = tls.Client(socket, config), "https"
	}
	stopTimeout := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer stopTimeout()
	s := newSession(c, socket, stream, scheme)
	if err := s.exchangeSettings(); err != nil {
		s.closeSession(err)
		return nil, err
	}
	go s.readFrames()
	return s, nil
}
