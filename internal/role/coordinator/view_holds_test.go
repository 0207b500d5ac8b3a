package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// listViews returns the report of views that have begun at startTimes, by ID.
func listViews(startTimes map[uint64]time.Time) *seguepb.RunningIterations {
	running := &seguepb.RunningIterations{}
	for id := range uint64(len(startTimes) + 2) {
		if startTime, isFound := startTimes[id]; isFound {
			running.Views = append(running.Views,
				&seguepb.RetainedView{Id: id, AgeMs: uint64(time.Since(startTime).Milliseconds())})
		}
	}
	return running
}

func (c *testCluster) setViews(nodeID string, startTimes map[uint64]time.Time) {
	c.runLocked(func() { c.nodes[nodeID].viewStartTimes = startTimes })
	time.Sleep(2 * time.Second)
}

func TestPermitWaitsForTheLastViewOfARunningIterator(t *testing.T) {
	for name, release := range map[string]func(c *testCluster){
		"the iterator ends":     func(c *testCluster) { c.setViews("query-0", nil) },
		"the peer has the view": func(c *testCluster) { c.setViews("query-1", map[uint64]time.Time{1: time.Now()}) },
		"only a later one runs, whose view the peer has": func(c *testCluster) {
			c.setViews("query-1", map[uint64]time.Time{2: time.Now()})
			c.setViews("query-0", map[uint64]time.Time{2: time.Now()})
		},
		"the wait is bounded": func(*testCluster) { time.Sleep(maxViewHoldTime) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				c.createCollection("items", 1)
				c.setViews("query-0", map[uint64]time.Time{1: time.Now()})
				c.requestDrain("query-0")
				time.Sleep(2 * handoverTimeout)
				require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "search iterator")
				release(c)
				c.waitUntil("the permit", func() bool { return c.getDirective("query-0").GetDrainPermitted() })
			})
		})
	}
}

func TestSourceOfAMoveStaysForTheLastViewOfARunningIterator(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 1}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		listAddresses := func() []string {
			return c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()
		}
		c.waitUntil("a serving replica", func() bool { return len(listAddresses()) == 1 })
		sourceID := listAddresses()[0]
		c.setViews(sourceID, map[uint64]time.Time{1: time.Now()})
		request := &seguepb.DrainNodesRequest{NodeIds: []string{sourceID}, Decommission: true}
		require.NoError(c, c.getTerm().scheduler.setDrainRequests(request))
		time.Sleep(30 * time.Second)
		require.Len(c, listAddresses(), 2)
		c.setViews(sourceID, nil)
		c.waitUntil("the permit", func() bool { return c.getDirective(sourceID).GetDrainPermitted() })
	})
}
