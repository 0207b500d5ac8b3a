package filecache

import (
	"unsafe"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// readLogRanges is the number of ranges that a ReadLog holds. Their prefetches overlap, and their bytes are still in
	// the CPU cache when they are verified.
	readLogRanges = 8
	// maxJoinedBlocks bounds a range of adjacent reads.
	maxJoinedBlocks = 64
)

// ReadLog verifies the blocks that one goroutine has read, a few reads later. Damage fails the group of the block's
// verifier. The zero value is empty.
type ReadLog struct {
	// ranges is a ring buffer of unverified blocks, whose newest entry is at lastIndex.
	ranges    [readLogRanges]blockRange
	lastIndex uint
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// AddRead records the blocks of data, which the caller has read, and verifies those that they displace. It returns the
// size of the new blocks.
func (l *ReadLog) AddRead(verifier *BlockVerifier, data []byte) (byteCount int) {
	added := verifier.findBlocks(data)
	if added.mapped == nil {
		return 0
	}
	last := &l.ranges[l.lastIndex]
	isAdjacent := added.mapped == last.mapped && uint(added.first-last.first) <= uint(last.end-last.first)
	if isAdjacent && added.end-last.first <= maxJoinedBlocks {
		blockCount := max(added.end-last.end, 0)
		last.end += blockCount
		return blockCount << added.mapped.shift
	}
	if !added.isResident() {
		added.prefetchUnreadBytes(data)
	}
	l.lastIndex = (l.lastIndex + 1) % readLogRanges
	_ = l.ranges[l.lastIndex].verifyChecksum()
	l.ranges[l.lastIndex] = added
	return (added.end - added.first) << added.mapped.shift
}

// VerifyReads verifies the remaining blocks, and empties the log.
func (l *ReadLog) VerifyReads() {
	for _, blocks := range &l.ranges {
		_ = blocks.verifyChecksum()
	}
	*l = ReadLog{}
}

// prefetchUnreadBytes starts loading what verifyChecksum reads besides data.
func (r blockRange) prefetchUnreadBytes(data []byte) {
	blocks := r.getBytes()
	offset := int(getAddress(data) - getAddress(blocks))
	simd.PrefetchValue(&r.mapped.prefixes[r.first])
	simd.PrefetchValue(&r.mapped.prefixes[min(r.end, len(r.mapped.prefixes)-1)])
	simd.Prefetch(blocks[:offset])
	simd.Prefetch(blocks[offset+len(data):])
}
