package filecache

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// entry is an object that is open or being opened.
type entry struct {
	cache     *Cache
	key, path string
	// sizeBytes is the entry's part of Cache.openBytes.
	sizeBytes int64
	// intact ends, with an ErrDamaged as its cause, when the entry is found damaged.
	intact    context.Context
	endIntact context.CancelCauseFunc

	// loadSlot serializes loading, and guards data until it is set.
	loadSlot chan struct{}
	data     []byte

	deriveMutex sync.Mutex
	derived     map[any][]byte

	// Cache.mutex guards the remaining fields. mappings has data, then the files of derived.
	mappings       []*mapping
	referenceCount int
	removeOnClose  bool
}

func (e *entry) addMapping(mapped *mapping) {
	mapped.extents = make([]atomic.Pointer[extent], countChunks(len(mapped.data)))
	e.cache.resources.countMapping(mapped, 1)
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	e.mappings = append(e.mappings, mapped)
}

func (e *entry) listMappings() []*mapping {
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	return e.mappings
}

// tryAcquire adds a reference unless the last one has been released.
func (e *entry) tryAcquire() bool {
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	if e.referenceCount == 0 {
		return false
	}
	e.referenceCount++
	return true
}

func (e *entry) release() {
	c := e.cache
	c.mutex.Lock()
	e.referenceCount--
	// The path of a damaged entry may belong to a new one.
	isLast, ownsPath := e.referenceCount == 0, c.entries[e.path] == e
	if isLast && ownsPath {
		delete(c.entries, e.path)
	}
	c.mutex.Unlock()
	if !isLast {
		return
	}
	c.openBytes.Add(-e.sizeBytes)
	for _, mapped := range e.mappings {
		c.residency.removeMapping(mapped)
		c.resources.countMapping(mapped, -1)
		mapped.close()
	}
	// Errors are ignored: the file is absent if it was held in anonymous memory.
	switch {
	case e.data == nil || !ownsPath:
	case e.removeOnClose:
		removeFile(e.path)
	default:
		_ = os.Chtimes(e.path, time.Time{}, time.Now())
		_ = os.Chtimes(getChecksumsPath(e.path), time.Time{}, time.Now())
	}
}
