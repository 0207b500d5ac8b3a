package rollout

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// newCommandCluster has one outdated node of each role, and permits every drain at once.
func newCommandCluster(t *testing.T, command string) (*fakeCluster, *CommandPlatform) {
	c := newFakeCluster()
	c.status.Nodes = nil
	config := CommandConfig{Command: command, Generation: 2, OnProgress: func(string) {}}
	for _, role := range ListRoles(2) {
		config.Inventory = append(config.Inventory, InventoryEntry{ID: role, Role: role})
		c.status.Nodes = append(c.status.Nodes, &seguepb.NodeStatus{
			Ready: true, Registration: &seguepb.NodeRegistration{Id: role, Role: role, Generation: 1, Incarnation: 1},
		})
	}
	c.onStatus = func() {
		for _, node := range c.status.GetNodes() {
			node.DrainPermitted = node.GetDrainRequested()
		}
	}
	platform, err := NewCommandPlatform(config)
	require.NoError(t, err)
	return c, platform
}

func listDrainedIDs(c *fakeCluster) (ids []string) {
	for _, node := range c.status.GetNodes() {
		if node.GetDrainRequested() {
			ids = append(ids, node.GetRegistration().GetId())
		}
	}
	return ids
}

func TestNodeWhoseCommandHasNoEffectReturnsToService(t *testing.T) {
	for command, expected := range map[string]string{"exit 255": "exit status 255", "true": "has not joined"} {
		c, platform := newCommandCluster(t, command)
		options := Options{Generation: 2, Until: StageRestarted, PollInterval: time.Millisecond}
		if command == "true" {
			options.StartTimeout = 10 * time.Millisecond
		}
		require.ErrorContains(t, Upgrade(t.Context(), c, platform, options), expected)
		require.Empty(t, listDrainedIDs(c))
	}
}

func TestFailedRolloutWaitsForARunningCommandOrNamesItsNode(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		markerPath := filepath.Join(t.TempDir(), "marker")
		createMarker := func() { require.NoError(t, os.WriteFile(markerPath, nil, 0o600)) }
		c, platform := newCommandCluster(t,
			fmt.Sprintf(`while [ $NODE_ID = query ] && [ ! -e %q ]; do sleep 0.01; done; exit 1`, markerPath))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		err := Upgrade(ctx, c, platform, Options{
			Generation: 2, Until: StageRestarted, PollInterval: time.Millisecond,
			OnProgress: func(message string) {
				if !strings.Contains(message, "the commands of query still run") {
					return
				}
				require.Equal(t, []string{"query"}, listDrainedIDs(c))
				if isInterrupted {
					cancel()
				} else {
					createMarker()
				}
			},
		})
		createMarker()
		_ = platform.WaitForCommands(t.Context())
		require.ErrorContains(t, err, "exit status 1")
		if isInterrupted {
			require.ErrorContains(t, err, "`seguectl node drain --cancel query`")
		} else {
			require.Empty(t, listDrainedIDs(c))
		}
	}
}
