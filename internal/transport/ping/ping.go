// Package ping lets a gRPC handler confirm that its client still waits for the call. It sends an HTTP/2 PING,
// for which grpc-go has no call, by wrapping the connection between TLS and the gRPC server.
package ping

import (
	"context"
	"net"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"
)

// payload distinguishes these PINGs from those of grpc-go.
const payload = "segue..."

var pingFrame = append([]byte{0, 0, byte(len(payload)), byte(http2.FramePing), 0, 0, 0, 0, 0}, payload...)

// ConfirmCaller returns nil if the client had not abandoned the call of ctx at some time after ConfirmCaller
// began. For a call that did not arrive on a wrapped connection, it returns ctx.Err().
func ConfirmCaller(ctx context.Context) error {
	if caller, isGRPC := peer.FromContext(ctx); isGRPC {
		if address, isWrapped := caller.LocalAddr.(localAddress); isWrapped {
			select {
			case <-address.connection.requestPing():
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// WrapConnection returns the server's side of an HTTP/2 connection, of which nothing has been read or written.
func WrapConnection(accepted net.Conn) net.Conn {
	return &connection{Conn: accepted, input: frameScanner{remainingBytes: len(http2.ClientPreface)}}
}

// connection has at most one PING in flight, since clients limit the PINGs that they have yet to answer.
type connection struct {
	net.Conn

	// The gRPC server's reader owns these. hasAcknowledgement is set if the last Read has returned the ACK.
	input              frameScanner
	hasAcknowledgement bool

	writeMutex sync.Mutex
	output     frameScanner
	// isPingDue is set while a PING waits for the end of a frame.
	isPingDue bool

	mutex sync.Mutex
	// The ACK of the PING in flight closes current. The callers that have arrived since then wait for next.
	current, next chan struct{}
}

// localAddress carries the connection to the handlers of its calls.
type localAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

// requestPing returns a channel that is closed at the ACK of a PING that is sent after the call.
func (c *connection) requestPing() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next == nil {
		c.next = make(chan struct{})
	}
	acknowledged := c.next
	if c.current == nil {
		c.startNextPingLocked()
	}
	return acknowledged
}

func (c *connection) finishPing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != nil {
		close(c.current)
		c.startNextPingLocked()
	}
}

func (c *connection) startNextPingLocked() {
	c.current, c.next = c.next, nil
	if c.current != nil {
		go c.sendPing()
	}
}

func (c *connection) sendPing() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.isPingDue = !c.output.isBetweenFrames()
	if !c.isPingDue {
		// A failure also ends the gRPC transport, which cancels the waiting calls.
		_, _ = c.Conn.Write(pingFrame)
	}
}

// Read reports an ACK at the call after the one that returned it. The gRPC server reads again only when it has
// handled every complete frame, so a reset that precedes the ACK has cancelled its call by then.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.hasAcknowledgement {
		c.hasAcknowledgement = false
		c.finishPing()
	}
	byteCount, err := c.Conn.Read(buffer)
	for data := buffer[:byteCount]; len(data) > 0; {
		data = data[c.input.scanFrame(data):]
		if c.input.isBetweenFrames() && c.input.isPingAcknowledgement() {
			c.hasAcknowledgement = true
		}
	}
	return byteCount, err
}

// Write inserts a PING that is due at the first frame boundary.
func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	output := data
	for offset := 0; offset < len(data); {
		offset += c.output.scanFrame(data[offset:])
		if c.isPingDue && c.output.isBetweenFrames() {
			c.isPingDue = false
			output = slices.Concat(data[:offset], pingFrame, data[offset:])
		}
	}
	byteCount, err := c.Conn.Write(output)
	return min(byteCount, len(data)), err
}
