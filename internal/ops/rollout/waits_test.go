package rollout

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/ops/admin"
)

// listingCluster also lists the nodes that are not ready, and refuses drain requests as a leader does.
type listingCluster struct {
	*fakeCluster
	// unregisteredID is a node whose process runs, and that the status omits until its restart.
	unregisteredID string
}

func newListingCluster() *listingCluster {
	c := &listingCluster{fakeCluster: newFakeCluster()}
	c.findNode("proxy2").Leader = true
	for _, id := range []string{"query1", "query2"} {
		c.findNode(id).MemoryUsedBytes = 1
	}
	return c
}

func (c *listingCluster) findNode(id string) *seguepb.NodeStatus { return admin.FindNode(c.status, id) }

func (c *listingCluster) ListNodes(ctx context.Context, status *seguepb.ClusterStatus) ([]Node, error) {
	nodes, err := c.fakeCluster.ListNodes(ctx, status)
	for index, node := range nodes {
		if nodes[index].Status = admin.FindNode(status, node.ID); node.ID == c.unregisteredID && node.Action != Keep {
			nodes[index].Status = nil
		}
	}
	return nodes, err
}

func (c *listingCluster) RequestDrain(ctx context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	if slices.ContainsFunc(ids, func(id string) bool { return !hasReported(c.findNode(id)) }) {
		return nil, errors.New("a node has not reported")
	}
	return c.fakeCluster.RequestDrain(ctx, ids)
}

func (c *listingCluster) RequestRollbackDrain(ctx context.Context, ids []string) (*seguepb.ClusterStatus, error) {
	return c.RequestDrain(ctx, ids)
}

// runProcedure returns context.DeadlineExceeded if procedure does not end.
func (c *listingCluster) runProcedure(
	t *testing.T, client Client, procedure func(context.Context, Client, Platform, Options) error,
) error {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
	defer cancel()
	return procedure(ctx, client, c, Options{
		Generation: 2, Until: StageRestarted, StartTimeout: time.Minute, CanaryDuration: 30 * time.Second,
		Limits: Limits{MaxFailureFraction: 0.01},
	})
}

func TestCanaryThatIsListedAndDoesNotWorkHaltsTheUpgrade(t *testing.T) {
	for expected, breakNode := range map[string]func(*seguepb.NodeStatus){
		"query0 has registered, and has not reported": func(node *seguepb.NodeStatus) { node.Ready = false },
		"query0 has joined, and has not become ready": func(node *seguepb.NodeStatus) {
			node.Ready, node.MemoryUsedBytes = false, 1
		},
		"query0 has had a fault for 1m0s: no bucket": func(node *seguepb.NodeStatus) { node.Fault = "no bucket" },
		"query0 has": func(node *seguepb.NodeStatus) { node.Ready = time.Now().Second()%10 < 7 },
	} {
		bubble.RunTest(t, func(t *testing.T) {
			c := newListingCluster()
			c.onStatus = func() {
				if !c.restartTimes["query0"].IsZero() {
					breakNode(c.findNode("query0"))
				}
			}
			err := c.runProcedure(t, c, Upgrade)
			require.ErrorIs(t, err, ErrHalted)
			require.ErrorContains(t, err, expected)
			require.Len(t, c.restartTimes, 2)
		})
	}
}

func TestNodeThatKeepsLoadingExceedsTheStartTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newListingCluster()
		c.onStatus = func() {
			if restartTime := c.restartTimes["query0"]; !restartTime.IsZero() {
				c.findNode("query0").MemoryUsedBytes += 1 << 20
				c.findNode("query0").Ready = time.Since(restartTime) > 5*time.Minute
			}
		}
		require.NoError(t, c.runProcedure(t, c, Upgrade))
	})
}

func TestOutdatedNodeThatHasNotJoinedRestartsWithoutAPermit(t *testing.T) {
	for _, procedure := range []func(context.Context, Client, Platform, Options) error{Upgrade, Rollback} {
		for _, unregisteredID := range []string{"", "query0"} {
			bubble.RunTest(t, func(t *testing.T) {
				c := newListingCluster()
				c.findNode("query0").Ready, c.unregisteredID = false, unregisteredID
				c.onRestart = func(id string) { c.findNode(id).Ready = true }
				require.NoError(t, c.runProcedure(t, c, procedure))
				require.Len(t, c.restartTimes, 6)
			})
		}
	}
}

func TestUpgradeStopsNoNodeThatTheCanariesHaveCutOff(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newListingCluster()
		c.onRestart = func(string) { c.findNode("proxy1").Ready = false }
		require.ErrorContains(t, c.runProcedure(t, c, Upgrade), "proxy1 has not reached the leader")
		require.NotContains(t, c.restartTimes, "proxy1")
	})
}

func TestRollbackDoesNotWaitForANodeThatTheRemovedReleaseKeepsUnready(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newListingCluster()
		c.findNode("proxy0").Registration.Generation = 2
		c.onStatus = func() { c.findNode("proxy0").Ready = !c.restartTimes["proxy2"].IsZero() }
		require.NoError(t, c.runProcedure(t, c, Rollback))
	})
}

// statusClient replaces the status of a listingCluster.
type statusClient struct {
	*listingCluster
	getStatus func() (*seguepb.ClusterStatus, error)
}

func (c statusClient) GetStatus(context.Context) (*seguepb.ClusterStatus, error) {
	return c.getStatus()
}

func TestRollbackThatCannotContinueHaltsAndNamesTheCause(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newListingCluster()
		c.findNode("query0").Fault, c.findNode("query0").DrainBlocker = "no bucket", "query1 does not count"
		err := c.runProcedure(
			t,
			statusClient{c, func() (*seguepb.ClusterStatus, error) { return c.status, nil }},
			Rollback,
		)
		require.ErrorContains(
			t,
			err,
			"query0 has a fault, and has got no drain permit within 1m0s (query1 does not count)",
		)
	})
	bubble.RunTest(t, func(t *testing.T) {
		c := newListingCluster()
		err := c.runProcedure(t, statusClient{c, func() (*seguepb.ClusterStatus, error) {
			if len(c.restartTimes) > 0 {
				return nil, errors.New("unavailable")
			}
			return c.GetStatus(t.Context())
		}}, Rollback)
		require.ErrorContains(t, err, "no coordinator has answered for 1m0s")
	})
}

func TestCanaryIsAQueryNodeWithReplicas(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newListingCluster()
		c.findNode("query2").ReplicaCount = 1
		require.NoError(t, c.runProcedure(t, c, Upgrade))
		require.GreaterOrEqual(t, c.restartTimes["query0"].Sub(c.restartTimes["query2"]), 30*time.Second)
	})
}

// Only a leader and a proxy of generation 2 report request counts here, and every client uses clientProxyID.
func TestCanaryIsCheckedInAnUpgradeFromAReleaseWithoutRequestCounts(t *testing.T) {
	for _, clientProxyID := range []string{"proxy0", "proxy1"} {
		bubble.RunTest(t, func(t *testing.T) {
			c, leaderIndex, callCount := newListingCluster(), 2, uint64(0)
			nodes := c.status.GetNodes()
			for _, proxy := range nodes[:3] {
				proxy.Registration.Capabilities = []string{"proxy"}
			}
			c.onStatus = func() {
				if nodes[leaderIndex].GetDrainRequested() {
					leaderIndex = (leaderIndex + 2) % 3
				}
				callCount += 10
				for index, proxy := range nodes[:3] {
					proxy.Leader, proxy.RequestCounts = index == leaderIndex, nil
					if min(proxy.Registration.Generation, nodes[leaderIndex].Registration.Generation) == 2 {
						proxy.RequestCounts, proxy.Registration.Incarnation = &seguepb.RequestCounts{}, uint64(index)
					}
				}
				if counts := c.findNode(clientProxyID).GetRequestCounts(); counts != nil {
					counts.CallCounts = map[string]*seguepb.RequestCounts{
						"query0": {TotalCount: callCount, FailureCount: callCount},
					}
				}
			}
			require.ErrorContains(t, c.runProcedure(t, c, Upgrade), "reads of query0 failed")
			require.NotContains(t, c.restartTimes, "query1")
			require.Empty(t, listDrainedIDs(c.fakeCluster))
		})
	}
}

func TestProgramsIgnoreThePreferencesOfKubectl(t *testing.T) {
	t.Setenv("KUBERC", "preferences")
	output, err := runProgram(t.Context(), "sh", "", nil, "-c", "echo $KUBERC")
	require.NoError(t, err)
	require.Equal(t, "off", strings.TrimSpace(string(output)))
}

func TestPodWithOnlyAnInjectedContainerRunningDoesNotRun(t *testing.T) {
	var pod kubernetesObject
	pod.Status.ContainerStatuses = []containerStatus{{Name: "istio-proxy"}, {Name: containerName}}
	pod.Status.ContainerStatuses[0].State.Running = &struct{}{}
	require.False(t, pod.isRunning())
}
