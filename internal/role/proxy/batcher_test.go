package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestReadIsHeldOnlyUnderConcurrencyAndAtMostForTheDelay(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		b, node := newBatcher(time.Millisecond), newQueryNode("")
		isHeldAfterAdd := func() bool {
			b.addRead([]*queryNode{node}, time.Second, readClock())
			return node.isHeld.Load()
		}
		b.flushTime, b.peak.windowStart = readClock(), readClock()
		for range 3 {
			assert.False(t, isHeldAfterAdd(), "at most three concurrent reads")
		}
		assert.True(t, isHeldAfterAdd())
		assert.False(t, isHeldAfterAdd(), "half of the concurrent reads are held")

		assert.True(t, isHeldAfterAdd())
		time.Sleep(time.Millisecond)
		synctest.Wait()
		assert.False(t, node.isHeld.Load(), "the delay has passed")

		b.readCount.Store(10 * maxHeldReads)
		for range maxHeldReads - 1 {
			assert.True(t, isHeldAfterAdd())
		}
		assert.False(t, isHeldAfterAdd(), "a full batch")

		b.readCount.Store(0)
		time.Sleep(2 * peakWindow)
		for range 2 {
			assert.False(t, isHeldAfterAdd(), "a single client after the peak")
			b.finishRead()
		}
	})
}

func TestSlowReadsLengthenTheIntervalOnlyOfBatchesWithoutAFastOne(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		b, nodes, now := newBatcher(4*time.Millisecond), []*queryNode{newQueryNode("")}, readClock()
		defer b.timer.Stop()
		nodes[0].latency.Store(int64(20 * time.Millisecond))
		nodes[0].progressTime.Store(int64(now))
		b.flushTime = now
		b.readCount.Store(10 * maxHeldReads)
		assert.Equal(t, now+4*time.Millisecond, b.addRead(nodes, 40*time.Millisecond, now))
		assert.Equal(t, now+time.Millisecond, b.addRead(nodes, 4*time.Millisecond, now))
		time.Sleep(time.Millisecond)
		synctest.Wait()
		assert.False(t, nodes[0].isHeld.Load())
	})
}

func TestSlowReadsLengthenNoSlotWhileFastOnesAreRecent(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		b, nodes := newBatcher(4*time.Millisecond), []*queryNode{newQueryNode("")}
		b.intervalReduction.windowStart = readClock()
		runSlot := func(tailLatency time.Duration) (interval time.Duration) {
			now := readClock()
			nodes[0].latency.Store(int64(20 * time.Millisecond))
			nodes[0].progressTime.Store(int64(now))
			b.prefersSlots, b.windowStart = true, now
			b.isSlotted.Store(true)
			b.addRead(nodes, tailLatency, now)
			return b.finishSlot(now)
		}
		assert.Equal(t, time.Millisecond, runSlot(4*time.Millisecond))
		assert.Equal(t, time.Millisecond, runSlot(40*time.Millisecond))
		time.Sleep(2 * peakWindow)
		assert.Equal(t, 4*time.Millisecond, runSlot(40*time.Millisecond))
	})
}
