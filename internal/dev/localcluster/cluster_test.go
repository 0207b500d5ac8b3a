package localcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createCluster(t *testing.T, config Config) *Cluster {
	basePort, release, err := ReservePorts(config.GetMaxNodeCount())
	require.NoError(t, err)
	t.Cleanup(release)
	config.BasePort = basePort
	cluster, err := Create(t.TempDir(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Down()) })
	return cluster
}

func TestSignalSparesAnotherProcessWithTheSamePID(t *testing.T) {
	command := exec.Command("sleep", "60")
	require.NoError(t, command.Start())
	process := Process{command.Process.Pid, readStartTime(command.Process.Pid)}
	earlier := Process{process.PID, "1"}
	require.False(t, earlier.IsRunning())
	require.NoError(t, earlier.Signal(syscall.SIGKILL))
	require.True(t, process.IsRunning())
	require.NoError(t, process.Signal(syscall.SIGTERM))
	require.NoError(t, process.waitForExit(t.Context()), "a zombie is not running")
	require.ErrorContains(t, command.Wait(), "terminated")
}

func TestConcurrentHandlesLoseNoUpdate(t *testing.T) {
	cluster := createCluster(t, Config{Generation: OldGeneration})
	var writers sync.WaitGroup
	for range 20 {
		writers.Go(func() {
			if handle, err := Open(cluster.Directory()); assert.NoError(t, err) {
				assert.NoError(t, handle.updateState(func(state *State) error {
					state.addNode(RoleProxy, OldGeneration)
					return nil
				}))
			}
		})
	}
	writers.Wait()
	state, err := cluster.ReadState()
	require.NoError(t, err)
	require.Len(t, state.Proxies, 22)
	ids, addresses := map[string]bool{}, map[string]bool{}
	for _, node := range state.ListAll() {
		ids[node.ID], addresses[node.Address] = true, true
	}
	require.Len(t, ids, len(state.ListAll()))
	require.Len(t, addresses, len(state.ListAll()))
}

func TestRefusedStartReportsTheMessageAndChangesNothing(t *testing.T) {
	binDirectory := t.TempDir()
	require.NoError(
		t,
		os.WriteFile(filepath.Join(binDirectory, "segue-gen1"), []byte("#!/bin/sh\necho refused $1\nexit 78\n"), 0o755),
	)
	cluster := createCluster(t, Config{BinDirectory: binDirectory})
	before, err := cluster.ReadState()
	require.NoError(t, err)

	var exit *ExitError
	require.ErrorAs(t, cluster.RestartNode(t.Context(), "query-1", NodeOptions{Generation: OldGeneration}), &exit)
	require.Equal(t, ExitError{NodeID: "query-1", ExitCode: 78, Output: "refused query"}, *exit)
	_, err = cluster.AddNode(t.Context(), RoleIndex, NodeOptions{})
	require.ErrorAs(t, err, &exit)
	require.ErrorContains(
		t,
		cluster.RestartNode(t.Context(), "stream-1", NodeOptions{Generation: OldGeneration}),
		`no role "stream"`,
	)
	require.ErrorContains(t, cluster.WipeNode(ServiceStore), "cannot be wiped")
	require.ErrorIs(t, cluster.KillNode(t.Context(), "query-9"), ErrUnknownNode)

	after, err := cluster.ReadState()
	require.NoError(t, err)
	require.Len(t, after.Nodes, len(before.Nodes))
	require.EqualValues(t, NewGeneration, after.ListRole(RoleQuery)[0].Generation)
}

func TestReservedPortRangesAreDisjoint(t *testing.T) {
	const nodeCount = 30
	var basePorts []int
	for range 5 {
		basePort, release, err := ReservePorts(nodeCount)
		require.NoError(t, err)
		defer release()
		for _, other := range basePorts {
			require.GreaterOrEqual(t, max(basePort-other, other-basePort), getPortCount(nodeCount))
		}
		basePorts = append(basePorts, basePort)
	}
}

func TestInvalidConfigNamesTheValue(t *testing.T) {
	for expected, config := range map[string]Config{
		"generation is 4":      {Generation: 4},
		"replica count is 3":   {ReplicaCount: 3},
		"data nodes is -1":     {DataNodeCount: -1},
		"base port is 65530":   {BasePort: 65530},
		`unknown role "other"`: {ServerFlags: map[string][]string{"other": {"--flag"}}},
	} {
		_, err := Create(t.TempDir(), config)
		require.ErrorContains(t, err, expected)
	}
}
