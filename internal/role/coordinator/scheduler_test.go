package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRestartOfAllNodesKeepsEveryShardRoutableAndMovesNoData(t *testing.T) {
	for _, replicaCount := range []int{1, 2, 3, 4} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			runSimulation(t, Config{ReplicaCount: replicaCount}, func(c *testCluster) {
				c.startNodes(1, 6)
				c.createCollection("items", 6)
				before, waiting := c.listHolders(), c.listNodeIDs()
				c.requestDrain(waiting...)
				c.waitUntil("every node has restarted", func() bool {
					waiting = slices.DeleteFunc(waiting, func(id string) bool {
						directive := c.getDirective(id)
						if !directive.GetDrainPermitted() {
							return false
						}
						var capabilities []string
						c.runLocked(func() {
							capabilities = c.nodes[id].registration.GetCapabilities()
							require.NotEqual(c, id, c.leaderID, "the leader may not stop")
						})
						for _, log := range directive.GetLogs() {
							require.NotEqual(c, id, log.GetOwnerId(), "a log owner may not stop")
						}
						c.stopNode(id)
						c.startNode(id, 2, capabilities...)
						return true
					})
					c.requireRoutable()
					return len(waiting) == 0
				})
				c.requireRoutableFor(10 * time.Second)
				require.Equal(c, before, c.listHolders())
				owners := c.listLogOwners()
				slices.Sort(owners)
				require.Equal(c, []string{"log-0", "log-0", "log-1", "log-1"}, owners)
			})
		})
	}
}

func TestPermitWaitsForProxiesToApplyTheRouting(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.runLocked(func() { c.nodes["proxy-1"].paused = true })
		c.requestDrain("query-0")
		time.Sleep(2 * time.Second)
		require.False(c, c.getDirective("query-0").GetDrainPermitted())
		require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "proxy")
		require.Equal(
			c,
			[]string{"query-1"},
			c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses(),
		)
		time.Sleep(handoverTimeout)
		require.True(c, c.getDirective("query-0").GetDrainPermitted(), "the wait is bounded")
	})
}

func TestPermitBelongsToOneProcessAndSurvivesTheLeader(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		_, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"query-0", "query-1"}})
		require.NoError(c, err)
		time.Sleep(time.Second)
		c.stopNode(c.getLeader().registration.GetId())
		time.Sleep(5 * time.Second)
		require.True(c, c.getDirective("query-0").GetDrainPermitted())
		require.False(c, c.getDirective("query-1").GetDrainPermitted())
		require.Contains(c, c.getDirective("query-1").GetDrainBlocker(), "shard 0 of collection 1")

		c.stopNode("query-0")
		c.startNode("query-0", 2, node.CapabilityQuery)
		c.waitUntil(
			"query-1 may stop",
			func() bool { c.requireRoutable(); return c.getDirective("query-1").GetDrainPermitted() },
		)
		require.False(c, c.getDirective("query-0").GetDrainPermitted())

		_, err = c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"query-1"}, Cancel: true})
		require.NoError(c, err)
		time.Sleep(time.Second)
		require.False(c, c.getDirective("query-1").GetDrainPermitted())
		require.Len(c, c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses(), 2)

		_, err = c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"query-9"}})
		require.Equal(c, codes.NotFound, status.Code(err))
	})
}

func TestNodeThatDoesNotReturnLosesItsReplicas(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"crash": 5 * time.Second, "drain": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runSimulation(
				t,
				Config{CrashGracePeriod: 5 * time.Second, RestartTimeout: 20 * time.Second},
				func(c *testCluster) {
					c.startNodes(1, 3)
					key := placement.ShardKey{CollectionID: c.createCollection("items", 1)}
					if name == "drain" {
						c.requestDrain("query-0")
						c.waitUntil(
							"query-0 may stop",
							func() bool { return c.getDirective("query-0").GetDrainPermitted() },
						)
					}
					c.stopNode("query-0")
					c.requireRoutableFor(timeout - time.Second)
					require.Equal(c, []string{"query-1"}, c.listHolders()[key])
					c.requireRoutableFor(3 * time.Second)
					require.Equal(c, []string{"query-1", "query-2"}, c.listHolders()[key])
				},
			)
		})
	}
}

func TestLogsMoveAfterABrokenStreamOrSilence(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.startNode("log-2", 1, node.CapabilityLog)
		c.stopNode("log-0")
		time.Sleep(100 * time.Millisecond)
		require.NotContains(c, c.listLogOwners(), "log-0")

		c.runLocked(func() { c.nodes["log-1"].paused = true })
		time.Sleep(time.Second)
		require.Contains(c, c.listLogOwners(), "log-1")
		time.Sleep(700 * time.Millisecond)
		require.Equal(c, slices.Repeat([]string{"log-2"}, testLogCount), c.listLogOwners())
	})
}

func TestNewLeaderKeepsTheAssignment(t *testing.T) {
	for _, etcdWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("etcd wiped ", etcdWiped), func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 3)
				c.createCollection("items", 5)
				// The added nodes make the assignment differ from the one that a fresh plan gives.
				c.startNode("a-query", 1, node.CapabilityQuery)
				c.startNode("a-log", 1, node.CapabilityLog)
				c.requireRoutableFor(10 * time.Second)
				holders, owners, epoch := c.listHolders(), c.listLogOwners(), c.getDirective("proxy-0").GetEpoch()
				require.NotEmpty(c, c.getDirective("a-query").GetReplicas(), "an added node takes load")

				c.stopNode(c.getLeader().registration.GetId())
				if etcdWiped {
					c.runLocked(func() { clear(c.values) })
				}
				c.requireRoutableFor(30 * time.Second)
				require.Greater(c, c.getDirective("proxy-0").GetEpoch(), epoch)
				require.Len(c, c.getDirective("proxy-0").GetRouting().GetCollections(), 1)
				require.Equal(c, holders, c.listHolders())
				require.Equal(c, owners, c.listLogOwners())
			})
		})
	}
}

func TestOutageSuspendsPermitsAndLogMoves(t *testing.T) {
	for name, blocker := range map[string]string{"etcd": "etcd is unavailable", "bucket": "the bucket is unavailable"} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 4)
				c.createCollection("items", 2)
				holders := c.listHolders()
				setOutage := func(down bool) {
					c.runLocked(func() {
						if c.etcdDown = down && name == "etcd"; down && name == "bucket" {
							c.nodes[c.leaderID].bucket.SetInterceptor(
								func(context.Context, objstore.Request, func() error) error { return errOutage },
							)
						} else {
							c.nodes[c.leaderID].bucket.SetInterceptor(nil)
						}
					})
				}
				setOutage(true)
				c.requireRoutableFor(10 * time.Second)
				c.requestDrain("query-0")
				c.stopNode("log-0")
				c.requireRoutableFor(50 * time.Second)
				require.Equal(c, holders, c.listHolders())
				// Only etcd can show that the owner is gone, and not cut off from the coordinator alone.
				require.Equal(c, name == "etcd", slices.Contains(c.listLogOwners(), "log-0"))
				require.Equal(c, blocker, c.getDirective("query-0").GetDrainBlocker())
				require.False(c, c.getDirective("query-0").GetDrainPermitted())
				setOutage(false)
				time.Sleep(1200 * time.Millisecond)
				require.NotContains(c, c.listLogOwners(), "log-0")
				c.waitUntil("query-0 may stop", func() bool { return c.getDirective("query-0").GetDrainPermitted() })
			})
		})
	}
}

func TestLogsStayWithAConnectedOwnerWhileEtcdIsDown(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		owners := c.listLogOwners()
		c.runLocked(func() { c.etcdDown = true })
		c.startNode("log-2", 1, node.CapabilityLog)
		time.Sleep(2 * rebalanceDelay)
		c.runLocked(func() { c.nodes["log-0"].paused = true })
		time.Sleep(time.Minute)
		require.Equal(c, owners, c.listLogOwners())
		c.runLocked(func() { c.etcdDown = false })
		c.waitUntil("the silent owner is replaced", func() bool { return !slices.Contains(c.listLogOwners(), "log-0") })
	})
}

func TestLogsStayWithAnOwnerThatIsCutOffTogetherWithEtcd(t *testing.T) {
	for phase := time.Duration(0); phase < registrationPollInterval; phase += registrationPollInterval / 8 {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 1)
			owners := c.listLogOwners()
			time.Sleep(2*rebalanceDelay + phase)
			c.runLocked(func() { c.etcdDown, c.nodes["log-0"].paused = true, true })
			time.Sleep(time.Minute)
			require.Equal(c, owners, c.listLogOwners(), "phase %v", phase)
		})
	}
}

func TestOnlyAffectedNodesGetDirectives(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 1}, func(c *testCluster) {
		c.startNodes(1, 2)
		collectionID := c.createCollection("items", 2)
		countDirectives := func() map[string]int {
			counts := map[string]int{}
			c.runLocked(func() {
				for id, member := range c.nodes {
					counts[id] = member.directiveCount
				}
			})
			return counts
		}
		expected := countDirectives()
		current := c.getTerm()
		_, err := current.mirror.UpdateManifest(c.ctx, collectionID, 0, func(manifest *seguepb.Manifest) error {
			manifest.Contents.FlushSequence = 9
			manifest.RetiredFiles = []*seguepb.RetiredFile{{Key: "retired"}}
			return nil
		})
		require.NoError(c, err)
		time.Sleep(time.Minute)
		holderID := c.listHolders()[placement.ShardKey{CollectionID: collectionID}][0]
		expected[holderID]++
		expected[c.listLogOwners()[current.mirror.GetCollection(collectionID).GetShards()[0].GetLog()]]++
		require.Equal(c, expected, countDirectives())
		manifest := c.getDirective(holderID).GetReplicas()[0].GetManifest()
		require.EqualValues(c, 9, manifest.GetContents().GetFlushSequence())
		require.Empty(c, manifest.GetRetiredFiles())
	})
}

// splitShard replaces the only shard of a collection with two empty ones.
func (c *testCluster) splitShard(collectionID uint64) {
	mirror := c.getTerm().mirror
	children := []*seguepb.Shard{
		{Id: 1, Range: &seguepb.HashRange{End: schema.HashSpace / 2}},
		{Id: 2, Range: &seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace}},
	}
	for _, child := range children {
		_, err := mirror.UpdateManifest(
			c.ctx,
			collectionID,
			child.GetId(),
			func(*seguepb.Manifest) error { return nil },
		)
		require.NoError(c, err)
	}
	_, err := mirror.UpdateCollection(c.ctx, collectionID, func(record *seguepb.CollectionRecord) error {
		record.Shards = children
		return nil
	})
	require.NoError(c, err)
}

func TestLargeParentServesUntilTheSlowerReplicaHasLoadedItsChildren(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		const loadDuration = 2 * time.Minute
		c.startNodes(1, 2)
		collectionID := c.createCollection("items", 1)
		_, err := c.getTerm().mirror.UpdateManifest(c.ctx, collectionID, 0, func(manifest *seguepb.Manifest) error {
			manifest.Contents = &seguepb.ShardContents{Segments: []*seguepb.Segment{
				{
					Id:    "large",
					Range: &seguepb.HashRange{End: schema.HashSpace},
					Files: []*seguepb.FileReference{
						{Key: "large", Kind: uint32(format.KindSegment), Version: 1, SizeBytes: 10 << 30},
					},
				},
			}}
			return nil
		})
		require.NoError(c, err)
		time.Sleep(loadDuration)
		c.runLocked(func() { c.nodes["query-1"].loadDuration = loadDuration })
		c.splitShard(collectionID)
		listShards := func() []*seguepb.ShardRoute {
			return c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()
		}
		time.Sleep(loadDuration - time.Second)
		require.Len(c, listShards(), 1)
		time.Sleep(5 * time.Second)
		require.Len(c, listShards(), 2)
	})
}

func TestSplitRoutesToTheParentUntilItsChildrenServe(t *testing.T) {
	for _, leaderCrashes := range []bool{false, true} {
		t.Run(fmt.Sprint("leader crashes ", leaderCrashes), func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 4)
				collectionID := c.createCollection("items", 1)
				parentHolders := c.listHolders()[placement.ShardKey{CollectionID: collectionID}]
				c.splitShard(collectionID)
				c.requireRoutableFor(replicaLoadTime / 4)
				require.Equal(
					c,
					parentHolders,
					c.listHolders()[placement.ShardKey{CollectionID: collectionID, ShardID: 2}],
				)
				if leaderCrashes {
					c.stopNode(c.getLeader().registration.GetId())
				}
				c.requireRoutableFor(20 * time.Second)
				require.Len(c, c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards(), 2)
				for index := range 4 {
					require.Len(
						c,
						c.getDirective(fmt.Sprint("query-", index)).GetReplicas(),
						1,
						"the children spread out",
					)
				}
			})
		})
	}
}

func TestPinsIncludeReplicasThatHaveNotReported(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		host := c.getTerm().scheduler
		c.runLocked(func() { c.nodes["query-1"].paused = true })
		collectionID := c.createCollection("items", 1)
		replicas := host.ListReplicas(collectionID, 0)
		require.Len(c, replicas, 2)
		require.NotNil(c, replicas[0].Report)
		require.Nil(c, replicas[1].Report)

		require.True(c, host.HasCompletePins())
		c.runLocked(func() {
			c.extraRegistrations = append(c.extraRegistrations, newRegistration("query-2", 1, node.CapabilityQuery))
		})
		time.Sleep(2 * registrationPollInterval)
		require.False(c, host.HasCompletePins())
	})
}

func TestRegistrationCountsForPlacementOnlyAfterItsGateCheck(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		key := placement.ShardKey{CollectionID: c.createCollection("items", 1)}
		host := c.getTerm().scheduler
		registration := newRegistration("query-1", 1, node.CapabilityQuery)
		registration.GateChecked = false
		unchecked := host.openSession(registration, time.Now())
		host.applyReport(unchecked, &seguepb.NodeReport{Registration: registration, Ready: true})
		time.Sleep(time.Second)
		require.Len(c, host.ListReplicas(key.CollectionID, key.ShardID), 1)

		host.applyReport(
			unchecked,
			&seguepb.NodeReport{Registration: newRegistration("query-1", 1, node.CapabilityQuery), Ready: true},
		)
		time.Sleep(time.Second)
		require.Len(c, host.ListReplicas(key.CollectionID, key.ShardID), 2)
	})
}

func TestNewLeaderMovesTheLogsOfAnOwnerThatFailedWithItsPredecessor(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		time.Sleep(time.Second)
		c.runLocked(func() { c.extraRegistrations = append(c.extraRegistrations, c.nodes["log-0"].registration) })
		c.stopNode(c.getLeader().registration.GetId())
		c.stopNode("log-0")
		time.Sleep(settlingQuietPeriod + 250*time.Millisecond)
		require.NotContains(c, c.listLogOwners(), "log-0")
		require.True(
			c,
			slices.ContainsFunc(c.getDirective("log-1").GetLogs(), (*seguepb.LogAssignment).GetPreviousOwnerDown),
		)
	})
}

func TestQuietPeriodOfANewLeaderCountsFromTheArrivalOfEachStream(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		leaderID, standbyID := c.getCoordinatorIDs()
		c.runLocked(func() {
			c.extraRegistrations = append(c.extraRegistrations, c.nodes["log-0"].registration)
			c.nodes[standbyID].bucket.SetInterceptor(
				func(_ context.Context, _ objstore.Request, apply func() error) error {
					time.Sleep(100 * time.Millisecond)
					return apply()
				},
			)
		})
		c.stopNode(leaderID)
		c.stopNode("log-0")
		time.Sleep(100 * time.Millisecond)
		current, err := c.findLeader().getTerm(c.ctx)
		require.NoError(c, err)
		startTime := time.Now()
		require.NoError(c, current.scheduler.waitUntilSettled(c.ctx))
		require.InDelta(c, firstReportDelay, time.Since(startTime), float64(livenessCheckInterval))
	})
}

func TestCompactionDebtMarksOnlyTheRouteOfItsCollection(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		embeddings := c.createCollection("embeddings", 1)
		c.createCollection("orders", 4)
		for _, isOverloaded := range []bool{true, false} {
			c.getTerm().scheduler.SetOverloadedCollections(map[uint64]bool{embeddings: isOverloaded})
			time.Sleep(100 * time.Millisecond)
			routes := c.getDirective("proxy-0").GetRouting().GetCollections()
			require.Equal(c, []bool{isOverloaded, false}, []bool{routes[0].GetOverloaded(), routes[1].GetOverloaded()})
			names := c.getStatus().GetOverloadedCollections()
			require.Equal(c, isOverloaded, slices.Equal([]string{"embeddings"}, names))
		}
	})
}

func TestPermitOfABusyNodeWaitsForACopy(t *testing.T) {
	runSimulation(t, Config{RestartTimeout: 30 * time.Second}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("c", 1)
		c.startNode("query-2", 1, node.CapabilityQuery)
		c.setQueryLoad(6)
		time.Sleep(time.Second)
		startTime := time.Now()
		c.requestDrain("query-0")
		c.waitUntil("the blocker is named", func() bool {
			return strings.Contains(c.getDirective("query-0").GetDrainBlocker(), "query-1 would be overloaded")
		})
		c.waitUntil("the permit arrives", func() bool { return c.getDirective("query-0").GetDrainPermitted() })
		require.Len(c, c.getDirective("query-2").GetReplicas(), 1)
		require.Greater(c, time.Since(startTime), replicaLoadTime)
		require.Less(c, time.Since(startTime), 30*time.Second)

		c.stopNode("query-0")
		c.startNode("query-0", 2, node.CapabilityQuery)
		c.waitUntil("the copy is dropped", func() bool { return len(c.getDirective("query-2").GetReplicas()) == 0 })
		c.requireRoutable()
	})
}
