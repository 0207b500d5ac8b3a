package coordinator

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
)

var (
	allLogs      = []uint32{0, 1, 2, 3}
	allLogsTwice = []uint32{0, 0, 1, 1, 2, 2, 3, 3}
)

// takeBarrierLogs returns the sorted logs that have had a barrier since the previous call.
func (c *testCluster) takeBarrierLogs() (logs []uint32) {
	c.runLocked(func() { logs, c.barrierLogs = c.barrierLogs, nil })
	slices.Sort(logs)
	return logs
}

// setLastLogBarrier sets the error of the barriers that the current leader runs on the last log.
func (c *testCluster) setLastLogBarrier(err error) {
	current := c.getTerm()
	current.editor.runLogBarrier = func(ctx context.Context, log uint32) (uint64, error) {
		if log == testLogCount-1 {
			return 0, err
		}
		return current.runLogBarrier(ctx, log)
	}
}

func TestNameChangeReturnsAfterABarrierOnEveryLogAlsoIfItIsRepeated(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		first, second, current := c.createCollection("first", 1), c.createCollection("second", 1), c.getTerm()
		require.Equal(c, allLogsTwice, c.takeBarrierLogs(), "each creation has one barrier")
		setAlias := func(collectionID uint64) func() codes.Code {
			return func() codes.Code {
				return getCode(
					current.SetAlias(c.ctx, &seguepb.SetAliasRequest{Alias: "live", CollectionId: collectionID}),
				)
			}
		}
		rename := func() codes.Code {
			return getCode(
				current.AlterCollection(c.ctx, &seguepb.AlterCollectionRequest{CollectionId: first, NewName: "third"}),
			)
		}
		for index, step := range []struct {
			change   func() codes.Code
			expected codes.Code
		}{
			{setAlias(first), codes.OK},
			{setAlias(second), codes.OK},
			{setAlias(0), codes.OK},
			{rename, codes.OK},
			{func() codes.Code { return c.dropCollection("second") }, codes.NotFound},
		} {
			c.setLastLogBarrier(errOutage)
			require.Equal(c, codes.Unavailable, step.change(), index)
			c.takeBarrierLogs()
			current.editor.runLogBarrier = current.runLogBarrier
			require.Equal(c, step.expected, step.change(), index)
			require.Equal(c, allLogs, c.takeBarrierLogs(), index)
		}
	})
}

func TestNameIsNotReusedBeforeTheBarrierOfItsPreviousChange(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		renamed, current := c.createCollection("items", 1), c.getTerm()
		c.setLastLogBarrier(errOutage)
		rename := &seguepb.AlterCollectionRequest{CollectionId: renamed, NewName: "previous"}
		require.Equal(c, codes.Unavailable, getCode(current.AlterCollection(c.ctx, rename)))
		require.Equal(c, codes.Unavailable, getCode(current.CreateCollection(c.ctx, newCreateRequest("items", 1))))
		require.NotContains(c, current.mirror.GetDirectory().GetCollections(), "items")

		c.stopNode(current.registration.GetId())
		c.takeBarrierLogs()
		require.NotEqual(c, renamed, c.createCollection("items", 1))
		require.Equal(c, allLogsTwice, c.takeBarrierLogs(), "one barrier precedes the creation, and one follows it")
	})
}
