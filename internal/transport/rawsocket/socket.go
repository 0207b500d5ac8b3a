// Package rawsocket reads and writes TCP connections with as few thread wakeups as the Go runtime allows.
//
// The first ordinary system call after an idle period wakes the runtime's monitor thread, which then
// polls every 20 µs. A server that idles between requests pays that for each request. A call on a
// non-blocking socket cannot block, so this package does not announce it (journal/search/read-transport.md).
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// maxTransferBytes bounds one system call, which the runtime cannot preempt.
const maxTransferBytes = 256 << 10

// Conn is a TCP connection for one reading and one writing goroutine at a time.
type Conn struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
	// backlog is set by EnableBacklog, and reader by Serve.
	backlog *backlog
	reader  atomic.Pointer[coroutineReader]
	// firstByteTime is nil until Read returns a byte.
	firstByteTime atomic.Pointer[time.Time]
}

// transfer holds the arguments and results of one direction, so that a call allocates no closure.
type transfer struct {
	buffer    []byte
	byteCount int
	err       error
	mayWait   bool
	attempt   func(descriptor uintptr) (isDone bool)
}

func (t *transfer) bindCall(call func(descriptor uintptr, buffer []byte) (int, error)) {
	t.attempt = func(descriptor uintptr) bool {
		for t.err = syscall.EINTR; errors.Is(t.err, syscall.EINTR); {
			t.byteCount, t.err = call(descriptor, t.buffer)
		}
		return !t.mayWait || !errors.Is(t.err, syscall.EAGAIN)
	}
}

// New wraps connection, which must expose its descriptor.
func New(connection net.Conn) (*Conn, error) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return nil, errors.New("the connection has no socket descriptor")
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: connection, raw: raw}
	c.read.bindCall(readSocket)
	c.write.bindCall(writeSocket)
	return c, nil
}

// Read implements io.Reader.
func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	buffer = buffer[:min(len(buffer), maxTransferBytes)]
	if reader := c.reader.Load(); reader != nil {
		return reader.read(buffer)
	}
	c.read.buffer, c.read.mayWait = buffer, true
	err := c.raw.Read(c.read.attempt)
	switch c.read.buffer = nil; {
	case err != nil:
		return 0, err
	case c.read.err != nil:
		return 0, os.NewSyscallError("read", c.read.err)
	case c.read.byteCount == 0:
		return 0, io.EOF
	}
	if c.firstByteTime.Load() == nil {
		c.firstByteTime.Store(new(time.Now()))
	}
	return c.read.byteCount, nil
}

// GetFirstByteTime returns when Read first returned a byte after ResetFirstByteTime, or nil. Serve sets no time.
func (c *Conn) GetFirstByteTime() *time.Time { return c.firstByteTime.Load() }

// ResetFirstByteTime makes the next byte the first one.
func (c *Conn) ResetFirstByteTime() { c.firstByteTime.Store(nil) }

// Write implements io.Writer.
func (c *Conn) Write(data []byte) (int, error) {
	if c.backlog != nil {
		return c.writeWithBacklog(data)
	}
	return c.writeData(data, true)
}

// Close implements io.Closer. During Serve it does not wait, since its caller may be the reader.
func (c *Conn) Close() error {
	if c.reader.Load() == nil {
		return c.Conn.Close()
	}
	go c.Conn.Close()
	return nil
}

// CloseWrite ends the output. It does not wait for the backlog.
func (c *Conn) CloseWrite() error {
	var shutdownError error
	err := c.raw.Control(func(descriptor uintptr) {
		shutdownError = syscall.Shutdown(int(descriptor), syscall.SHUT_WR)
	})
	return errors.Join(err, shutdownError)
}

func (c *Conn) writeData(data []byte, mayWait bool) (writtenCount int, err error) {
	for writtenCount < len(data) {
		c.write.buffer, c.write.mayWait = data[writtenCount:min(len(data), writtenCount+maxTransferBytes)], mayWait
		err := c.raw.Write(c.write.attempt)
		switch c.write.buffer = nil; {
		case err != nil:
			return writtenCount, err
		case errors.Is(c.write.err, syscall.EAGAIN):
			return writtenCount, nil
		case c.write.err != nil:
			return writtenCount, os.NewSyscallError("write", c.write.err)
		}
		writtenCount += c.write.byteCount
	}
	return writtenCount, nil
}

// PeekByte waits for the next byte and leaves it in the socket.
func (c *Conn) PeekByte() (byte, error) {
	var buffer [1]byte
	peek := transfer{buffer: buffer[:], mayWait: true}
	peek.bindCall(func(descriptor uintptr, buffer []byte) (int, error) {
		byteCount, _, err := syscall.Recvfrom(int(descriptor), buffer, syscall.MSG_PEEK)
		return byteCount, err
	})
	if err := errors.Join(c.raw.Read(peek.attempt), peek.err); err != nil {
		return 0, err
	} else if peek.byteCount == 0 {
		return 0, io.EOF
	}
	return buffer[0], nil
}

// Wrap returns connection as a Conn, or unchanged if it has no descriptor.
func Wrap(connection net.Conn) net.Conn {
	if wrapped, err := New(connection); err == nil {
		return wrapped
	}
	return connection
}
