// Package framed carries length-prefixed messages between a proxy and a query node. It shares the
// internal port, the node token and the TLS settings with gRPC, but has no goroutine between its
// callers and the socket: a sender writes without waiting, and a receiver handles what it has read.
// docs/internals/read-path.md specifies the protocol.
package framed

import (
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	// MaxFrameBytes bounds one message.
	MaxFrameBytes = 256 << 20

	headerBytes = 4
	// A receive buffer doubles whenever a read fills it. A buffer above maxRetainedBytes is freed when empty.
	minBufferBytes   = 4 << 10
	maxRetainedBytes = 256 << 10

	// Each side sends an empty frame per keepaliveInterval, and closes the connection after
	// maxSilentIntervals without a received byte.
	keepaliveInterval  = 5 * time.Second
	maxSilentIntervals = 3
)

// ErrFrameTooLarge reports a frame above the limit.
var ErrFrameTooLarge = errors.New("frame too large")

// Conn is an authenticated connection. One goroutine receives; any may send.
type Conn struct {
	socket *rawsocket.Conn
	// stream is socket, or TLS on top of it.
	stream net.Conn
	closed atomic.Bool
	// peerFeatures and peerRelease are constant after the handshake.
	peerFeatures feature.Set
	peerRelease  string

	receiver        receiver
	silentIntervals atomic.Int32

	mutex          sync.Mutex
	pending, spare []byte
	// isFlushing marks a Flush in progress, which writes again if isFlushRequested is set meanwhile.
	isFlushing, isFlushRequested bool
}

// GetPeerFeatures returns the features that the server has stated in the handshake.
func (c *Conn) GetPeerFeatures() feature.Set { return c.peerFeatures }

// GetPeerRelease returns ReadHandshake.release of the server.
func (c *Conn) GetPeerRelease() string { return c.peerRelease }

// GetSocket returns the TCP connection, for rawsocket.Poller.
func (c *Conn) GetSocket() *rawsocket.Conn { return c.socket }

// SetLargeFrameFilter must precede the first ReceiveFrames, which calls filter.
func (c *Conn) SetLargeFrameFilter(filter LargeFrameFilter) { c.receiver.filter = filter }

// SetKeepaliveObserver must precede the first ReceiveFrames, which calls observe for each Keepalive.
func (c *Conn) SetKeepaliveObserver(observe func()) { c.receiver.observeKeepalive = observe }

// Keepalive is the empty message, which ReceiveFrames does not return.
type Keepalive struct{}

// AppendBinary implements encoding.BinaryAppender.
func (Keepalive) AppendBinary(buffer []byte) ([]byte, error) { return buffer, nil }

// ReceiveFrames waits for at least one frame and returns all that have arrived. They are valid until
// the next call.
func (c *Conn) ReceiveFrames() ([][]byte, error) {
	for {
		if frames, err := c.receiver.takeFrames(); len(frames) > 0 || err != nil {
			return frames, err
		}
		if err := c.receiver.fillBuffer(c.stream); err != nil {
			return nil, err
		}
		c.silentIntervals.Store(0)
	}
}

// QueueFrame adds a frame with the encoding of message. The next Flush sends it.
func (c *Conn) QueueFrame(message encoding.BinaryAppender) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	start := len(c.pending)
	buffer, err := message.AppendBinary(append(c.pending, 0, 0, 0, 0))
	frameBytes := len(buffer) - start - headerBytes
	if err != nil {
		return err
	} else if frameBytes > MaxFrameBytes {
		return fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameTooLarge, frameBytes, MaxFrameBytes)
	}
	binary.LittleEndian.PutUint32(buffer[start:], uint32(frameBytes))
	c.pending = buffer
	return nil
}

// Flush sends the queued frames without waiting for the peer. A failure closes the connection.
func (c *Conn) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFlushRequested = true; c.isFlushing {
		return
	}
	for c.isFlushing = true; c.isFlushRequested && len(c.pending) > 0; {
		data := c.pending
		c.pending, c.spare, c.isFlushRequested = c.spare, nil, false
		c.mutex.Unlock()
		if _, err := c.stream.Write(data); err != nil {
			c.Close()
		}
		c.mutex.Lock()
		if cap(data) <= maxRetainedBytes {
			c.spare = data[:0]
		}
	}
	c.isFlushing = false
}

// GetBacklogBytes returns the number of flushed bytes that the socket has not yet taken.
func (c *Conn) GetBacklogBytes() int { return c.socket.GetBacklogBytes() }

// WaitForBacklog returns when the backlog is at most maxBytes or the connection has failed.
func (c *Conn) WaitForBacklog(maxBytes int) { c.socket.WaitForBacklog(maxBytes) }

// Close discards unsent frames and makes ReceiveFrames fail.
func (c *Conn) Close() {
	c.closed.Store(true)
	_ = c.socket.Close()
}

func (c *Conn) scheduleKeepalive() {
	time.AfterFunc(keepaliveInterval, func() {
		if c.sendKeepalive() {
			c.scheduleKeepalive()
		}
	})
}

// sendKeepalive reports whether the connection stays open. It counts intervals instead of reading the
// clock, so that a process that was paused does not attribute the silence to its peer.
func (c *Conn) sendKeepalive() bool {
	if c.closed.Load() || c.silentIntervals.Add(1) > maxSilentIntervals {
		c.Close()
		return false
	}
	_ = c.QueueFrame(Keepalive{}) // Its encoding cannot fail.
	c.Flush()
	return true
}
