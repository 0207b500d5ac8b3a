package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/recall"
)

// restartAllNodes calls change while no node runs.
func (c *testCluster) restartAllNodes(change func()) {
	for _, id := range c.listNodeIDs() {
		c.stopNode(id)
	}
	c.runLocked(change)
	c.startNodes(1, 1)
	c.waitUntil("query-0 has a replica", func() bool { return len(c.getDirective("query-0").GetReplicas()) == 1 })
}

func TestEffortsAndFilterUsesSurviveARestartOfAllNodesUnlessTheirValueIsDamaged(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		collectionID := c.createCollection("items", 1)
		audit := &seguepb.RecallAudit{
			CollectionId: collectionID, ClassId: 3, Effort: 8, Losses: make([]float32, 4), IsBusy: true,
		}
		uses := &seguepb.FilterUses{
			Uses: []*seguepb.FilterUse{{FieldId: 101, ExpiryUnixSeconds: time.Now().Add(time.Hour).Unix()}},
		}
		c.runLocked(func() {
			c.nodes["proxy-0"].audits = slices.Repeat([]*seguepb.RecallAudit{audit}, 80)
			c.nodes["query-0"].filterUses = map[uint64]*seguepb.FilterUses{collectionID: uses}
		})
		time.Sleep(time.Second)
		c.runLocked(func() {
			c.unflushedShards = []*seguepb.ShardLogState{{CollectionId: collectionID, UnflushedRows: 1}}
		})
		time.Sleep(3 * searchHintsInterval)

		c.restartAllNodes(func() {})
		require.True(c, proto.Equal(uses, c.getDirective("query-0").GetReplicas()[0].GetFilterUses()))
		classes := c.getDirective("proxy-0").GetEffortCalibration().GetClasses()
		require.Len(c, classes, 1)
		require.Equal(c, recall.MinEffort, recall.GetEffort(classes[0]))

		c.restartAllNodes(func() { c.values[searchHintsValueName] = []byte{0xff} })
		require.Nil(c, c.getDirective("query-0").GetReplicas()[0].GetFilterUses())
		require.Empty(c, c.getDirective("proxy-0").GetEffortCalibration().GetClasses())
	})
}

func TestOutdatedStoredEffortsDoNotChangeThoseOfRunningProxies(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		collectionID := c.createCollection("items", 1)
		time.Sleep(2 * searchHintsInterval)
		outdated, err := proto.Marshal(&seguepb.SearchHints{EffortCalibration: &seguepb.EffortCalibration{
			Version: 9,
			Classes: []*seguepb.ClassEffort{{ClassId: 3, Effort: uint32(recall.MinEffort), CollectionId: collectionID}},
		}})
		require.NoError(c, err)
		c.runLocked(func() { c.values[searchHintsValueName] = outdated })
		epoch := c.getDirective("proxy-0").GetEpoch()
		c.stopNode(c.getTerm().scheduler.leaderID)
		c.waitUntil("a successor leads", func() bool { return c.getDirective("proxy-0").GetEpoch() > epoch })
		require.Empty(c, c.getDirective("proxy-0").GetEffortCalibration().GetClasses())
	})
}
