package coordinator

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (c *testCluster) listFirstShardRoutes() []*seguepb.ShardRoute {
	return c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()
}

// startViewAtFallbackRoute gives the nodes with nodeIDs one view, which they first report once the proxy no longer
// prefers them. Its iterator has begun after their last report under the earlier route.
func (c *testCluster) startViewAtFallbackRoute(nodeIDs ...string) {
	c.runLocked(func() {
		for _, id := range nodeIDs {
			member := c.nodes[id]
			member.extendReport = func(report *seguepb.NodeReport) {
				route := c.nodes["proxy-0"].directive.GetRouting().GetCollections()[0].GetShards()[0]
				if slices.Contains(route.GetAddresses(), id) {
					return
				}
				member.extendReport, member.viewStartTimes = nil, map[uint64]time.Time{1: time.Now().Add(-time.Second)}
				for _, replica := range report.GetReplicas() {
					replica.RunningIterations = listViews(member.viewStartTimes)
				}
			}
		}
	})
}

func TestGrantedPermitWaitsForAViewThatBeganDuringTheWait(t *testing.T) {
	for name, release := range map[string]func(c *testCluster){
		"the iterator ends":     func(c *testCluster) { c.setViews("query-0", nil) },
		"the peer has the view": func(c *testCluster) { c.setViews("query-1", map[uint64]time.Time{1: time.Now()}) },
		"the wait is bounded":   func(*testCluster) { time.Sleep(maxViewHoldTime) },
		"only a view of a later page remains": func(c *testCluster) {
			c.setViews("query-0", map[uint64]time.Time{2: time.Now()})
		},
	} {
		t.Run(name, func(t *testing.T) {
			const restartTimeout = 5 * time.Second
			runSimulation(t, Config{RestartTimeout: restartTimeout}, func(c *testCluster) {
				c.startNodes(1, 2)
				c.createCollection("items", 1)
				c.startViewAtFallbackRoute("query-0")
				c.requestDrain("query-0")
				time.Sleep(4 * restartTimeout)
				require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "search iterator needs")
				require.Equal(c, []string{"query-0"}, c.listFirstShardRoutes()[0].GetFallbackAddresses())
				scheduler := c.getTerm().scheduler
				scheduler.mutex.Lock()
				hasLostQueryNode := scheduler.hasLostQueryNode
				scheduler.mutex.Unlock()
				require.False(c, hasLostQueryNode, "the wait must not count towards RestartTimeout")
				release(c)
				c.waitUntil("the permit", func() bool { return c.getDirective("query-0").GetDrainPermitted() })
			})
		})
	}
}

func TestTwoGrantedPermitsWaitForAViewThatOnlyTheirNodesHave(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 8}, func(c *testCluster) {
		c.startNodes(1, 8)
		c.createCollection("items", 1)
		nodeIDs := []string{"query-0", "query-1"}
		c.startViewAtFallbackRoute(nodeIDs...)
		require.NoError(c, c.getTerm().scheduler.setDrainRequests(&seguepb.DrainNodesRequest{NodeIds: nodeIDs}))
		time.Sleep(10 * time.Second)
		require.ElementsMatch(c, nodeIDs, c.listFirstShardRoutes()[0].GetFallbackAddresses())
		for _, id := range nodeIDs {
			require.False(c, c.getDirective(id).GetDrainPermitted())
		}
		c.setViews("query-2", map[uint64]time.Time{1: time.Now()})
		for _, id := range nodeIDs {
			require.True(c, c.getDirective(id).GetDrainPermitted())
		}
	})
}

func TestDepartingReplicaKeepsItsLastViewThroughASplit(t *testing.T) {
	for name, isDecommission := range map[string]bool{"restart": false, "decommission": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 3)
				collectionID := c.createCollection("items", 1)
				sourceID := c.listFirstShardRoutes()[0].GetAddresses()[0]
				c.startViewAtFallbackRoute(sourceID)
				request := &seguepb.DrainNodesRequest{NodeIds: []string{sourceID}, Decommission: isDecommission}
				require.NoError(c, c.getTerm().scheduler.setDrainRequests(request))
				time.Sleep(10 * time.Second)
				require.Equal(c, []string{sourceID}, c.listFirstShardRoutes()[0].GetFallbackAddresses())
				c.splitShard(collectionID)
				c.waitUntil("the routing has the children", func() bool { return len(c.listFirstShardRoutes()) == 2 })
				time.Sleep(10 * time.Second)
				for _, route := range c.listFirstShardRoutes() {
					require.Contains(c, slices.Concat(route.GetAddresses(), route.GetFallbackAddresses()), sourceID)
				}
				require.False(c, c.getDirective(sourceID).GetDrainPermitted())
				c.setViews(sourceID, nil)
				c.waitUntil("the permit", func() bool { return c.getDirective(sourceID).GetDrainPermitted() })
			})
		})
	}
}

func TestPermitThatWaitsForAViewIsNotDeliveredAfterAFailure(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster){
		"the peer has crashed": func(c *testCluster) { c.stopNode("query-1") },
		"the peer has lost the bucket": func(c *testCluster) {
			c.runLocked(func() {
				c.nodes["query-1"].extendReport = func(report *seguepb.NodeReport) { report.BucketError = new("refused") }
			})
		},
		"the bucket refuses writes": func(c *testCluster) {
			c.nodes[c.leaderID].bucket.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
				if request.Method == "PUT" {
					return errOutage
				}
				return apply()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				c.createCollection("items", 1)
				c.startViewAtFallbackRoute("query-0")
				c.requestDrain("query-0")
				time.Sleep(10 * time.Second)
				require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "search iterator needs")
				injectFault(c)
				time.Sleep(10 * time.Second)
				c.setViews("query-0", nil)
				time.Sleep(20 * time.Second)
				require.False(c, c.getDirective("query-0").GetDrainPermitted())

				if c.nodes[c.leaderID].bucket.SetInterceptor(nil); name == "the peer has crashed" {
					c.startNode("query-1", 1, node.CapabilityQuery)
				}
				c.runLocked(func() { c.nodes["query-1"].extendReport = nil })
				c.waitUntil("the permit", func() bool { return c.getDirective("query-0").GetDrainPermitted() })
			})
		})
	}
}

func TestPermitWaitsOnlyOnceForMoreViewsThanAReportLists(t *testing.T) {
	const viewLifetime, listedCount = time.Minute, 4
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		// Each second of the node's regular route starts a view that no peer has.
		var startTimes []time.Time
		c.runLocked(func() {
			c.nodes["query-0"].extendReport = func(report *seguepb.NodeReport) {
				route := c.nodes["proxy-0"].directive.GetRouting().GetCollections()[0].GetShards()[0]
				startTimes = slices.DeleteFunc(
					startTimes,
					func(at time.Time) bool { return time.Since(at) > viewLifetime },
				)
				isDue := len(startTimes) == 0 || time.Since(startTimes[len(startTimes)-1]) >= time.Second
				if isDue && slices.Contains(route.GetAddresses(), "query-0") {
					startTimes = append(startTimes, time.Now())
				}
				running := &seguepb.RunningIterations{IsTruncated: len(startTimes) > listedCount}
				for _, at := range startTimes[:min(len(startTimes), listedCount)] {
					view := &seguepb.RetainedView{
						Id:    uint64(at.UnixMilli()),
						AgeMs: uint64(time.Since(at).Milliseconds()),
					}
					running.Views = append(running.Views, view)
				}
				for _, replica := range report.GetReplicas() {
					replica.RunningIterations = running
				}
			}
		})
		time.Sleep(viewLifetime)
		c.requestDrain("query-0")
		time.Sleep(viewLifetime - 5*time.Second)
		require.False(c, c.getDirective("query-0").GetDrainPermitted())
		time.Sleep(15 * time.Second)
		require.True(c, c.getDirective("query-0").GetDrainPermitted())
	})
}
