package rawsocket

import (
	"slices"
	"sync"
	"sync/atomic"
)

// backlog holds the data that the socket's buffer has not taken. A goroutine drains it.
type backlog struct {
	// byteCount includes the chunk that is being written. It changes under mutex.
	byteCount atomic.Int64

	mutex   sync.Mutex
	drained sync.Cond
	chunks  [][]byte
	err     error
}

// EnableBacklog makes every later Write return without waiting. The caller bounds the backlog.
func (c *Conn) EnableBacklog() {
	c.backlog = &backlog{}
	c.backlog.drained.L = &c.backlog.mutex
}

// GetBacklogBytes returns the number of written bytes that the socket has not yet taken. It requires EnableBacklog.
func (c *Conn) GetBacklogBytes() int { return int(c.backlog.byteCount.Load()) }

// WaitForBacklog returns when the backlog is at most maxBytes or the connection has failed.
func (c *Conn) WaitForBacklog(maxBytes int) {
	if c.GetBacklogBytes() <= maxBytes {
		return
	}
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	for c.GetBacklogBytes() > maxBytes && c.backlog.err == nil {
		c.backlog.drained.Wait()
	}
}

func (c *Conn) writeWithBacklog(data []byte) (int, error) {
	b := c.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	writtenCount := 0
	if b.err == nil && b.byteCount.Load() == 0 {
		writtenCount, b.err = c.writeData(data, false)
		if b.err == nil && writtenCount < len(data) {
			go c.drainBacklog()
		}
	}
	if b.err != nil {
		return writtenCount, b.err
	}
	if rest := data[writtenCount:]; len(rest) > 0 {
		b.chunks = append(b.chunks, slices.Clone(rest))
		b.byteCount.Add(int64(len(rest)))
	}
	return len(data), nil
}

func (c *Conn) drainBacklog() {
	b := c.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for len(b.chunks) > 0 && b.err == nil {
		chunk := b.chunks[0]
		b.chunks[0], b.chunks = nil, b.chunks[1:]
		b.mutex.Unlock()
		_, err := c.writeData(chunk, true)
		b.mutex.Lock()
		b.err = err
		b.byteCount.Add(-int64(len(chunk)))
		b.drained.Broadcast()
	}
	b.chunks = nil
	if b.err != nil {
		_ = c.Close()
	}
}
