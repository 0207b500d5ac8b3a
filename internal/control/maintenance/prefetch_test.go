package maintenance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// corruptingNodeID is a query node whose disk changes every file.
const corruptingNodeID = "corrupting-query"

// checkPrefetchedFiles answers like a query node.
func (c *testCluster) checkPrefetchedFiles(ctx context.Context, nodeID string, request *seguepb.PrefetchRequest) error {
	if nodeID == corruptingNodeID {
		return status.Error(codes.DataLoss, "checksum mismatch")
	}
	if nodeID == slowNodeID && !syncutil.Sleep(ctx, slowPrefetchDuration) {
		return ctx.Err()
	}
	for _, file := range request.GetFiles() {
		if _, _, err := c.store.NewClient().Get(ctx, file.GetKey()); errors.Is(err, objstore.ErrNotFound) {
			return status.Error(codes.DataLoss, err.Error())
		}
	}
	return nil
}

func TestOutputThatAReplicaFindsDamagedIsNotCommittedAndTheTaskRunsAgain(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		deleteOutput := func(ctx context.Context, _ *seguepb.Task, result *seguepb.TaskResult) error {
			if len(result.GetSegments()) == 0 {
				return nil
			}
			return c.store.Delete(ctx, result.GetSegments()[0].GetFiles()[0].GetKey())
		}
		c.change(func() { c.interceptTask = deleteOutput })
		inputs := c.getContents(collectionID, 1).GetSegments()
		c.armGate()
		time.Sleep(time.Minute)
		require.Positive(t, c.countTasks(func(task *seguepb.Task) bool { return task.GetRewrite() != nil }))
		for _, segment := range inputs {
			require.NotEmpty(t, c.listKeys(segment.GetFiles()[0].GetKey()))
		}
		c.requireExpectedRows(collectionID)

		c.change(func() { c.interceptTask = nil })
		c.waitUntil(time.Hour, "conversion", c.isConverted)
		c.requireExpectedRows(collectionID)
	})
}

func TestOutputIsCommittedAlthoughTheDiskOfOneReplicaCorruptsIt(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(_ *testing.T, c *testCluster) {
		registration := newRegistration(corruptingNodeID, 2, node.CapabilityQuery)
		c.change(func() { c.nodes[corruptingNodeID] = &testNode{registration: registration} })
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.armGate()
		c.waitUntil(time.Hour, "conversion", c.isConverted)
		c.requireExpectedRows(collectionID)
	})
}
