package maintenance

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// runWithOldSnapshot runs a subtest on a cluster with a collection and its snapshot, both of generation 1.
func runWithOldSnapshot(t *testing.T, name string, test func(*testing.T, *testCluster)) {
	t.Run(name, func(t *testing.T) {
		runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
			c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 300)
			_, err := c.manager.CreateSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "old", CollectionName: "c"})
			require.NoError(t, err)
			test(t, c)
		})
	})
}

func (c *testCluster) convertCluster() {
	c.armGate()
	c.waitUntil(time.Minute, "conversion", c.isConverted)
}

func (c *testCluster) requestRestore(name string) error {
	_, err := c.manager.RestoreSnapshot(c.t.Context(), &seguepb.SnapshotRequest{Name: name, CollectionName: "restored"})
	return err
}

func (c *testCluster) readConvertedGeneration() uint32 {
	cluster, err := c.catalog.ReadCluster(c.t.Context())
	require.NoError(c.t, err)
	return cluster.GetConvertedGeneration()
}

func newRegistrationWithoutVersion1() *seguepb.NodeRegistration {
	registration := newRegistration("later", 2, node.CapabilityProxy)
	for _, versions := range registration.GetReadVersions() {
		versions.Min = versions.GetMax()
	}
	return registration
}

func isCopy(task *seguepb.Task) bool { return task.GetCopy() != nil }

func TestRestoreIsRefusedWithoutAChangeIfANodeCannotReadTheSnapshot(t *testing.T) {
	runWithOldSnapshot(t, "after conversion", func(t *testing.T, c *testCluster) {
		c.convertCluster()
		c.change(func() {
			c.nodes["later"] = &testNode{registration: newRegistrationWithoutVersion1(), writeGeneration: 2}
		})
		revision := c.keeper.GetCluster().GetHeader().GetRevision()
		err := c.requestRestore("old")
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.ErrorContains(t, err, "node later (generation 2) cannot read the snapshot's segment version 1")
		require.Equal(t, revision, c.keeper.GetCluster().GetHeader().GetRevision(), "a lower value would stop the node")

		_, err = c.manager.CreateSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "new", CollectionName: "c"})
		require.NoError(t, err)
		require.NoError(t, c.requestRestore("new"))
	})
}

func TestRestoreLowersTheConvertedGenerationBeforeItListsTheNodes(t *testing.T) {
	runWithOldSnapshot(t, "after conversion", func(t *testing.T, c *testCluster) {
		c.convertCluster()
		var generationAtListing uint32
		c.change(func() {
			c.listUnknownNodes = func() []*seguepb.NodeRegistration {
				generationAtListing = c.readConvertedGeneration()
				return []*seguepb.NodeRegistration{newRegistrationWithoutVersion1()}
			}
		})
		require.ErrorContains(t, c.requestRestore("old"), "node later")
		require.EqualValues(t, 1, generationAtListing)
		require.Zero(t, c.countTasks(isCopy))
		c.waitUntil(time.Minute, "the value is raised again", func() bool { return c.readConvertedGeneration() == 2 })
	})
}

func TestConvertedGenerationStaysLowUntilTheRestoredFilesAreConverted(t *testing.T) {
	for name, isConvertedFirst := range map[string]bool{"after conversion": true, "before finalize": false} {
		runWithOldSnapshot(t, name, func(t *testing.T, c *testCluster) {
			if isConvertedFirst {
				c.convertCluster()
			}
			release, result := c.holdTasks(isCopy), make(chan error, 1)
			go func() { result <- c.requestRestore("old") }()
			time.Sleep(time.Second)
			if !isConvertedFirst {
				c.armGate()
			}
			time.Sleep(time.Minute)
			require.EqualValues(t, 1, c.readConvertedGeneration())
			c.setConversionPaused(true)
			release()
			require.NoError(t, <-result)
			time.Sleep(time.Minute)
			require.EqualValues(t, 1, c.readConvertedGeneration())
			c.setConversionPaused(false)
			c.waitUntil(time.Minute, "conversion", c.isConverted)
			require.EqualValues(t, 2, c.readConvertedGeneration())
		})
	}
}

func TestDelayedSwapDoesNotRaiseTheConvertedGenerationAfterARestore(t *testing.T) {
	for name, changesLeader := range map[string]bool{"same leader": false, "later leader": true} {
		runWithOldSnapshot(t, name, func(t *testing.T, c *testCluster) {
			release := c.holdTasks(isRewrite)
			c.armGate()
			c.waitUntil(time.Minute, "the commit", func() bool { return c.keeper.GetWriteGeneration() == 2 })
			// The next PUT of the cluster record is the one that raises the value.
			var delayFirst sync.Once
			delayed, resumed := make(chan struct{}), make(chan struct{})
			c.store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
				isFirst := false
				if request.Method == "PUT" && request.Key == catalog.ClusterKey {
					delayFirst.Do(func() { isFirst = true })
				}
				if isFirst {
					close(delayed)
					<-resumed
				}
				return apply()
			})
			release()
			<-delayed
			if changesLeader {
				c.startLeader()
			}
			c.holdTasks(isRewrite)
			require.NoError(t, c.requestRestore("old"))
			close(resumed)
			time.Sleep(10 * time.Second)
			require.EqualValues(t, 1, c.readConvertedGeneration())
		})
	}
}
