package filecache

import (
	"cmp"
	"os"

	"github.com/segue-db/segue/internal/format"
)

// Derive returns the sizeBytes bytes that generate emits, which must depend only on the file and on key. They
// are kept in an unnamed, mapped file, so that the kernel can evict them, and are verified and unmapped with
// the file. Less than a page, or what the disk cannot hold, is kept on the heap.
func (f *File) Derive(key uint32, sizeBytes int, generate func(emit func([]byte))) []byte {
	e := f.entry
	e.deriveMutex.Lock()
	defer e.deriveMutex.Unlock()
	if e.derived[key] != nil {
		return e.derived[key]
	}
	if sizeBytes >= os.Getpagesize() {
		mapped, err := e.cache.storeUnnamedFile(sizeBytes, generate)
		if err == nil {
			e.addMapping(mapped)
			e.derived[key] = mapped.data
			return mapped.data
		}
		e.cache.logger.Warn("the cache disk cannot hold decoded data; keeping it in memory", "key", e.key, "error", err)
	}
	data := make([]byte, 0, sizeBytes)
	generate(func(part []byte) { data = append(data, part...) })
	return data
}

func (c *Cache) storeUnnamedFile(sizeBytes int, generate func(emit func([]byte))) (*mapping, error) {
	if err := c.restoreDirectory(); err != nil {
		return nil, err
	}
	// The suffix lets RemoveUnused delete the file if the process ends before it has removed the name.
	file, err := os.CreateTemp(c.directory, "*"+fileSuffix+".derived")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name())
	mapped := &mapping{file: file}
	if mapped.blocks, err = newBlockChecksums(sizeBytes, c.selectBlockShift(format.KindSegment), mapPages); err == nil {
		err = c.writeGenerated(file, sizeBytes, &mapped.blocks, generate)
	}
	if err == nil {
		mapped.checksum = mapped.blocks.getTotal()
		mapped.data, err = mapPages(file, sizeBytes)
	}
	if err != nil {
		mapped.close()
		return nil, err
	}
	return mapped, nil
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
