package filecache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// ownerFileName holds a description of the lock's holder, for the error of the next process.
const ownerFileName = "owner"

// ErrDirectoryInUse reports a cache directory that another process has locked.
var ErrDirectoryInUse = errors.New("the cache directory is in use")

// directoryLock is the state of LockDirectory.
type directoryLock struct {
	mutex  sync.Mutex
	nodeID string
	// directory is nil unless the lock is held.
	directory *os.File
}

// LockDirectory reserves the cache's directory until unlock is called or the process ends. Two processes in one
// directory would truncate each other's mapped files. The lock is on the directory itself, so it needs no free space.
func (c *Cache) LockDirectory(nodeID string) (unlock func(), err error) {
	c.lock.mutex.Lock()
	defer c.lock.mutex.Unlock()
	directory, err := c.openLockedDirectory(nodeID)
	if err != nil {
		return nil, err
	}
	c.lock.nodeID, c.lock.directory = nodeID, directory
	return func() {
		c.lock.mutex.Lock()
		defer c.lock.mutex.Unlock()
		_ = c.lock.directory.Close()
		c.lock.directory = nil
	}, nil
}

// restoreDirectory creates the directory again if it was removed, and moves the lock to a directory that has
// replaced the locked one.
func (c *Cache) restoreDirectory() error {
	c.lock.mutex.Lock()
	defer c.lock.mutex.Unlock()
	if err := os.MkdirAll(c.directory, 0o700); err != nil || c.lock.directory == nil {
		return err
	}
	current, err := os.Stat(c.directory)
	if err != nil {
		return err
	}
	if locked, err := c.lock.directory.Stat(); err == nil && os.SameFile(current, locked) {
		return nil
	}
	directory, err := c.openLockedDirectory(c.lock.nodeID)
	if err != nil {
		return err
	}
	c.logger.Warn("the cache directory was removed; continuing in a new one", "directory", c.directory)
	_ = c.lock.directory.Close()
	c.lock.directory = directory
	return nil
}

func (c *Cache) openLockedDirectory(nodeID string) (*os.File, error) {
	directory, err := os.Open(c.directory)
	if err != nil {
		return nil, fmt.Errorf("open the cache directory: %w", err)
	}
	ownerPath := filepath.Join(c.directory, ownerFileName)
	err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if err == nil {
		owner := fmt.Appendf(nil, "node %s, process %d", nodeID, os.Getpid())
		_ = os.WriteFile(ownerPath, owner, 0o600) // The disk may be full.
		return directory, nil
	}
	_ = directory.Close()
	if !errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("lock the cache directory %s: %w", c.directory, err)
	}
	owner, _ := os.ReadFile(ownerPath)
	return nil, fmt.Errorf("%w: %s is locked by %q; give each node its own --cache-dir",
		ErrDirectoryInUse, c.directory, owner)
}
