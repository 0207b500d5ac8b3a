package shard

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"weak"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// sharedFile is a mapped file with one reference for each fileSet that holds it.
type sharedFile struct {
	*filecache.File
	references atomic.Int32
}

// fileSet is the files of one manifest. The replica holds a reference while the set is current, and
// so does each acquired view.
type fileSet struct {
	byKey      map[string]*sharedFile
	references atomic.Int64
	// spilled is the files of the tail beside these segments, or nil until the load has selected that.
	spilled *spillFiles
}

// Opening a file below smallFileBytes waits for the store's latency instead of using a processor, so
// smallFilesPerSlot of them count as one towards the concurrency.
const smallFileBytes, smallFilesPerSlot = 256 << 10, 8

// openFileSet returns the files of references with a reference count of 1. It opens only those
// that previous, which may be nil, does not hold. The caller holds a reference to previous.
func openFileSet(
	ctx context.Context,
	opener filecache.Opener,
	references []*seguepb.FileReference,
	previous *fileSet,
	concurrency int,
) (*fileSet, error) {
	set := &fileSet{byKey: make(map[string]*sharedFile, len(references))}
	set.references.Store(1)
	group, ctx := errgroup.WithContext(ctx)
	slots := semaphore.NewWeighted(int64(concurrency) * smallFilesPerSlot)
	for _, reference := range references {
		key := reference.GetKey()
		if set.byKey[key] != nil {
			continue
		}
		file := &sharedFile{}
		if previous != nil && previous.byKey[key] != nil {
			file = previous.byKey[key]
		} else {
			group.Go(func() (err error) {
				weight := int64(min(1+reference.GetSizeBytes()/smallFileBytes, smallFilesPerSlot))
				if err := slots.Acquire(ctx, weight); err != nil {
					return err
				}
				defer slots.Release(weight)
				if file.File, err = opener.Open(ctx, reference, nil); err != nil {
					return fmt.Errorf("open %s: %w", key, err)
				}
				return nil
			})
		}
		file.references.Add(1)
		set.byKey[key] = file
	}
	if err := group.Wait(); err != nil {
		set.closeFiles()
		return nil, err
	}
	return set, nil
}

func (s *fileSet) getData(reference *seguepb.FileReference) []byte {
	return s.byKey[reference.GetKey()].Data
}

// tryAcquire adds a reference unless the last one has been released.
func (s *fileSet) tryAcquire() bool {
	for count := s.references.Load(); count > 0; count = s.references.Load() {
		if s.references.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (s *fileSet) release() {
	switch count := s.references.Add(-1); {
	case count == 0:
		// Unmapping a large file takes milliseconds, and the last reference can be a search's.
		go s.closeFiles()
	case count < 0:
		panic("shard: a view was released more often than it was acquired")
	}
}

// retainTail keeps the files of t open for as long as the set.
func (s *fileSet) retainTail(t *tail) {
	s.spilled = t.files
	s.spilled.references.Add(1)
}

func (s *fileSet) closeFiles() {
	s.spilled.release()
	for _, file := range s.byKey {
		if file.references.Add(-1) == 0 && file.File != nil {
			file.Close()
		}
	}
}

// CodebookCache shares decoded codebooks between replicas. It keeps a codebook only while a replica
// uses it.
type CodebookCache struct {
	mutex sync.Mutex
	byKey map[string]weak.Pointer[ivf.Codebook]
}

// NewCodebookCache returns an empty cache.
func NewCodebookCache() *CodebookCache {
	return &CodebookCache{byKey: map[string]weak.Pointer[ivf.Codebook]{}}
}

// decode returns the codebook in data, which is the file at key.
func (c *CodebookCache) decode(key string, data []byte) (*ivf.Codebook, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.byKey[key].Value(); cached != nil {
		return cached, nil
	}
	stored, err := codebook.Decode(data)
	if err != nil {
		return nil, err
	}
	decoded := ivf.NewCodebook(stored)
	maps.DeleteFunc(c.byKey, func(_ string, entry weak.Pointer[ivf.Codebook]) bool { return entry.Value() == nil })
	c.byKey[key] = weak.Make(decoded)
	return decoded, nil
}
