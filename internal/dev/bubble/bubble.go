// Package bubble runs tests in a bubble of testing/synctest.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

var (
	mutex                  sync.Mutex
	bubbleCount            int
	previousProcessorCount int
)

// RunTest calls synctest.Test. Under the race detector, GOMAXPROCS is 1 while any bubble runs: in Go 1.26 the timers
// of a bubble share one detector context, and the process crashes if two threads receive from expired timers at once.
// Races are still detected, because the detector checks the happens-before order.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceDetectorEnabled {
		defer limitProcessors()()
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the only permitted call.
}

func limitProcessors() (restore func()) {
	mutex.Lock()
	defer mutex.Unlock()
	if bubbleCount++; bubbleCount == 1 {
		previousProcessorCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		if bubbleCount--; bubbleCount == 0 {
			runtime.GOMAXPROCS(previousProcessorCount)
		}
	}
}
