package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoredEndRevealsLostLastChunks(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{})
		c.appendNumbers(5)
		time.Sleep(2 * housekeepingInterval)
		first.kill()
		for _, sequence := range []uint64{4, 5, 6} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		verification, err := VerifyLog(c.ctx, c.store, testLog, firstSequence, 0)
		require.NoError(c, err)
		require.Len(c, verification.Faults, 3)
		end, err := c.addClient().ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		require.EqualValues(c, 7, end)
		c.requireRefusal(c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1)), 4)
		require.Len(c, c.repairLog(), 3)
	})
}

func TestPausedOwnerNeitherAcknowledgesNorStatesTheEndAfterALostFence(t *testing.T) {
	for name, test := range map[string]struct{ hasEtcd, isWriting, isTrimmed bool }{
		"probe with etcd":      {hasEtcd: true},
		"probe without etcd":   {},
		"PUT with etcd":        {hasEtcd: true, isWriting: true},
		"PUT without etcd":     {isWriting: true},
		"PUT to a trimmed log": {isWriting: true, isTrimmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				paused := c.startOwner("a", Limits{})
				time.Sleep(housekeepingInterval)
				paused.bucketDown.Store(true)
				paused.etcdDown.Store(true)
				loggedSequence := make(chan uint64, 1)
				if test.isWriting {
					go func() {
						response, _ := paused.Append(c.ctx, makeRequest(1, 2, false))
						loggedSequence <- response.GetSequence()
					}()
				} else {
					loggedSequence <- 0
				}
				c.startOwner("b", Limits{})
				// The stored end must suffice if the successor has written nothing.
				if !test.hasEtcd {
					c.appendValues("3", "4")
				}
				if test.isTrimmed {
					c.trimLog(5)
				}
				c.replaceObject(formatTestKey(2), nil)
				paused.etcdDown.Store(!test.hasEtcd)
				paused.bucketDown.Store(false)
				time.Sleep(2 * leaseDuration)
				require.Zero(c, <-loggedSequence)
				require.Zero(c, paused.getStatedEnd())
			})
		})
	}
}

func TestSuccessorWhoseFenceIsLostDuringItsWaitFencesAgain(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		successor.fresh.Store(true)
		c.assignLog(successor, successor)
		c.waitForChunk(2)
		c.replaceObject(formatTestKey(2), nil)
		successor.waitUntilActive()
		require.Zero(c, previous.getStatedEnd())
	})
}
