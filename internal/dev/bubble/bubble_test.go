package bubble

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestGoroutinesReceiveFromExpiredTimersConcurrently(t *testing.T) {
	const goroutineCount, timerCount = 8, 50_000
	processorCount := runtime.GOMAXPROCS(0)
	var receivedCount atomic.Int64
	RunTest(t, func(*testing.T) {
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					<-time.After(0)
					receivedCount.Add(1)
				}
			})
		}
		group.Wait()
	})
	assert.EqualValues(t, goroutineCount*timerCount, receivedCount.Load())
	assert.Equal(t, processorCount, runtime.GOMAXPROCS(0))
}
