package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// moveLogDuringOutage returns 10 s after a reassignment that meets an outage of the bucket.
func (c *testCluster) moveLogDuringOutage(previous *testOwner, isWriting bool) (successor *testOwner) {
	successor = c.addOwner("b", Limits{})
	successor.fresh.Store(true)
	c.appendValues("x")
	time.Sleep(housekeepingInterval)
	for _, process := range []*testProcess{previous.testProcess, successor.testProcess, c.client.testProcess} {
		process.bucketDown.Store(true)
	}
	if isWriting {
		c.startAppend("y")
		time.Sleep(100 * time.Millisecond)
	}
	c.assignLog(successor, previous, successor)
	time.Sleep(10 * time.Second)
	return successor
}

func TestPreviousOwnerStatesTheEndUntilItsSuccessorReachesTheBucket(t *testing.T) {
	for _, isWriting := range []bool{false, true} {
		for _, isPreviousCutOff := range []bool{false, true} {
			runCluster(t, func(c *testCluster) {
				previous := c.startOwner("a", Limits{})
				successor := c.moveLogDuringOutage(previous, isWriting)
				end, err := c.client.ReadIndex(c.ctx, testLog)
				require.NoError(c, err)
				require.EqualValues(c, 3, end)

				previous.bucketDown.Store(isPreviousCutOff)
				successor.bucketDown.Store(false)
				successor.waitUntilActive()
				require.Zero(c, previous.getStatedEnd())
				sequence := c.appendValues("z")
				end, err = c.client.ReadIndex(c.ctx, testLog)
				require.NoError(c, err)
				require.Greater(c, end, sequence)
				c.waitUntil("the previous term has ended", func() bool { return len(previous.CollectReports()) == 0 })
			})
		}
	}
}

func TestOwnerThatWaitsForItsSuccessorStopsAtOnce(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		c.moveLogDuringOutage(previous, true)
		startTime := time.Now()
		previous.Close()
		require.Less(c, time.Since(startTime), releaseTimeout)
	})
}

func TestOwnerStatesTheEndInAnOutageWhileItsSuccessorIsLate(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		sequence := c.appendValues("x")
		time.Sleep(housekeepingInterval)
		previous.bucketDown.Store(true)
		c.assignLog(successor, previous)
		time.Sleep(10 * time.Second)
		require.Equal(c, sequence+1, previous.getStatedEnd())

		c.assignLog(successor, successor)
		successor.waitUntilActive()
		require.Zero(c, previous.getStatedEnd())
	})
}

func TestReadsContinueIfAnOutageBeginsWithThePutThatFollowsAReassignment(t *testing.T) {
	for _, successorDelay := range []time.Duration{0, time.Second, 5 * time.Second} {
		runCluster(t, func(c *testCluster) {
			previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
			end := c.appendValues("x") + 1
			time.Sleep(housekeepingInterval)
			beginOutage := func(_ context.Context, request objstore.Request, apply func() error) error {
				if !isChunkRequest(request, "PUT", end) {
					return apply()
				}
				for _, process := range []*testProcess{previous.testProcess, successor.testProcess, c.client.testProcess} {
					process.bucketDown.Store(true)
				}
				return errInjected
			}
			previous.setInterceptor(beginOutage)
			successor.setInterceptor(beginOutage)
			c.assignLog(successor, previous)
			time.Sleep(successorDelay)
			c.assignLog(successor, successor)
			time.Sleep(10 * time.Second)
			require.True(c, c.client.bucketDown.Load())
			require.Equal(c, end, c.readIndex(c.client))
		})
	}
}
