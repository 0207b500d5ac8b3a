package filecache

import (
	"os"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
)

// bufferRetention is the time without a download after which the free buffers are unmapped.
const bufferRetention = 3 * time.Second

// bufferPool holds buffers of partBytes outside the Go heap. An idle process collects no garbage for
// minutes, so a sync.Pool would keep them that long.
type bufferPool struct {
	mutex sync.Mutex
	free  [][]byte
	timer *time.Timer
	// heapBuffers has a pointer to the first byte of each taken buffer that is on the heap, as a key.
	heapBuffers sync.Map
}

// pageMapper is the type of mapPages.
type pageMapper func(file *os.File, sizeBytes int) ([]byte, error)

// allocateBuffer uses free memory of the heap if the mapping fails. The runtime never unmaps its heap, so one peak can
// exhaust RLIMIT_DATA permanently. The runtime aligns an array of partBytes to 8 KiB, which suffices for O_DIRECT.
func (p *bufferPool) allocateBuffer(sizeBytes int, mapMemory pageMapper) ([]byte, error) {
	buffer, err := mapMemory(nil, sizeBytes)
	if err == nil || !memory.HasFreeHeap(sizeBytes) {
		return buffer, err
	}
	buffer = make([]byte, sizeBytes)
	p.heapBuffers.Store(&buffer[0], true)
	return buffer, nil
}

// takeBuffer returns at least min(sizeBytes, partBytes) bytes. A small buffer is not pooled: many small files load at
// once, and RLIMIT_DATA also counts the unused pages of their buffers.
func (p *bufferPool) takeBuffer(sizeBytes int) ([]byte, error) {
	if sizeBytes <= partBytes/2 {
		return p.allocateBuffer(max(sizeBytes, 1), mapPages)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return p.allocateBuffer(partBytes, mapPages)
	}
	buffer := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return buffer, nil
}

func (p *bufferPool) returnBuffer(buffer []byte) {
	if _, isOnHeap := p.heapBuffers.LoadAndDelete(&buffer[0]); isOnHeap {
		return
	}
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
