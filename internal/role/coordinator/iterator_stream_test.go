package coordinator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// iteratorStream starts search iterators without a pause. Each has a view on viewCount random nodes of the first shard's
// route, which no node can rebuild. The cluster's mutex guards its fields.
type iteratorStream struct {
	cluster *testCluster
	random  *rand.Rand
	nextID  uint64
	running map[uint64]*simulatedIterator
	// viewCount is 1 if each copy of a view fails.
	viewCount int
}

type simulatedIterator struct {
	startTime time.Time
	nodes     []*testNode
}

func newIteratorStream(c *testCluster) *iteratorStream {
	stream := &iteratorStream{cluster: c, random: rand.New(rand.NewPCG(1, 0)), running: map[uint64]*simulatedIterator{}}
	stream.viewCount = 2
	c.runLocked(func() {
		for _, member := range c.nodes {
			member.extendReport = func(report *seguepb.NodeReport) {
				for _, replica := range report.GetReplicas() {
					replica.RunningIterations = stream.listViewsLocked(member)
				}
			}
		}
	})
	return stream
}

func (s *iteratorStream) listViewsLocked(member *testNode) *seguepb.RunningIterations {
	running := &seguepb.RunningIterations{}
	for _, id := range slices.Sorted(maps.Keys(s.running)) {
		if iterator := s.running[id]; slices.Contains(iterator.nodes, member) {
			running.Views = append(running.Views,
				&seguepb.RetainedView{Id: id, AgeMs: uint64(time.Since(iterator.startTime).Milliseconds())})
		}
	}
	return running
}

// runUntil fails if a running iterator loses its last view before condition is true.
func (s *iteratorStream) runUntil(description string, condition func() bool) {
	const startInterval, iteratorDuration = 100 * time.Millisecond, 6 * time.Second
	c := s.cluster
	c.waitUntil(description, func() bool {
		time.Sleep(startInterval)
		c.runLocked(func() {
			addresses := c.nodes["proxy-0"].directive.GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()
			started := &simulatedIterator{startTime: time.Now()}
			for _, index := range s.random.Perm(len(addresses))[:min(s.viewCount, len(addresses))] {
				started.nodes = append(started.nodes, c.nodes[addresses[index]])
			}
			s.nextID++
			s.running[s.nextID] = started
			for id, iterator := range s.running {
				iterator.nodes = slices.DeleteFunc(iterator.nodes, func(member *testNode) bool {
					return len(member.loadTimes) == 0 || member.directive.GetDrainPermitted()
				})
				require.NotEmpty(c, iterator.nodes, "iterator %d has lost its last view before %s", id, description)
				if time.Since(iterator.startTime) > iteratorDuration {
					delete(s.running, id)
				}
			}
		})
		return condition()
	})
}

func (s *iteratorStream) runFor(duration time.Duration) {
	startTime := time.Now()
	s.runUntil("the end of "+duration.String(), func() bool { return time.Since(startTime) > duration })
}

func TestPlannedOperationsEndAndExpireNoIteratorOfASteadyStream(t *testing.T) {
	t.Run("with copies", func(t *testing.T) { runPlannedOperations(t, 2) })
	t.Run("without copies", func(t *testing.T) { runPlannedOperations(t, 1) })
}

func runPlannedOperations(t *testing.T, viewCount int) {
	t.Helper()
	for name, test := range map[string]struct {
		replicaCount, departingCount int
		isDecommission, splitsShard  bool
	}{
		"decommission of the only replica":            {1, 1, true, false},
		"decommission of both replicas":               {2, 2, true, false},
		"decommission of three replicas":              {3, 3, true, false},
		"split during a decommission":                 {1, 1, true, true},
		"split during a decommission of two replicas": {2, 2, true, true},
		"restart of the only replica":                 {1, 1, false, false},
		"restart of one of two replicas":              {2, 1, false, false},
		"split during a restart":                      {1, 1, false, true},
		"restart of two of eight replicas":            {8, 2, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{ReplicaCount: test.replicaCount}, func(c *testCluster) {
				c.startNodes(1, min(2*test.replicaCount, 8))
				collectionID := c.createCollection("items", 1)
				route := c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0]
				departingIDs, stream := route.GetAddresses()[:test.departingCount], newIteratorStream(c)
				stream.viewCount = viewCount
				stream.runFor(5 * time.Second)
				request := &seguepb.DrainNodesRequest{NodeIds: departingIDs, Decommission: test.isDecommission}
				require.NoError(c, c.getTerm().scheduler.setDrainRequests(request))
				if test.splitsShard {
					stream.runFor(2 * time.Second)
					c.splitShard(collectionID)
				}
				stream.runUntil("the permits", func() bool {
					return !slices.ContainsFunc(departingIDs, func(id string) bool {
						return !c.getDirective(id).GetDrainPermitted()
					})
				})
				stream.runFor(10 * time.Second)
			})
		})
	}
}

func TestLowerReplicaCountExpiresNoIteratorOfASteadyStream(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 3}, func(c *testCluster) {
		c.startNodes(1, 3)
		collectionID := c.createCollection("items", 1)
		stream := newIteratorStream(c)
		stream.runFor(5 * time.Second)
		_, err := c.getTerm().mirror.UpdateCollection(
			c.ctx,
			collectionID,
			func(record *seguepb.CollectionRecord) error {
				record.ReplicaCount = 1
				return nil
			},
		)
		require.NoError(c, err)
		stream.runUntil("one replica remains", func() bool {
			return len(slices.Collect(maps.Values(c.listHolders()))[0]) == 1
		})
	})
}

func TestSplitWaitsForTheChildrenOnANodeWithViews(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 1}, func(c *testCluster) {
		c.startNodes(1, 2)
		collectionID := c.createCollection("items", 1)
		listRoutes := func() []*seguepb.ShardRoute {
			return c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()
		}
		sourceID := listRoutes()[0].GetAddresses()[0]
		c.setViews(sourceID, map[uint64]time.Time{1: time.Now()})
		request := &seguepb.DrainNodesRequest{NodeIds: []string{sourceID}, Decommission: true}
		require.NoError(c, c.getTerm().scheduler.setDrainRequests(request))
		time.Sleep(10 * time.Second)
		c.runLocked(func() { c.nodes[sourceID].loadDuration = 5 * time.Second })
		c.splitShard(collectionID)
		c.waitUntil("the routing has the children", func() bool { return len(listRoutes()) == 2 })
		for _, route := range listRoutes() {
			require.Contains(c, route.GetAddresses(), sourceID)
		}
	})
}

func TestMoveWaitsForAViewThatBeginsAfterTheLastReportOfItsSource(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 1}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		sourceID := c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()[0]
		targetID := map[string]string{"query-0": "query-1", "query-1": "query-0"}[sourceID]
		c.runLocked(func() {
			// The source's next report is a second after the target's first one with a serving replica.
			source, hasBegun := c.nodes[sourceID], false
			c.nodes[targetID].extendReport = func(report *seguepb.NodeReport) {
				if !hasBegun && slices.ContainsFunc(report.GetReplicas(), (*seguepb.ReplicaReport).GetServing) {
					hasBegun, source.paused, source.viewStartTimes = true, true, map[uint64]time.Time{1: time.Now()}
					time.AfterFunc(time.Second, func() { c.runLocked(func() { source.paused = false }) })
				}
			}
		})
		request := &seguepb.DrainNodesRequest{NodeIds: []string{sourceID}, Decommission: true}
		require.NoError(c, c.getTerm().scheduler.setDrainRequests(request))
		time.Sleep(30 * time.Second)
		require.Len(c, c.getDirective(sourceID).GetReplicas(), 1)
		c.setViews(sourceID, nil)
		c.waitUntil("the permit", func() bool { return c.getDirective(sourceID).GetDrainPermitted() })
	})
}
