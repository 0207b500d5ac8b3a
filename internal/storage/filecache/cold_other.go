//go:build !linux

package filecache

// diskReader is unused on this system, where page faults read every value.
type diskReader struct{}

func acquireDiskReader() *diskReader { return nil }

func (*diskReader) release() {}

func (*diskReader) executeReads([]coldRead) {}

func isInPageCache([]byte) bool { return true }

func (*mapping) dropPages(byteSpan) int64 { return 0 }

func (*mapping) preloadPages(byteSpan) {}
