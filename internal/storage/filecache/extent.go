package filecache

import (
	"context"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format"
)

const (
	// maxExtentChunks bounds the writable memory of a copy, which RLIMIT_DATA counts.
	maxExtentChunks = 8
	// Each extent takes the lock of the address space several times, for which concurrent copies would wait.
	maxConcurrentExtentChunks = 64
	// copiedPartBytes fit into the CPU cache, from which they are verified.
	copiedPartBytes = 256 << 10
)

// extent is the chunks [firstChunk, endChunk) of a mapping, which one anonymous mapping has replaced.
type extent struct {
	firstChunk, endChunk int
	// rangeCount is the number of ranges that hold the extent. Residency.mutex guards it.
	rangeCount int
}

// getPages returns the whole pages of the chunks [first, end).
func (m *mapping) getPages(first, end int) []byte {
	mappedBytes := (len(m.data) + os.Getpagesize() - 1) &^ (os.Getpagesize() - 1)
	return unsafe.Slice(&m.data[0], mappedBytes)[first*chunkBytes : min(end*chunkBytes, mappedBytes)]
}

// isResident reports whether the bytes [offset, end) are in extents.
func (m *mapping) isResident(offset, end int) bool {
	for chunk := offset / chunkBytes; chunk*chunkBytes < end; chunk++ {
		if chunk >= len(m.extents) || m.extents[chunk].Load() == nil {
			return false
		}
	}
	return true
}

func (m *mapping) setExtent(target, value *extent) {
	for chunk := target.firstChunk; chunk < target.endChunk; chunk++ {
		m.extents[chunk].Store(value)
	}
}

// copyExtent returns a verified, read-only anonymous copy of the pages of target, which the caller must unmap.
func (e *entry) copyExtent(
	ctx context.Context,
	mapped *mapping,
	target *extent,
	isConcurrent bool,
) (_ []byte, err error) {
	pages, err := mapPages(nil, len(mapped.getPages(target.firstChunk, target.endChunk)))
	if err != nil {
		return nil, err
	}
	defer func(pages []byte) {
		if err != nil {
			unmapPages(pages)
		}
	}(pages)
	adviseHugePages(pages)
	for chunk := target.firstChunk; chunk < target.endChunk; chunk++ {
		// copyRange has yielded for the first chunk.
		if chunk > target.firstChunk {
			if err := preempt.Yield(ctx); err != nil {
				return nil, err
			}
		}
		destination := pages[(chunk-target.firstChunk)*chunkBytes:][:len(mapped.getPages(chunk, chunk+1))]
		// A page fault does not wait for the lock of the address space.
		if !isConcurrent {
			populatePages(destination)
		}
		if err := recoverFault(func() error { return mapped.copyChunk(destination, chunk) }); err != nil {
			return nil, e.markDamaged(err)
		}
	}
	return pages, unix.Mprotect(pages, unix.PROT_READ)
}

// copyChunk verifies the copy instead of the file, which can change between two reads.
func (m *mapping) copyChunk(destination []byte, chunk int) error {
	offset, end := chunk*chunkBytes, min((chunk+1)*chunkBytes, len(m.data))
	source, err := m.readPart(destination, offset, end)
	if err != nil {
		return err
	}
	checksum := m.blocks.getPrefix(offset)
	for start := 0; start < len(source); start += copiedPartBytes {
		part := destination[start:min(start+copiedPartBytes, len(source))]
		copy(part, source[start:])
		checksum = format.UpdateChecksum(checksum, part)
	}
	if checksum != m.blocks.getPrefix(end) {
		return fmt.Errorf("the %d bytes at offset %d have another checksum", end-offset, offset)
	}
	return nil
}

// restoreFile maps the file in place of an extent. Concurrent readers see either mapping.
func (m *mapping) restoreFile(target *extent) error {
	pages := m.getPages(target.firstChunk, target.endChunk)
	descriptor, protection, flags := getMappingArguments(m.file)
	_, err := unix.MmapPtr(descriptor, int64(target.firstChunk)*chunkBytes, unsafe.Pointer(&pages[0]),
		uintptr(len(pages)), protection, flags|unix.MAP_FIXED)
	if err == nil && m.isReadaheadDisabled.Load() {
		paging.DisableReadahead(pages)
	}
	return err
}

// DisableReadahead makes each page fault in the file read one page.
func (f *File) DisableReadahead() {
	f.entry.listMappings()[0].isReadaheadDisabled.Store(true)
	paging.DisableReadahead(f.Data)
}
