package simd

import (
	"math"
	"runtime"
	"unsafe"
)

const (
	// blockGroups is the number of groups that a kernel scans at once. They can be from different slices.
	blockGroups = 4
	// The queue is divided into streamCount equal parts, which a kernel scans in turn. The hardware prefetcher then
	// follows that many pages at once.
	streamCount = 16
	// prefetchBytes is how far the prefetch of Scan runs ahead.
	prefetchBytes = 5120
	// A kernel starts when the queue has minQueuedGroups.
	minQueuedGroups = 1024
	// The last slice can take the queue beyond minQueuedGroups, and the kernels access a few entries after its end.
	maxQueuedGroups = minQueuedGroups + MaxSliceRows/GroupRows + 2*streamCount
)

// groupQueue has the groups of some slices, so that a kernel has no branch at the end of a slice, and few unused lanes
// for a short one. See journal/search/group-queue.md.
type groupQueue struct {
	entries [maxQueuedGroups]struct {
		address      uintptr
		base, margin float32
	}
	// A tag is the entry of ScanOutput.rows for the first row of a group. Its bit 31 - i is set if row i is in the slice.
	tags [maxQueuedGroups]uint32
}

func (l level) scanCodes(table *CodeTable, slices []CodeSlice, firstTag uint32, cutoff float32, output *ScanOutput) {
	if l == levelPortable {
		scanCodesPortable(table, slices, firstTag, cutoff, output)
		return
	}
	kernel := scanCodesAVX2
	if l == levelAVX512 {
		kernel = scanCodesAVX512
	}
	if cutoff == math.MaxFloat32 {
		// The kernels clamp a bound only after it has passed.
		cutoff = float32(math.Inf(1))
	}
	if output.queue == nil {
		output.queue = new(groupQueue)
	}
	queue, groupBytes := output.queue, 4*GroupRows*(table.wordCount+1)
	lookahead := prefetchBytes/(blockGroups*groupBytes) + 1
	for rest := slices; len(rest) > 0; {
		listedCount, groupCount := listGroupsAVX2((*byte)(unsafe.Pointer(&rest[0])), len(rest), groupBytes, firstTag,
			(*byte)(unsafe.Pointer(&queue.entries)), &queue.tags[0], minQueuedGroups)
		rest, firstTag = rest[listedCount:], firstTag+uint32(listedCount)<<rowOffsetBits
		for ; groupCount%streamCount != 0; groupCount++ {
			queue.entries[groupCount], queue.tags[groupCount] = queue.entries[groupCount-1], 0
		}
		output.reserveRows(groupCount * GroupRows)
		start := len(output.Bounds)
		passedCount := kernel(
			(*byte)(unsafe.Pointer(&queue.entries)),
			&queue.tags[0],
			groupCount/blockGroups,
			lookahead,
			&table.entries[0],
			table.wordCount,
			-2*table.step,
			table.total,
			cutoff,
			&output.Bounds[:start+1][start],
			&output.rows[start],
		)
		output.Bounds = output.Bounds[:start+passedCount]
	}
	runtime.KeepAlive(slices)
}
