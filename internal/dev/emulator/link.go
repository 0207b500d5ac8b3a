package emulator

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQuantumBytes = 1 << 20
	minQuantumBytes = 16 << 10
	// linkBurst is the idle time that the link credits, so that late wake-ups do not lower its rate.
	linkBurst       = 10 * time.Millisecond
	connectionBurst = 2 * time.Millisecond
)

// link is a first-in, first-out queue in front of a fixed bandwidth. A transfer has one quantum in the
// queue at a time, so a small request waits for one quantum of every concurrent large transfer.
type link struct {
	bytesPerSecond, connectionBytesPerSecond atomic.Int64
	receivedBytes, sentBytes                 atomic.Uint64

	mutex sync.Mutex
	// idleAt is when the queue becomes empty.
	idleAt time.Time
}

func (l *link) setRate(bytesPerSecond int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bytesPerSecond.Swap(bytesPerSecond) != bytesPerSecond {
		l.idleAt = time.Now()
	}
}

func (l *link) getQuantum() int64 {
	if rate := l.bytesPerSecond.Load(); rate > 0 {
		return min(max(rate/256, minQuantumBytes), maxQuantumBytes)
	}
	return maxQuantumBytes
}

// transferBytes returns when byteCount bytes have passed the link.
func (l *link) transferBytes(byteCount int64) {
	rate := l.bytesPerSecond.Load()
	if rate == 0 {
		return
	}
	l.mutex.Lock()
	if earliest := time.Now().Add(-linkBurst); l.idleAt.Before(earliest) {
		l.idleAt = earliest
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(byteCount) / float64(rate) * float64(time.Second)))
	finishAt := l.idleAt
	l.mutex.Unlock()
	time.Sleep(time.Until(finishAt))
}

type linkListener struct {
	net.Listener
	link *link
}

func (l linkListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &linkConnection{Conn: connection, link: l.link}, nil
}

// linkConnection charges its traffic to a link. One goroutine reads and writes it.
type linkConnection struct {
	net.Conn
	link *link
	// unchargedBytes were transferred but have not passed the link; negative if charged in advance.
	unchargedBytes int64
	// idleAt is when the charged bytes have passed the connection's own limit.
	idleAt time.Time
}

func (c *linkConnection) addTraffic(byteCount int) {
	if c.unchargedBytes += int64(byteCount); c.unchargedBytes >= c.link.getQuantum() {
		c.queueBytes(0)
	}
}

// queueBytes queues the uncharged bytes and the first quantum of a response of responseBytes.
func (c *linkConnection) queueBytes(responseBytes int64) {
	advance := min(responseBytes, c.link.getQuantum())
	byteCount, startTime := max(c.unchargedBytes+advance, 0), time.Now()
	c.link.transferBytes(byteCount)
	c.unchargedBytes = -advance
	if rate := c.link.connectionBytesPerSecond.Load(); rate > 0 {
		// The credit covers the time that the bytes took to arrive, and late wake-ups.
		if earliest := startTime.Add(-connectionBurst); c.idleAt.Before(earliest) {
			c.idleAt = earliest
		}
		c.idleAt = c.idleAt.Add(time.Duration(float64(byteCount) / float64(rate) * float64(time.Second)))
		time.Sleep(time.Until(c.idleAt))
	}
}

func (c *linkConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(int64(len(buffer)), c.link.getQuantum())])
	c.link.receivedBytes.Add(uint64(count))
	c.addTraffic(count)
	return count, err
}

func (c *linkConnection) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		count := min(len(data)-total, int(c.link.getQuantum()))
		c.addTraffic(count)
		c.link.sentBytes.Add(uint64(count))
		count, err = c.Conn.Write(data[total : total+count])
		total += count
	}
	return total, err
}

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// ReadFrom sends a response body in large writes, bypassing the HTTP server's 4 KiB buffer.
func (c *linkConnection) ReadFrom(source io.Reader) (int64, error) {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c}, struct{ io.Reader }{source}, buffer[:])
}
