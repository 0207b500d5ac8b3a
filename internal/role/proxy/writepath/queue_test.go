package writepath

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWriteIsRefusedOnlyBehindALargeAndOldQueue(t *testing.T) {
	var queue writeQueue
	queue.tryAddWrite(0, 0)
	assert.NotNil(t, queue.tryAddWrite(maxWriteAge, 10*maxStalledWriteBytes), "a burst")
	assert.NotNil(t, queue.tryAddWrite(2*maxWriteAge, maxStalledWriteBytes), "a stall")
	assert.Nil(t, queue.tryAddWrite(2*maxWriteAge, 2*maxStalledWriteBytes))
}

func TestWriteLimitFollowsTheDurationOfWritesAndEndsByItself(t *testing.T) {
	var queue writeQueue
	slow, now := queue.tryAddWrite(0, 0), 2*maxWriteAge
	assert.Nil(t, queue.tryAddWrite(now, 2*maxStalledWriteBytes))
	queue.removeWrite(slow, now, 4*maxStalledWriteBytes)
	assert.Nil(t, queue.tryAddWrite(now, 2*minWriteLimitBytes), "a slow write lowers the limit")
	queue.removeWrite(queue.tryAddWrite(now, 0), now, 4*minWriteLimitBytes)
	assert.NotNil(t, queue.tryAddWrite(now, 2*minWriteLimitBytes), "a fast write raises it")
	assert.NotNil(t, queue.tryAddWrite(now+2*writeSheddingTimeout, maxStalledWriteBytes))
}
