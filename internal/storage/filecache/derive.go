package filecache

import (
	"cmp"
	"os"

	"github.com/segue-db/segue/internal/format"
)

// sharedRegionBytes is the address space that an unnamed file has while it is written.
const sharedRegionBytes = 256 << 20

// DeriveFunc is the type of File.DeriveField.
type DeriveFunc = func(fieldID uint32, sizeBytes int, generate func(emit func([]byte))) []byte

// Derive returns the sizeBytes bytes that generate emits, which must depend only on the file and on key, a comparable
// value. They are kept in an unnamed, mapped file, so that the kernel can evict them, and are verified and unmapped with
// the file. Less than a page, or what the disk cannot hold, is kept on the heap.
func (f *File) Derive(key any, sizeBytes int, generate func(emit func([]byte))) []byte {
	f.entry.deriveMutex.Lock()
	defer f.entry.deriveMutex.Unlock()
	writer := derivedWriter{entry: f.entry}
	defer writer.finishFile()
	return writer.appendPart(key, sizeBytes, generate)
}

// DeriveField is Derive for the decoded form of a field.
func (f *File) DeriveField(fieldID uint32, sizeBytes int, generate func(emit func([]byte))) []byte {
	return f.Derive(fieldID, sizeBytes, generate)
}

// DeriveTogether runs job, whose results of derive share one unnamed file, and thus one descriptor and one mapping.
// A BlockVerifier covers them only if it is created afterwards.
func (f *File) DeriveTogether(job func(derive DeriveFunc) error) error {
	f.entry.deriveMutex.Lock()
	defer f.entry.deriveMutex.Unlock()
	writer := derivedWriter{entry: f.entry}
	defer writer.finishFile()
	return job(func(fieldID uint32, sizeBytes int, generate func(emit func([]byte))) []byte {
		return writer.appendPart(fieldID, sizeBytes, generate)
	})
}

// derivedWriter appends to an unnamed file. Its user holds entry.deriveMutex.
type derivedWriter struct {
	entry *entry
	// file is nil until a part needs one. region maps it beyond its end, and blocks has its first sizeBytes.
	file      *os.File
	region    []byte
	sizeBytes int
	blocks    blockChecksums
}

func (w *derivedWriter) appendPart(key any, sizeBytes int, generate func(emit func([]byte))) []byte {
	e := w.entry
	if e.derived[key] != nil {
		return e.derived[key]
	}
	if sizeBytes >= os.Getpagesize() {
		data, err := w.writePart(sizeBytes, generate)
		if err == nil {
			e.derived[key] = data
			return data
		}
		w.finishFile()
		e.cache.logger.Warn("the cache disk cannot hold decoded data; keeping it in memory", "key", e.key, "error", err)
	}
	data := make([]byte, 0, sizeBytes)
	generate(func(part []byte) { data = append(data, part...) })
	return data
}

// writePart pads the part to whole blocks. After an error, only finishFile may follow.
func (w *derivedWriter) writePart(sizeBytes int, generate func(emit func([]byte))) ([]byte, error) {
	const maxBlockBytes = 1 << largeBlockShift
	if w.sizeBytes+sizeBytes+maxBlockBytes > len(w.region) {
		w.finishFile()
		if err := w.startFile(max(sizeBytes+maxBlockBytes, sharedRegionBytes)); err != nil {
			return nil, err
		}
	}
	paddingBytes, blocks := -sizeBytes&(1<<w.blocks.shift-1), w.blocks
	err := w.entry.cache.writeGenerated(w.file, sizeBytes+paddingBytes, &blocks, func(emit func([]byte)) {
		generate(emit)
		emit(make([]byte, paddingBytes))
	})
	if err != nil {
		return nil, err
	}
	data := w.region[w.sizeBytes:][:sizeBytes:sizeBytes]
	w.sizeBytes, w.blocks = w.sizeBytes+sizeBytes+paddingBytes, blocks
	return data, nil
}

func (w *derivedWriter) startFile(regionBytes int) (err error) {
	c := w.entry.cache
	if w.file, w.region, err = c.mapUnnamedFile(regionBytes); err == nil {
		w.blocks = blockChecksums{prefixes: []uint32{0}, shift: c.selectBlockShift(format.KindSegment)}
	}
	return err
}

// finishFile gives the written parts to the entry.
func (w *derivedWriter) finishFile() {
	if w.file == nil {
		return
	}
	mapped := &mapping{file: w.file, data: w.region[:w.sizeBytes:w.sizeBytes], checksum: w.blocks.getTotal()}
	unmapPages(w.region[(w.sizeBytes+os.Getpagesize()-1)&^(os.Getpagesize()-1):])
	if w.sizeBytes == 0 {
		mapped.close()
	} else {
		mapped.blocks = w.blocks.moveOffHeap()
		w.entry.cache.limitDescriptors(mapped)
		w.entry.addMapping(mapped)
	}
	*w = derivedWriter{entry: w.entry}
}

// mapUnnamedFile returns an empty file, and a mapping of its first regionBytes. Only written bytes may be read.
func (c *Cache) mapUnnamedFile(regionBytes int) (*os.File, []byte, error) {
	if err := cmp.Or(c.checkMappingCount(), c.restoreDirectory()); err != nil {
		return nil, nil, err
	}
	// The suffix lets RemoveUnused delete the file if the process ends before it has removed the name.
	file, err := os.CreateTemp(c.directory, "*"+fileSuffix+".derived")
	if err != nil {
		return nil, nil, err
	}
	_ = os.Remove(file.Name())
	region, err := mapPages(file, regionBytes)
	if err != nil {
		_ = file.Close()
		return nil, nil, err
	}
	return file, region, nil
}

// writeGenerated writes in parts of partBytes, and adds them to blocks.
func (c *Cache) writeGenerated(
	file *os.File,
	sizeBytes int,
	blocks *blockChecksums,
	generate func(emit func([]byte)),
) error {
	buffer, err := c.buffers.takeBuffer(sizeBytes)
	if err != nil {
		return err
	}
	defer c.buffers.returnBuffer(buffer)
	length := 0
	flushBuffer := func() {
		_, writeError := file.Write(buffer[:length])
		blocks.addPart(buffer[:length])
		length, err = 0, cmp.Or(err, writeError)
	}
	generate(func(part []byte) {
		for len(part) > 0 && err == nil {
			byteCount := copy(buffer[length:], part)
			part, length = part[byteCount:], length+byteCount
			if length == len(buffer) {
				flushBuffer()
			}
		}
	})
	flushBuffer()
	return err
}
