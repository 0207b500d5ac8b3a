package maintenance

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
)

// setResources sets the report of every node that has capability. A query node holds every shard of collectionID.
func (c *testCluster) setResources(
	capability string,
	collectionID uint64,
	report *seguepb.NodeReport,
) (nodeIDs []string) {
	c.change(func() {
		for nodeID, member := range c.nodes {
			if slices.Contains(member.registration.GetCapabilities(), capability) {
				member.resources, nodeIDs = proto.CloneOf(report), append(nodeIDs, nodeID)
				for shardID := range uint32(8) {
					if capability == node.CapabilityQuery {
						replica := &seguepb.ReplicaReport{CollectionId: collectionID, ShardId: shardID}
						member.resources.Replicas = append(member.resources.Replicas, replica)
					}
				}
			}
		}
	})
	return nodeIDs
}

func TestConversionWaitsForHeadroomAndResumesByItself(t *testing.T) {
	for resource, shortage := range map[string]*seguepb.NodeReport{
		"available memory": {MemoryLimitBytes: 1 << 30, MemoryAvailableBytes: 100 << 20},
		"free cache disk":  {CacheFreeBytes: new(uint64(10))},
	} {
		for _, capability := range []string{node.CapabilityQuery, node.CapabilityCompact} {
			t.Run(
				resource+"/"+capability,
				func(t *testing.T) { checkConversionWaits(t, capability, resource, shortage) },
			)
		}
	}
}

func checkConversionWaits(t *testing.T, capability, resource string, shortage *seguepb.NodeReport) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 2, noMetric)
		c.insertAndFlush(collectionID, 0, 100)
		nodeIDs := c.setResources(capability, collectionID, shortage)
		require.NotEmpty(t, nodeIDs)
		c.armGate()
		time.Sleep(10 * time.Minute)
		require.Zero(t, c.countTasks((*seguepb.Task).GetConversion))
		blockers := strings.Join(c.manager.GetStorageStatus().GetBlockers(), "\n")
		for _, nodeID := range nodeIDs {
			require.Regexp(t, `conversion waits for node `+nodeID+`, which has \d+ MiB of `+resource, blockers)
		}
		c.insertAndFlush(collectionID, 100, 10)

		c.setResources(capability, collectionID, &seguepb.NodeReport{
			MemoryLimitBytes: 1 << 30, MemoryAvailableBytes: 200 << 20, CacheFreeBytes: new(uint64(1 << 30)),
		})
		c.waitUntil(2*time.Minute, "conversion", c.isConverted)
		require.Empty(t, c.manager.GetStorageStatus().GetBlockers())
		c.requireExpectedRows(collectionID)
	})
}

func TestConversionWaitsWhileANodeOfTheShardLoadsAReplica(t *testing.T) {
	for name, ended := range map[string]*seguepb.ReplicaReport{
		"loaded": {CollectionId: 99, PinnedRevision: 1, ServingRevision: 1},
		"failed": {CollectionId: 99, PinnedRevision: 1, Error: "no memory"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				collectionID, otherID := c.createCollection("c", 2, noMetric), c.createCollection("other", 1, noMetric)
				c.insertAndFlush(collectionID, 0, 100)
				c.insertAndFlush(otherID, 0, 100)
				setReplica := func(replica *seguepb.ReplicaReport) []string {
					report := &seguepb.NodeReport{Replicas: []*seguepb.ReplicaReport{replica}}
					return c.setResources(node.CapabilityQuery, collectionID, report)
				}
				countConversions := func(id uint64) int {
					return c.countTasks(func(task *seguepb.Task) bool {
						return task.GetConversion() && task.GetCollection().GetId() == id
					})
				}
				nodeIDs := setReplica(&seguepb.ReplicaReport{CollectionId: 99, PinnedRevision: 1})
				c.armGate()
				time.Sleep(time.Minute)
				require.Zero(t, countConversions(collectionID))
				require.Positive(t, countConversions(otherID))
				require.Contains(t, c.manager.GetStorageStatus().GetBlockers(),
					"conversion waits for node "+nodeIDs[0]+", which is loading a replica")

				setReplica(ended)
				c.waitUntil(2*time.Minute, "conversion", c.isConverted)
				c.requireExpectedRows(collectionID)
			})
		})
	}
}

func TestRunningConversionsCountAgainstHeadroom(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 4, noMetric)
		c.insertAndFlush(collectionID, 0, 100)
		var largestBytes uint64
		state, err := c.manager.GetCollectionState(t.Context(), &seguepb.CollectionRequest{CollectionId: collectionID})
		require.NoError(t, err)
		for _, segment := range state.GetSegments() {
			largestBytes = max(largestBytes, compaction.GetSegmentBytes(segment))
		}
		// A task needs twice its input.
		c.setResources(node.CapabilityQuery, collectionID, &seguepb.NodeReport{CacheFreeBytes: new(2 * largestBytes)})
		var startedBytes atomic.Uint64
		finish := make(chan struct{})
		c.change(func() {
			c.interceptTask = func(_ context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
				if task.GetConversion() && task.GetRewrite() != nil {
					for _, segment := range task.GetInputs().GetSegments() {
						startedBytes.Add(compaction.GetSegmentBytes(segment))
					}
					<-finish
				}
				return nil
			}
		})
		c.armGate()
		time.Sleep(20 * time.Second)
		runningBytes, blockers := startedBytes.Load(), c.manager.GetStorageStatus().GetBlockers()
		close(finish)
		require.Positive(t, runningBytes)
		require.LessOrEqual(t, runningBytes, largestBytes)
		require.Empty(t, blockers, "waiting for another conversion is no blocker")
		c.waitUntil(2*time.Minute, "conversion", c.isConverted)
	})
}
