package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
)

func TestAuditsOfAllProxiesMakeOneCalibrationThatSurvivesRestarts(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		audit := &seguepb.RecallAudit{
			CollectionId: c.createCollection("items", 1), ClassId: 3, Effort: 8,
			Losses: make([]float32, 4), IsBusy: true,
		}
		reportAudits := func(proxyID string) {
			// A proof needs 69 audits without a loss.
			c.runLocked(func() { c.nodes[proxyID].audits = slices.Repeat([]*seguepb.RecallAudit{audit}, 40) })
			time.Sleep(time.Second)
		}
		requireProof := func(proxyID string) {
			classes := c.getDirective(proxyID).GetEffortCalibration().GetClasses()
			require.Len(c, classes, 1)
			require.Equal(c, recall.MinEffort, recall.GetEffort(classes[0]))
		}
		reportAudits("proxy-0")
		require.Empty(c, c.getDirective("proxy-0").GetEffortCalibration().GetClasses())
		reportAudits("proxy-1")
		unwritten := c.getDirective("proxy-0").GetEffortCalibration().GetClasses()[0]
		require.Equal(c, ivf.DefaultEffort, recall.GetEffort(unwritten), "the rows are unchanged")
		reportWrite := func() {
			c.runLocked(func() {
				c.unflushedShards = append(slices.Clone(c.unflushedShards),
					&seguepb.ShardLogState{CollectionId: audit.GetCollectionId(), UnflushedRows: 1})
			})
			time.Sleep(2 * time.Second)
		}
		reportWrite()
		requireProof("proxy-0")
		requireProof("proxy-1")
		measured := c.getStatus().GetRecalls()
		require.Len(c, measured, 1)
		require.Equal(c, "items", measured[0].GetCollectionName())
		require.EqualValues(c, 80, measured[0].GetAuditCount())

		version := c.getStatus().GetCalibrationVersion()
		c.stopNode(c.getTerm().scheduler.leaderID)
		c.stopNode("proxy-1")
		c.startNode("proxy-1", 1, node.CapabilityProxy)
		c.waitUntil("the new proxy has a directive", func() bool { return c.getDirective("proxy-1") != nil })
		time.Sleep(time.Second)
		requireProof("proxy-1")
		require.GreaterOrEqual(c, c.getStatus().GetCalibrationVersion(), version)

		time.Sleep(recall.IdleTimeout + time.Minute)
		requireProof("proxy-0")
		reportWrite()
		require.Empty(c, c.getDirective("proxy-0").GetEffortCalibration().GetClasses())
	})
}

func TestOnlyAppendedRowsCountAsWrites(t *testing.T) {
	makeLogs := func(isActive bool, firstKnownSequence, endSequence, rowCount uint64) []*seguepb.LogReport {
		return []*seguepb.LogReport{
			{
				Active:             isActive,
				FirstKnownSequence: firstKnownSequence,
				EndSequence:        endSequence,
				Shards: []*seguepb.ShardLogState{
					{CollectionId: 1, UnflushedRows: rowCount},
					{CollectionId: 2, UnflushedRows: 9},
				},
			},
		}
	}
	logs := makeLogs(true, 5, 10, 20)
	require.Equal(t, []uint64{1}, listWrittenCollections(logs, makeLogs(true, 5, 9, 19)))
	for name, previousLogs := range map[string][]*seguepb.LogReport{
		"first report":   nil,
		"takeover":       makeLogs(false, 5, 9, 0),
		"earlier chunks": makeLogs(true, 9, 9, 0),
		"no new chunk":   makeLogs(true, 5, 10, 19),
		"flush":          makeLogs(true, 5, 9, 30),
	} {
		require.Empty(t, listWrittenCollections(logs, previousLogs), name)
	}
}
