package writepath

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newQueuedWrite returns a write of one key that had a part in each of two logs, of which partCount are not logged.
func newQueuedWrite(key string, partCount int) *queuedWrite {
	return &queuedWrite{
		ctx:         context.Background(),
		operation:   &writeOperation{parts: make([]*logPart, 2)},
		role:        make(chan queueRole, 1),
		keys:        []queueKey{{primaryKey: key}},
		partCount:   partCount,
		hasEveryLog: true,
	}
}

func TestWriteWithoutASharedKeyQueuesOnlyWhileMostWritesShareKeys(t *testing.T) {
	queues := keyQueues{timeout: time.Hour, byKey: map[queueKey]keyEntry{}}
	for index := range 2 * maxOverlapScore {
		assert.Equal(t, index == 0, queues.addWrite(newQueuedWrite("hot", 2)))
	}
	ofOneLog := newQueuedWrite("cold", 1)
	ofOneLog.hasEveryLog = false
	assert.True(t, queues.addWrite(ofOneLog))
	for index := range maxOverlapScore {
		assert.Equal(t, index+1 >= maxOverlapScore/2, queues.addWrite(newQueuedWrite(fmt.Sprint(index), 2)), index)
	}
}

func TestWriteDoesNotJoinAQueueThatHasEnded(t *testing.T) {
	queues := keyQueues{timeout: time.Hour, byKey: map[queueKey]keyEntry{}}
	var writes []*queuedWrite
	for range maxOverlapScore {
		writes = append(writes, newQueuedWrite("hot", 2))
		queues.addWrite(writes[len(writes)-1])
	}
	for _, head := range writes {
		queues.removeHead(head)
	}
	require.Empty(t, queues.byKey)
	assert.True(t, queues.addWrite(newQueuedWrite("hot", 2)))
}

func TestOldestWriteWithTheMostLogsBecomesTheHead(t *testing.T) {
	queues := keyQueues{timeout: time.Hour, byKey: map[queueKey]keyEntry{}}
	var writes []*queuedWrite
	for _, partCount := range []int{2, 1, 2, 2} {
		writes = append(writes, newQueuedWrite("hot", partCount))
		queues.addWrite(writes[len(writes)-1])
	}
	queues.removeHead(writes[0])
	require.Len(t, writes[2].role, 1)
	assert.Equal(t, isHead, <-writes[2].role)
}
