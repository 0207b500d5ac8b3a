package filecache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ownerFileName holds a description of the lock's holder, for the error of the next process.
const ownerFileName = "owner"

// ErrDirectoryInUse reports a cache directory that another process has locked.
var ErrDirectoryInUse = errors.New("the cache directory is in use")

// LockDirectory reserves the cache's directory until unlock is called or the process ends. Two processes in one
// directory would truncate each other's mapped files. The lock is on the directory itself, so it needs no free space.
func (c *Cache) LockDirectory(nodeID string) (unlock func(), err error) {
	directory, err := os.Open(c.directory)
	if err != nil {
		return nil, fmt.Errorf("open the cache directory: %w", err)
	}
	unlock = func() { _ = directory.Close() }
	ownerPath := filepath.Join(c.directory, ownerFileName)
	err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if err == nil {
		owner := fmt.Appendf(nil, "node %s, process %d", nodeID, os.Getpid())
		_ = os.WriteFile(ownerPath, owner, 0o600) // The disk may be full.
		return unlock, nil
	}
	unlock()
	if !errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("lock the cache directory %s: %w", c.directory, err)
	}
	owner, _ := os.ReadFile(ownerPath)
	return nil, fmt.Errorf("%w: %s is locked by %q; give each node its own --cache-dir",
		ErrDirectoryInUse, c.directory, owner)
}
