package filecache

import (
	"os"
	"path/filepath"
	"syscall"
)

// ProbeDisk returns when the disk has completed or refused a small write. It overwrites the first byte of the owner
// file with the same value, so it allocates nothing and waits for the data of no other file.
func (c *Cache) ProbeDisk() {
	file, err := os.OpenFile(filepath.Join(c.directory, ownerFileName), os.O_RDWR|syscall.O_DSYNC, 0)
	if err != nil {
		return
	}
	defer file.Close()
	// A disk that fails is no stalled one: the cache then keeps its files in memory.
	firstByte := make([]byte, 1)
	_, _ = file.ReadAt(firstByte, 0)
	_, _ = file.WriteAt(firstByte, 0)
}
