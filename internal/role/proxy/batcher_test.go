package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReadIsHeldOnlyWhileAnotherIsUnansweredAndAtMostForTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, node := newBatcher(time.Millisecond), newQueryNode("")
		isHeldAfter := func(isNewRead bool) bool {
			b.addCalls([]*queryNode{node}, readClock(), isNewRead)
			return node.isHeld.Load()
		}
		b.flushTime = readClock()
		assert.False(t, isHeldAfter(true), "a read that is alone")
		assert.True(t, isHeldAfter(true))
		b.finishRead(readClock())
		assert.False(t, node.isHeld.Load(), "the earlier read has finished")

		assert.True(t, isHeldAfter(true))
		time.Sleep(time.Millisecond)
		synctest.Wait()
		assert.False(t, node.isHeld.Load(), "the delay has passed")

		assert.True(t, isHeldAfter(true))
		assert.False(t, isHeldAfter(false), "a hedge or a retry")
		for range maxHeldReads - 1 {
			assert.True(t, isHeldAfter(true))
		}
		assert.False(t, isHeldAfter(true), "a full batch")
	})
}
