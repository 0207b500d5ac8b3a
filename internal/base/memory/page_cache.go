package memory

import (
	"runtime"
	"sync/atomic"
)

var isPageCacheScarce atomic.Bool

// SetPageCacheScarce states whether the mapped files of this process exceed its memory, so that garbage displaces
// pages that reads need. When that begins, it starts a collection, after which the heap's goal is set again.
func SetPageCacheScarce(isScarce bool) {
	if wasScarce := isPageCacheScarce.Swap(isScarce); isScarce && !wasScarce {
		go runtime.GC()
	}
}

// IsPageCacheScarce returns the last argument of SetPageCacheScarce.
func IsPageCacheScarce() bool { return isPageCacheScarce.Load() }
