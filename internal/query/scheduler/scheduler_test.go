package scheduler

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

type countingFlusher struct{ flushCount int }

func (f *countingFlusher) Flush() { f.flushCount++ }

func TestShortBatchRunsInlineWithOneFlushAndNoAllocation(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node, output, executedCount := New(t.Context(), 4), &countingFlusher{}, 0
		worker := node.NewWorker(func() { t.Error("the worker has detached") })
		work := funcWork{execute: func() { executedCount++ }, finish: func(bool) {}}
		tasks := []Task{{Work: work, Output: output}, {Work: work, Output: output, Class: Strong}}
		assert.Zero(t, testing.AllocsPerRun(99, func() {
			node.Submit(&tasks[0], 0)
			node.Submit(&tasks[1], 0)
			worker.RunInline(0)
		}))
		assert.Equal(t, 200, executedCount)
		assert.Equal(t, 100, output.flushCount)
	})
}

func TestInlineWorkerDetachesAndFillsTheFreeSlotsAfterOneSlice(t *testing.T) {
	for class, expectedDelay := range map[Class]time.Duration{Light: timeSlice, Scan: 0} {
		bubble.RunTest(t, func(t *testing.T) {
			node := New(t.Context(), 4)
			var tasks sync.WaitGroup
			for range 4 {
				tasks.Add(1)
				submitTask(node, &Task{Class: class}, time.Second, func(bool) { tasks.Done() })
			}
			worker := node.NewWorker(func() { assert.Equal(t, expectedDelay, node.ReadClock()) })
			assert.True(t, worker.RunInline(0))
			tasks.Wait()
			assert.Equal(t, time.Second+expectedDelay, node.ReadClock())
		})
	}
}

func TestInlineWorkerKeepsTheLastTasksOfABatch(t *testing.T) {
	for _, testCase := range []struct {
		taskCount, collectionCount int
		cost, expectedDetachTime   time.Duration
		isOversubscribed           bool
	}{
		{10, 1, 200 * time.Microsecond, 0, false},
		{30, 1, 200 * time.Microsecond, timeSlice, false},
		{10, 2, 200 * time.Microsecond, timeSlice, false},
		{8, 1, 500 * time.Microsecond, maxInlineSlice, false},
		{30, 1, 200 * time.Microsecond, 0, true},
		{60, 1, 200 * time.Microsecond, timeSlice, true},
		{10, 2, 200 * time.Microsecond, timeSlice, true},
		{30, 1, 500 * time.Microsecond, oversubscribedFactor * maxInlineSlice, true},
		{2, 1, 10 * timeSlice, oversubscribedFactor * timeSlice, true},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			node := New(t.Context(), 4)
			node.SetOversubscriptionProbe(func() bool { return testCase.isOversubscribed })
			var tasks sync.WaitGroup
			for index := range testCase.taskCount {
				tasks.Add(1)
				task := &Task{CollectionID: uint64(index % testCase.collectionCount)}
				submitTask(node, task, testCase.cost, func(bool) { tasks.Done() })
			}
			var detachTime time.Duration
			node.NewWorker(func() { detachTime = node.ReadClock() }).RunInline(0)
			tasks.Wait()
			assert.Equal(t, testCase.expectedDetachTime, detachTime, "%+v", testCase)
		})
	}
}

func TestLongReadsDelayALightReadByAtMostTwoSlices(t *testing.T) {
	for name, heavy := range map[string]Task{
		"scans of another collection":    {CollectionID: 1, Class: Scan},
		"searches of another collection": {CollectionID: 1, Class: Light},
		"scans of the same collection":   {Class: Scan},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			node := New(t.Context(), 2)
			clients := startClients(node, 256, heavy, 50*time.Millisecond)
			for range 1000 {
				time.Sleep(4300 * time.Microsecond)
				startTime := time.Now()
				assert.False(t, runTask(node, Task{}, 100*time.Microsecond), name)
				assert.LessOrEqual(t, time.Since(startTime), 2*timeSlice, name)
			}
			assert.Positive(t, clients.refusedCount.Load(), "%s are refused", name)
			capacity := 2 * node.ReadClock() / (50 * time.Millisecond)
			assert.Greater(t, clients.completedCount.Load(), int64(capacity*9/10), name)
			clients.stopClients()
			time.Sleep(time.Minute)
		})
	}
}

type funcFlusher struct{ flush func() }

func (f *funcFlusher) Flush() { f.flush() }

func TestBatchOfAnotherCollectionRunsAndIsFlushedWithoutAnInterruptionByABacklog(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const taskCount, cost = 15, 100 * time.Microsecond
		node := New(t.Context(), 1)
		clients := startClients(node, 16, Task{CollectionID: 1}, 7*cost)
		for range 100 {
			time.Sleep(4300 * time.Microsecond)
			var startTimes []time.Duration
			flushTime := make(chan time.Duration, 1)
			output := &funcFlusher{func() {
				if len(startTimes) == taskCount {
					flushTime <- node.ReadClock()
				}
			}}
			work := funcWork{finish: func(bool) {}, execute: func() {
				startTimes = append(startTimes, node.ReadClock())
				time.Sleep(cost)
			}}
			for range taskCount {
				node.Submit(&Task{Work: work, Output: output, Deadline: time.Hour}, node.ReadClock())
			}
			endTime := <-flushTime
			assert.Equal(t, taskCount*cost, endTime-startTimes[0])
		}
		clients.stopClients()
		time.Sleep(time.Minute)
	})
}

func TestCollectionsGetEqualTimeWhateverTheirClientsAndCosts(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node := New(t.Context(), 3)
		costs := []time.Duration{100 * time.Microsecond, 700 * time.Microsecond, 10 * time.Millisecond}
		var groups []*closedLoop
		for index, cost := range costs {
			groups = append(groups, startClients(node, 8<<index, Task{CollectionID: uint64(index)}, cost))
		}
		time.Sleep(3 * time.Second)
		for index, clients := range groups {
			assert.InEpsilon(t, 3*time.Second, time.Duration(clients.completedCount.Load())*costs[index], 0.05)
			clients.stopClients()
		}
		time.Sleep(time.Minute)
	})
}

// The load alternates at random between idle periods and overloads of up to 2 s.
func TestEveryTaskEndsOnceAndNoneIsRefusedWhileASlotIsFree(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const slotCount = 3
		node, random := New(t.Context(), slotCount), rand.New(rand.NewPCG(3, 4))
		var openCount, refusedCount atomic.Int64
		for range 40 {
			interval := time.Duration(100+random.IntN(3000)) * time.Microsecond
			for range time.Duration(random.IntN(2000)) * time.Millisecond / interval {
				task := &Task{CollectionID: random.Uint64N(3), Class: Class(random.IntN(3))}
				arrivalTime, openAtArrival := time.Now(), openCount.Add(1)
				submitTask(node, task, time.Duration(random.ExpFloat64()*2e6), func(isRefused bool) {
					if isRefused {
						refusedCount.Add(1)
						assert.Greater(t, openAtArrival, int64(slotCount), "the node was idle at the arrival")
						assert.Zero(t, time.Since(arrivalTime), "a task is refused only on arrival")
					}
					openCount.Add(-1)
				})
				node.StartWorkers()
				time.Sleep(interval)
			}
		}
		time.Sleep(time.Minute)
		assert.Positive(t, refusedCount.Load())
		assert.Zero(t, openCount.Load())
		assert.Equal(t, slotCount, node.StartWorkers())
		assert.Empty(t, node.collections, "no state outlives the backlog")
	})
}

func TestDescheduledNodeRefusesNoTask(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node := New(t.Context(), 1)
		var tasks sync.WaitGroup
		for index := range 10_000 {
			tasks.Add(1)
			task := &Task{}
			submitTask(node, task, 100*time.Microsecond, func(isRefused bool) {
				assert.False(t, isRefused)
				if index%1000 == 0 {
					// The worker loses its processor.
					time.Sleep(800 * time.Millisecond)
				}
				tasks.Done()
			})
			node.StartWorkers()
			time.Sleep(time.Millisecond)
		}
		tasks.Wait()
	})
}

func TestTaskIsRefusedOnArrivalIfTheQueuedWorkTakesHalfOfItsTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const cost, slotCount = 50 * time.Millisecond, 2
		node := New(t.Context(), slotCount)
		var answeredCount atomic.Int64
		// The tasks arrive at 3 times the capacity.
		for node.ReadClock() < 20*time.Second {
			task := &Task{Class: Scan}
			submitTask(node, task, cost, func(isRefused bool) {
				if !isRefused {
					assert.Less(t, node.ReadClock(), task.Deadline-taskTimeout/4)
					answeredCount.Add(1)
				}
			})
			node.StartWorkers()
			time.Sleep(cost / slotCount / 3)
		}
		assert.InEpsilon(t, int64(slotCount*node.ReadClock()/cost), answeredCount.Load(), 0.02)
		time.Sleep(time.Minute)
	})
}

func TestQueueOfTasksWithoutAMeasuredCostIsBounded(t *testing.T) {
	node := New(t.Context(), 1)
	for range maxWaitingCount {
		require.True(t, node.Submit(&Task{}, 0))
	}
	assert.False(t, node.Submit(&Task{}, 0))
	assert.True(t, node.Submit(&Task{Class: Strong}, 0))
	assert.True(t, node.Submit(&Task{CollectionID: 1}, 0))
}

func TestSuspendedTimeIsThatOfTheOtherTasks(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node, task := New(t.Context(), 1), &Task{}
		for _, otherCost := range []time.Duration{3 * timeSlice, 0} {
			submitTask(node, task, 10*timeSlice, func(bool) {})
			submitTask(node, &Task{}, otherCost, func(bool) {})
			node.StartWorkers()
			time.Sleep(time.Second)
			synctest.Wait()
			assert.Equal(t, otherCost, task.GetSuspendedTime())
		}
	})
}

func TestBacklogAgeStartsWhenTheQueueWasLastEmpty(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node, queueTimes := New(t.Context(), 1), make(chan [2]time.Duration, 4)
		// Each task takes 10 ms without a Yield, like a descheduled one, and so is charged for 4 ms.
		// The third arrives while the second waits, and the fourth while none does.
		for _, arrivalTime := range []time.Duration{0, 2, 5, 24} {
			time.Sleep(arrivalTime*time.Millisecond - node.ReadClock())
			task := &Task{Output: nopFlusher{}, Deadline: time.Hour}
			task.Work = funcWork{finish: func(bool) {}, execute: func() {
				waitTime, backlogAge := task.GetQueueTimes()
				queueTimes <- [2]time.Duration{waitTime / time.Millisecond, backlogAge / time.Millisecond}
				time.Sleep(10 * time.Millisecond)
			}}
			node.Submit(task, node.ReadClock())
			node.StartWorkers()
		}
		for _, expected := range [][2]time.Duration{{0, 0}, {8, 4}, {15, 8}, {6, 4}} {
			assert.Equal(t, expected, <-queueTimes)
		}
		time.Sleep(time.Second)
	})
}

func TestWaitForPipeCanBeRepeated(t *testing.T) {
	pollPipe.Lock()
	defer pollPipe.Unlock()
	for range 1000 {
		require.NoError(t, waitForPipeLocked())
	}
}

func TestBlockedTasksGiveUpTheirSlotAndAreBounded(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node, device := New(t.Context(), 1), make(chan struct{})
		var blockedCount, finishedCount, runningCount atomic.Int64
		compute := func() {
			assert.EqualValues(t, 1, runningCount.Add(1), "tasks that hold the one slot")
			time.Sleep(timeSlice / 10)
			runningCount.Add(-1)
		}
		const taskCount = 3 * suspendedTasksPerSlot
		for range taskCount {
			task := &Task{Output: nopFlusher{}, CollectionID: 1, Deadline: time.Hour}
			task.Work = funcWork{finish: func(bool) { finishedCount.Add(1) }, execute: func() {
				compute()
				task.RunBlocking(func() {
					blockedCount.Add(1)
					<-device
				})
				compute()
			}}
			require.True(t, node.Submit(task, 0))
		}
		node.StartWorkers()
		time.Sleep(time.Second)
		require.EqualValues(t, suspendedTasksPerSlot, blockedCount.Load())
		require.False(t, runTask(node, Task{CollectionID: 2}, timeSlice), "another collection has the slot")
		close(device)
		time.Sleep(time.Second)
		require.EqualValues(t, taskCount, finishedCount.Load())
		require.Equal(t, 1, node.StartWorkers())
	})
}
