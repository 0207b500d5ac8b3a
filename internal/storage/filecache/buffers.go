package filecache

import (
	"sync"
	"time"
)

// bufferRetention is the time without a download after which the free buffers are unmapped.
const bufferRetention = 3 * time.Second

// bufferPool holds buffers of partBytes outside the Go heap. An idle process collects no garbage for
// minutes, so a sync.Pool would keep them that long.
type bufferPool struct {
	mutex sync.Mutex
	free  [][]byte
	timer *time.Timer
}

// takeBuffer returns at least min(sizeBytes, partBytes) bytes. A small buffer is not pooled: many small files load at
// once, and RLIMIT_DATA also counts the unused pages of their buffers.
func (p *bufferPool) takeBuffer(sizeBytes int) ([]byte, error) {
	if sizeBytes <= partBytes/2 {
		return mapPages(nil, max(sizeBytes, 1))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return mapPages(nil, partBytes)
	}
	buffer := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return buffer, nil
}

func (p *bufferPool) returnBuffer(buffer []byte) {
	if len(buffer) < partBytes {
		unmapPages(buffer)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.free = append(p.free, buffer); p.timer == nil {
		p.timer = time.AfterFunc(bufferRetention, p.unmapFreeBuffers)
	} else {
		p.timer.Reset(bufferRetention)
	}
}

func (p *bufferPool) unmapFreeBuffers() {
	p.mutex.Lock()
	free := p.free
	p.free = nil
	p.mutex.Unlock()
	for _, buffer := range free {
		unmapPages(buffer)
	}
}
