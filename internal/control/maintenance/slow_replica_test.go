package maintenance

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

const (
	// slowNodeID is a query node that needs slowPrefetchDuration for each prefetch.
	slowNodeID           = "slow-query"
	slowPrefetchDuration = time.Minute
)

// startConversionWithSlowReplica converts one shard of segmentCount segments.
func (c *testCluster) startConversionWithSlowReplica(segmentCount int) (collectionID uint64) {
	collectionID = c.createCollection("c", 1, noMetric)
	c.insertAndFlush(collectionID, 0, segmentCount*segmentRows)
	c.change(func() {
		c.nodes[slowNodeID] = &testNode{registration: newRegistration(slowNodeID, 2, node.CapabilityQuery)}
	})
	c.armGate()
	return collectionID
}

func (c *testCluster) countNewSegments(collectionID uint64) (segmentCount int) {
	for _, segment := range c.getContents(collectionID, 1).GetSegments() {
		if segment.GetFiles()[0].GetVersion() == 2 {
			segmentCount++
		}
	}
	return segmentCount
}

func (c *testCluster) hasSlowNodeBlocker() bool {
	return slices.ContainsFunc(c.manager.GetStorageStatus().GetBlockers(), func(blocker string) bool {
		return strings.Contains(blocker, slowNodeID)
	})
}

func TestSlowReplicaDelaysNoCommitAndIsABlocker(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.startConversionWithSlowReplica(4)
		time.Sleep(slowPrefetchDuration / 2)
		require.Equal(t, 4, c.countNewSegments(collectionID))
		require.True(t, c.hasSlowNodeBlocker())
		time.Sleep(slowPrefetchDuration)
		require.False(t, c.hasSlowNodeBlocker())
		c.requireExpectedRows(collectionID)
	})
}

func TestCommitsWaitForAReplicaThatLacksTooManyBytes(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.change(func() {
			c.interceptTask = func(_ context.Context, task *seguepb.Task, result *seguepb.TaskResult) error {
				if task.GetConversion() {
					result.GetSegments()[0].GetFiles()[0].SizeBytes = 100 << 20
				}
				return nil
			}
		})
		collectionID := c.startConversionWithSlowReplica(4)
		time.Sleep(slowPrefetchDuration / 2)
		require.Equal(t, 2, c.countNewSegments(collectionID))
		require.True(t, c.hasSlowNodeBlocker())
	})
}

func TestCommitWaitsForASlowReplicaIfNoOtherHasVerifiedTheOutputs(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.change(func() {
			c.nodes["query"].pausedAt = time.Now()
			c.nodes[corruptingNodeID] = &testNode{
				registration: newRegistration(corruptingNodeID, 2, node.CapabilityQuery),
			}
		})
		collectionID := c.startConversionWithSlowReplica(4)
		time.Sleep(slowPrefetchDuration / 2)
		require.Zero(t, c.countNewSegments(collectionID))
		time.Sleep(slowPrefetchDuration)
		require.Equal(t, 4, c.countNewSegments(collectionID))
	})
}
