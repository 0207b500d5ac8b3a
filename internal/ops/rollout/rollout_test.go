package rollout

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/ops/admin"
)

// fakeCluster is a Client and a Platform with the target generation 2. It permits one restart per status call.
type fakeCluster struct {
	Client
	status *seguepb.ClusterStatus
	// restartTimes is by node ID.
	restartTimes map[string]time.Time
	// onRestart changes the cluster after a node has stopped.
	onRestart func(id string)
	// onStatus changes the cluster before each status.
	onStatus func()
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{
		status:       &seguepb.ClusterStatus{Gate: "open", WriteGeneration: 1, Serving: true},
		restartTimes: map[string]time.Time{}, onRestart: func(string) {}, onStatus: func() {},
	}
	for _, role := range []string{"proxy", "query"} {
		for number := range 3 {
			c.status.Nodes = append(c.status.Nodes, &seguepb.NodeStatus{
				Ready: true,
				Registration: &seguepb.NodeRegistration{
					Id:         fmt.Sprint(role, number),
					Address:    fmt.Sprint(role, number),
					Role:       role,
					Generation: 1,
				},
			})
		}
	}
	return c
}

func (c *fakeCluster) GetStatus(context.Context) (*seguepb.ClusterStatus, error) {
	c.onStatus()
	if index := slices.IndexFunc(c.status.Nodes, (*seguepb.NodeStatus).GetDrainRequested); index >= 0 {
		c.status.Nodes[index].DrainPermitted = true
	}
	return proto.CloneOf(c.status), nil
}

func (c *fakeCluster) RequestDrain(_ context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	for _, id := range ids {
		admin.FindNode(c.status, id).DrainRequested = true
	}
	return nil, nil
}

func (c *fakeCluster) CancelDrain(_ context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	for _, id := range ids {
		node := admin.FindNode(c.status, id)
		node.DrainRequested, node.DrainPermitted = false, false
	}
	return nil, nil
}

func (c *fakeCluster) FinalizeUpgradeTo(context.Context, uint32, bool) (*seguepb.ClusterStatus, error) {
	c.status.Gate, c.status.WriteGeneration = "committed", 2
	c.lowerRecall()
	return nil, nil
}

func (c *fakeCluster) SetConversionPaused(_ context.Context, isPaused bool) (*seguepb.ClusterStatus, error) {
	c.status.ConversionPaused = isPaused
	return nil, nil
}

func (c *fakeCluster) lowerRecall() {
	c.status.Recalls = []*seguepb.RecallStatus{{Recall: 0.1, AuditCount: minAuditCount}}
}

func (c *fakeCluster) AddNodes(context.Context) error             { return nil }
func (c *fakeCluster) SuperviseNodes(context.Context, bool) error { return nil }

func (c *fakeCluster) ListNodes(_ context.Context, status *seguepb.ClusterStatus) (nodes []Node, err error) {
	for _, registered := range status.GetNodes() {
		node := Node{ID: registered.GetRegistration().GetId(), Role: registered.GetRegistration().GetRole()}
		if registered.GetRegistration().GetGeneration() == 1 {
			node.Action = Restart
		}
		if registered.GetReady() {
			node.Status = registered
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func (c *fakeCluster) StopNodes(_ context.Context, nodes []Node) error {
	for _, node := range nodes {
		registered := admin.FindNode(c.status, node.ID)
		registered.Registration.Generation, registered.DrainRequested, registered.DrainPermitted = 2, false, false
		c.restartTimes[node.ID] = time.Now()
		c.onRestart(node.ID)
	}
	return nil
}

func (c *fakeCluster) runUpgrade(t *testing.T, until Stage) error {
	return Upgrade(t.Context(), c, c, Options{
		Generation:     2,
		Until:          until,
		CanaryDuration: time.Minute,
		StartTimeout:   time.Minute,
		Limits:         Limits{MinRecall: 0.9, MaxFailureFraction: 0.01},
	})
}

func TestOneNodeOfEachRoleRestartsACanaryDurationBeforeTheOthers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newFakeCluster()
		require.NoError(t, c.runUpgrade(t, StageRestarted))
		require.Len(t, c.restartTimes, 6)
		for _, id := range []string{"proxy1", "proxy2", "query1", "query2"} {
			require.GreaterOrEqual(t, c.restartTimes[id].Sub(c.restartTimes["query0"]), time.Minute, id)
		}
		require.Equal(t, "open", c.status.GetGate())
	})
}

func TestCanaryWhoseReadsOtherReplicasAnswerHaltsTheRollout(t *testing.T) {
	for unusedCount, expectedRestartCount := range map[uint64]int{10: 2, 6: 6} {
		bubble.RunTest(t, func(t *testing.T) {
			c, canaryCalls, oldCalls := newFakeCluster(), &seguepb.RequestCounts{}, &seguepb.RequestCounts{}
			c.status.Nodes[0].RequestCounts = &seguepb.RequestCounts{
				CallCounts: map[string]*seguepb.RequestCounts{"query0": canaryCalls, "query1": oldCalls},
			}
			c.onStatus = func() {
				canaryCalls.TotalCount, canaryCalls.FailureCount = canaryCalls.TotalCount+10, canaryCalls.FailureCount+unusedCount
				if c.restartTimes["query1"].IsZero() {
					oldCalls.TotalCount, oldCalls.FailureCount = oldCalls.TotalCount+10, oldCalls.FailureCount+10
				}
			}
			err := c.runUpgrade(t, StageRestarted)
			require.Len(t, c.restartTimes, expectedRestartCount)
			if expectedRestartCount == 2 {
				require.ErrorContains(t, err, "reads of query0 failed")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestFailuresAfterTheLastRestartHaltBeforeTheGateCommits(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, counts := newFakeCluster(), &seguepb.RequestCounts{}
		c.status.Nodes[0].RequestCounts = counts
		c.onStatus = func() {
			if len(c.restartTimes) == 6 && time.Since(c.restartTimes["query2"]) > 5*time.Second {
				counts.TotalCount, counts.FailureCount = counts.TotalCount+1, counts.FailureCount+1
			}
		}
		require.ErrorIs(t, c.runUpgrade(t, StageFinalized), ErrHalted)
		require.Equal(t, "open", c.status.GetGate())
	})
}

func TestHaltWithdrawsTheDrainRequestsAndARepetitionContinues(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newFakeCluster()
		c.onRestart = func(id string) {
			if id == "proxy1" {
				c.lowerRecall()
			}
		}
		require.ErrorIs(t, c.runUpgrade(t, StageRestarted), ErrHalted)
		require.Len(t, c.restartTimes, 3)
		require.False(t, slices.ContainsFunc(c.status.Nodes, (*seguepb.NodeStatus).GetDrainRequested))
		c.status.Recalls = nil
		require.NoError(t, c.runUpgrade(t, StageRestarted))
		require.Len(t, c.restartTimes, 6)
	})
}

func TestNodeThatDoesNotReturnHaltsTheRollout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newFakeCluster()
		c.onRestart = func(id string) { admin.FindNode(c.status, id).Ready = id != "query0" }
		require.ErrorContains(t, c.runUpgrade(t, StageRestarted), "query0 has not joined the cluster within 1m0s")
		require.Len(t, c.restartTimes, 2)
	})
}

func TestHaltAfterFinalizationPausesConversion(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newFakeCluster()
		require.ErrorIs(t, c.runUpgrade(t, StageConverted), ErrHalted)
		require.True(t, c.status.GetConversionPaused())
	})
}

func TestInventoryIsParsedOrRefusedByLine(t *testing.T) {
	entries, err := ParseInventory("\ufeff# ID ROLE\r\nq1 query host-1 # first\r\n\r\ns1\tstream\r\n")
	require.NoError(t, err)
	require.Equal(t, []InventoryEntry{{"q1", "query", "host-1"}, {"s1", "stream", ""}}, entries)
	for text, expected := range map[string]string{
		"q1": "line 1 has 1 columns", "q1 qurey": `unknown role "qurey"`, "q1 query\nq1 data": "line 2 repeats",
	} {
		_, err := ParseInventory(text)
		require.ErrorContains(t, err, expected)
	}
	_, err = NewCommandPlatform(CommandConfig{Inventory: entries, Generation: 2})
	require.ErrorContains(t, err, "no node has the role coordinator")
}
