// Package filecache keeps verified copies of immutable objects on local disk and maps them into memory.
// The disk is only a cache: a missing or damaged file is downloaded again, and a file that the disk
// cannot hold is kept in anonymous memory, up to a limit. WatchFiles keeps verifying the open files,
// and a Group tells their users of damage. A Range that is read often can be resident, and then needs no verification.
package filecache

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const fileSuffix = ".segue"

// Cache is safe for concurrent use.
type Cache struct {
	directory string
	store     objstore.Store
	logger    *slog.Logger
	created   time.Time
	buffers   bufferPool
	// downloadBytes bounds the bytes of the parts that are being downloaded.
	downloadBytes atomic.Pointer[semaphore.Weighted]
	// loadDownloads replaces downloadBytes for first loads, unless it is nil.
	loadDownloads atomic.Pointer[loadDownloadLimit]

	// GetMemoryUsage can be replaced before the first Open.
	GetMemoryUsage func() memory.Usage
	// storedBytes is the last measured size of the directory, and openBytes that of the entries.
	storedBytes, openBytes atomic.Int64
	// anonymousBytes is the size of the files that are held in memory.
	anonymousBytes atomic.Int64
	lock           directoryLock
	residency      Residency
	cold           coldState
	resources      kernelResources
	// hasWarnedOfDescriptors is set by the first file that limitDescriptors closes.
	hasWarnedOfDescriptors atomic.Bool

	mutex sync.Mutex
	// entries holds the files that are open or being opened, by path.
	entries map[string]*entry
}

// File is an open, verified object.
type File struct {
	// Data is read-only, and valid until Close.
	Data    []byte
	entry   *entry
	release func()
}

// Close releases the mapping. Later calls do nothing.
func (f *File) Close() { f.release() }

// New returns a cache in directory, which it creates.
func New(directory string, store objstore.Store, logger *slog.Logger) (*Cache, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the cache directory: %w", err)
	}
	c := &Cache{
		directory: directory, store: store, logger: logger, created: time.Now(),
		GetMemoryUsage: new(memory.Monitor).GetUsage, entries: map[string]*entry{},
	}
	c.residency.cache = c
	c.resources.setLimits(readDescriptorLimit(), readMappingLimit)
	c.LimitDownloads(math.MaxInt32)
	c.measureStoredBytes()
	return c, nil
}

// LimitDownloads bounds the concurrent downloads of all files to the bytes of partCount full parts, and
// at least one. Several small files share the bytes of one part.
func (c *Cache) LimitDownloads(partCount int) {
	c.downloadBytes.Store(semaphore.NewWeighted(int64(max(partCount, 1)) * partBytes))
}

// loadDownloadLimit has the bytes of partCount parts.
type loadDownloadLimit struct {
	bytes     *semaphore.Weighted
	partCount int
}

// LimitLoadDownloads gives the downloads whose context has a preempt.Pool a limit of their own: partsPerLoadGoroutine
// parts for each goroutine that the pool allows, and at most maxPartCount. So a long first load delays no other file.
func (c *Cache) LimitLoadDownloads(maxPartCount int) {
	partCount := max(maxPartCount, 1)
	c.loadDownloads.Store(&loadDownloadLimit{semaphore.NewWeighted(int64(partCount) * partBytes), partCount})
}

// selectDownloadLimit returns the limit for a part of length bytes, and the part's weight in it.
func (c *Cache) selectDownloadLimit(ctx context.Context, length int) (limit *semaphore.Weighted, weight int64) {
	pool, loads := preempt.GetPool(ctx), c.loadDownloads.Load()
	if pool == nil || loads == nil {
		return c.downloadBytes.Load(), int64(length)
	}
	allowedCount := min(partsPerLoadGoroutine*max(pool.GetLimit(), 1), loads.partCount)
	return loads.bytes, int64(length) * int64(loads.partCount) / int64(allowedCount)
}

// GetOpenBytes returns the size of the files that are open or being opened.
func (c *Cache) GetOpenBytes() int64 { return c.openBytes.Load() }

func (c *Cache) getPath(reference *seguepb.FileReference) string {
	keyHash := sha256.Sum256([]byte(reference.GetKey()))
	return filepath.Join(c.directory, fmt.Sprintf("%x-%08x%s", keyHash[:16], reference.GetChecksum(), fileSuffix))
}

// Open maps the object, downloading it first if needed, and verifies its size and checksum. pacer may
// be nil. It returns objstore.ErrNotFound or format.ErrCorrupt if the bucket's copy is absent or damaged.
func (c *Cache) Open(ctx context.Context, reference *seguepb.FileReference, pacer objstore.Pacer) (*File, error) {
	path := c.getPath(reference)
	c.mutex.Lock()
	opened := c.entries[path]
	if opened == nil {
		opened = &entry{
			cache:     c,
			key:       reference.GetKey(),
			path:      path,
			sizeBytes: int64(min(reference.GetSizeBytes(), maxFileBytes)),
			loadSlot:  make(chan struct{}, 1),
			derived:   map[any][]byte{},
		}
		opened.intact, opened.endIntact = context.WithCancelCause(context.Background())
		c.entries[path] = opened
		c.openBytes.Add(opened.sizeBytes)
	}
	opened.referenceCount++
	opened.removeOnClose = false
	c.mutex.Unlock()
	release := sync.OnceFunc(opened.release)

	select {
	case opened.loadSlot <- struct{}{}:
		defer func() { <-opened.loadSlot }()
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
	if opened.data == nil {
		mapped, err := c.load(ctx, path, reference, pacer)
		if err != nil {
			release()
			return nil, fmt.Errorf("open %s: %w", reference.GetKey(), err)
		}
		opened.data = mapped.data
		c.limitDescriptors(mapped)
		opened.addMapping(mapped)
		// checkLeases has missed a break during the verification.
		if err := mapped.checkLease(); err != nil {
			_ = opened.markDamaged(err)
		}
	}
	if err := opened.completeVerification(ctx); err != nil {
		release()
		if errors.Is(err, ErrDamaged) {
			// The path now gets a new entry, which replaces the file.
			return c.Open(ctx, reference, pacer)
		}
		return nil, err
	}
	return &File{Data: opened.data, entry: opened, release: release}, nil
}

// Fetch puts the object on disk, where it stays until Remove or RemoveUnused. It also stays open for retention,
// so that an Open in that time neither verifies nor maps it again.
func (c *Cache) Fetch(
	ctx context.Context, reference *seguepb.FileReference, pacer objstore.Pacer, retention time.Duration,
) error {
	file, err := c.Open(ctx, reference, pacer)
	if err != nil {
		return err
	}
	if retention == 0 {
		file.Close()
		return nil
	}
	retained, cancel := context.WithTimeout(file.entry.intact, retention)
	context.AfterFunc(retained, func() {
		cancel()
		file.Close()
	})
	return nil
}

// Remove deletes the object's copy now, or after the last Close if it is open.
func (c *Cache) Remove(reference *seguepb.FileReference) {
	path := c.getPath(reference)
	c.mutex.Lock()
	opened := c.entries[path]
	if opened != nil {
		opened.removeOnClose = true
	}
	c.mutex.Unlock()
	if opened == nil {
		removeFile(path)
	}
}

// RemoveUnused deletes the files that have not been open for maxAge. It deletes nothing in the first
// maxAge of the process, so that a restarted node finds the files of its shards.
func (c *Cache) RemoveUnused(maxAge time.Duration) error {
	defer c.measureStoredBytes()
	if time.Since(c.created) < maxAge {
		return nil
	}
	files, err := os.ReadDir(c.directory)
	for _, file := range files {
		name, _, isCacheFile := strings.Cut(file.Name(), fileSuffix)
		c.mutex.Lock()
		isOpen := c.entries[filepath.Join(c.directory, name+fileSuffix)] != nil
		c.mutex.Unlock()
		if info, err := file.Info(); err == nil && isCacheFile && !isOpen && time.Since(info.ModTime()) >= maxAge {
			_ = os.Remove(filepath.Join(c.directory, file.Name()))
		}
	}
	return err
}
