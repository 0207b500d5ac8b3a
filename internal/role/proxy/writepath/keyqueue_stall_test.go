package writepath

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/bubble"
)

// hotKeyModel is a log owner that gives one turn at a time, oldest first, to the writes of one key.
type hotKeyModel struct {
	queues       keyQueues
	turn         chan struct{}
	turnDuration time.Duration
}

func newHotKeyModel(turnDuration time.Duration) *hotKeyModel {
	return &hotKeyModel{
		keyQueues{timeout: keyQueueTimeout, byKey: map[queueKey]keyEntry{}}, make(chan struct{}, 1), turnDuration,
	}
}

// runWrite reports whether the write is logged. As a head, it first waits pingDuration for its client.
func (m *hotKeyModel) runWrite(timeout, pingDuration time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	write := newQueuedWrite("hot", 2)
	write.ctx = ctx
	role := m.queues.waitForRole(write)
	switch role {
	case isLoggedSuccessor:
		return true
	case isHead:
		defer m.queues.removeHead(write)
	case runsAlone:
	}
	if !syncutil.Sleep(ctx, pingDuration) {
		return false
	}
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return false
	}
	var taken []*queuedWrite
	if !syncutil.Sleep(ctx, m.turnDuration/2) {
		return false
	} else if role == isHead {
		taken = m.queues.takeWrites(write)
		defer m.queues.returnWrites(taken)
	}
	if !syncutil.Sleep(ctx, m.turnDuration/2) {
		return false
	}
	for _, successor := range taken[:min(len(taken), maxSuccessorCount)] {
		successor.loggedParts = []*logPart{{}}
	}
	return true
}

// countLateFailures offers a write at each interval. It counts the failures of those that start after skippedDuration.
func (m *hotKeyModel) countLateFailures(interval, timeout, skippedDuration time.Duration) int32 {
	var failureCount atomic.Int32
	var running sync.WaitGroup
	for elapsed := time.Duration(0); elapsed < skippedDuration+timeout; elapsed += interval {
		running.Go(func() {
			if !m.runWrite(timeout, 0) && elapsed >= skippedDuration {
				failureCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	running.Wait()
	return failureCount.Load()
}

func TestHotKeyRecoversFromAStallWithinTwoDeadlines(t *testing.T) {
	const timeout = 10 * time.Second
	for _, stallDuration := range []time.Duration{3 * time.Second, 13 * time.Second} {
		for _, isClientSilent := range []bool{false, true} {
			t.Run(fmt.Sprintf("stall=%v,client=%t", stallDuration, isClientSilent), func(t *testing.T) {
				bubble.RunTest(t, func(t *testing.T) {
					m := newHotKeyModel(100 * time.Millisecond)
					if isClientSilent {
						go m.runWrite(timeout, stallDuration)
					} else {
						m.turn <- struct{}{}
						time.AfterFunc(stallDuration, func() { <-m.turn })
					}
					time.Sleep(time.Millisecond)
					// That is about half of the capacity of full chains.
					assert.Zero(t, m.countLateFailures(3*time.Millisecond, timeout, stallDuration+2*timeout))
					assert.Empty(t, m.queues.byKey)
				})
			})
		}
	}
}

func TestHeadThatOutlastsTheQueueTimeoutStillCombinesWrites(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		m := newHotKeyModel(5 * time.Second)
		assert.Zero(t, m.countLateFailures(200*time.Millisecond, time.Minute, 0))
	})
}

func TestTakenWriteIsPromotedOnlyAfterItsReturn(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		queues := &newHotKeyModel(0).queues
		first, second, third := newQueuedWrite("hot", 2), newQueuedWrite("hot", 2), newQueuedWrite("hot", 2)
		queues.addWrite(first)
		queues.addWrite(second)
		taken := queues.takeWrites(first)
		time.Sleep(2 * keyQueueTimeout)
		require.Empty(t, second.role)
		require.True(t, queues.addWrite(third))
		require.Empty(t, queues.takeWrites(third))
		queues.removeHead(third)
		require.Empty(t, second.role)
		queues.returnWrites(taken)
		require.Len(t, second.role, 1)
		assert.Equal(t, isHead, <-second.role)
	})
}

func TestWriteWithLittleTimeLeftIsNotTheNextHead(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		queues := &newHotKeyModel(0).queues
		var writes []*queuedWrite
		for _, timeout := range []time.Duration{time.Hour, keyQueueTimeout / 2, 2 * keyQueueTimeout, time.Hour} {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			t.Cleanup(cancel)
			write := newQueuedWrite("hot", 2)
			write.ctx, writes = ctx, append(writes, write)
			queues.addWrite(write)
		}
		queues.removeHead(writes[0])
		assert.Len(t, writes[2].role, 1)
	})
}

func TestSeveralCallsOfASilentClientDelayAHotKeyByOneTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		m := newHotKeyModel(100 * time.Millisecond)
		var running sync.WaitGroup
		for range 8 {
			running.Go(func() { m.runWrite(time.Minute, time.Minute) })
		}
		time.Sleep(time.Millisecond)
		startTime := time.Now()
		assert.True(t, m.runWrite(time.Minute, 0))
		assert.LessOrEqual(t, time.Since(startTime), keyQueueTimeout+m.turnDuration)
		running.Wait()
	})
}
