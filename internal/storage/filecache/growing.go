package filecache

import (
	"context"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/format"
)

// MaxGrowingBytes is the address space of a GrowingFile.
const MaxGrowingBytes = 1 << 32

// zeroBlock is the source of the writes that extend a GrowingFile.
var zeroBlock [256 << 10]byte

// GrowingFile is an append-only array in an unnamed file, whose pages the kernel can evict, and which RLIMIT_DATA does not
// count. Its address never changes. One goroutine extends it, while others read the prefixes that Seal has covered.
// RunGuarded must enclose each access.
type GrowingFile struct {
	*File
	group *Group
	// mapped is the whole address space, of which the file has capacityBytes.
	mapped        *mapping
	capacityBytes int
	// endChecksum is that of the first sealedBytes, and sealed has those of their complete blocks.
	sealedBytes int
	endChecksum uint32
	sealed      blockChecksums
}

// CreateGrowingFile returns an empty file of group.
func (c *Cache) CreateGrowingFile(group *Group) (*GrowingFile, error) {
	file, region, err := c.mapUnnamedFile(MaxGrowingBytes)
	if err != nil {
		return nil, err
	}
	mapped := &mapping{file: file, data: region, isGrowing: true}
	if err := unix.Mprotect(region, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		mapped.close()
		return nil, os.NewSyscallError("mprotect", err)
	}
	opened := &entry{
		cache:          c,
		key:            "unflushed rows",
		path:           file.Name(),
		referenceCount: 1,
		mappings:       []*mapping{mapped},
	}
	opened.intact, opened.endIntact = context.WithCancelCause(context.Background())
	c.resources.countMapping(mapped, 1)
	growing := &GrowingFile{
		File: &File{entry: opened, release: sync.OnceFunc(opened.release)}, group: group, mapped: mapped,
		sealed: blockChecksums{prefixes: []uint32{0}, shift: largeBlockShift},
	}
	group.addFile(growing.File)
	return growing, nil
}

// Reserve returns the file's first capacityBytes, or more, which are writable. It allocates their blocks by writes, so a
// full disk is an error here, and no fault later.
func (f *GrowingFile) Reserve(capacityBytes int) ([]byte, error) {
	if capacityBytes > MaxGrowingBytes {
		return nil, &os.PathError{Op: "extend", Path: f.entry.path, Err: unix.EFBIG}
	}
	for f.capacityBytes < capacityBytes {
		if _, err := f.mapped.file.WriteAt(zeroBlock[:], int64(f.capacityBytes)); err != nil {
			return nil, err
		}
		f.capacityBytes += len(zeroBlock)
	}
	return f.mapped.data[:f.capacityBytes:f.capacityBytes], nil
}

// Seal ends the changes of the first sizeBytes, and returns verifier with those added. It does not modify verifier.
func (f *GrowingFile) Seal(sizeBytes int, verifier BlockVerifier) BlockVerifier {
	data, blocks := f.mapped.data[:sizeBytes], &f.sealed
	// No byte is read twice, so a damaged one gets no checksum of its own.
	for f.sealedBytes < sizeBytes {
		blockEnd := len(blocks.prefixes) << blocks.shift
		part := data[f.sealedBytes:min(blockEnd, sizeBytes)]
		f.endChecksum, f.sealedBytes = format.UpdateChecksum(f.endChecksum, part), f.sealedBytes+len(part)
		if f.sealedBytes == blockEnd {
			blocks.prefixes = append(blocks.prefixes, f.endChecksum)
		}
	}
	return BlockVerifier{append(slices.Clip(verifier.mappings), verifiedMapping{
		data: data, prefixes: blocks.prefixes, endChecksum: f.endChecksum, shift: blocks.shift,
		source: f.mapped, entry: f.entry, group: f.group,
	})}
}
