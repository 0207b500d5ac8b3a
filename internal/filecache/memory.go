package filecache

import (
	"os"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// firstRefinedSegmentVersion is the first segment version whose indexes rank without the float32 vectors,
// so that a search reads only those of its results.
const firstRefinedSegmentVersion = 2

// shouldEvictAfterCheck reports whether the file's pages should leave the page cache once they are
// verified. They would otherwise displace the indexes, which every search reads.
func (c *Cache) shouldEvictAfterCheck(reference *seguepb.FileReference) bool {
	isRarelyRead := format.Kind(reference.GetKind()) == format.KindSegment && reference.GetVersion() >= firstRefinedSegmentVersion
	return isRarelyRead && uint64(max(c.storedBytes.Load(), c.openBytes.Load())) > c.memoryLimitBytes/4*3
}

// measureStoredBytes sets storedBytes, which tells a restarted node that its files exceed its memory
// before it has opened them.
func (c *Cache) measureStoredBytes() {
	files, _ := os.ReadDir(c.directory) // An unreadable directory holds nothing that a node could open.
	var totalBytes int64
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			totalBytes += info.Size()
		}
	}
	c.storedBytes.Store(totalBytes)
}
