package syncutil

import "runtime"

// reservedStackBytes makes the runtime allocate 16 KiB, the largest stack that a processor caches.
const reservedStackBytes = 10 << 10

// GrowStack is the first call of a short-lived goroutine with deep calls. The runtime would otherwise double the stack up
// to three times, and look up each frame's pointers each time (journal/search/request-cost.md).
func GrowStack() { reserveFrame(false) }

//go:noinline
func reserveFrame(isWritten bool) {
	if isWritten {
		var frame [reservedStackBytes]byte
		runtime.KeepAlive(&frame)
	}
}
