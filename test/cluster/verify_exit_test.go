package cluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/dev/verify"
)

func TestVerifyLeavesNoProcessAfterASignal(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			parentDirectory := t.TempDir()
			command := exec.CommandContext(t.Context(), filepath.Join(binDirectory, "segue-dev"),
				"verify", "--dir", parentDirectory, "--faults", "slow", "--duration", "1h")
			command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			require.NoError(t, command.Start())
			var directory string
			require.Eventually(t, func() bool {
				paths, err := filepath.Glob(filepath.Join(parentDirectory, "*"))
				if err != nil || len(paths) == 0 {
					return false
				}
				directory = paths[0]
				events, _ := os.ReadFile(filepath.Join(directory, verify.EventsFileName))
				return strings.Contains(string(events), "partition [")
			}, testTimeout, 50*time.Millisecond, "the first fault must begin")
			cluster, err := localcluster.Open(directory)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, cluster.Down()) })
			state, err := cluster.ReadState()
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(state.Nodes, (*localcluster.Node).IsRunning))

			// Like `timeout`, signal the process and then its group.
			require.NoError(t, command.Process.Signal(signal))
			time.Sleep(10 * time.Millisecond)
			_ = syscall.Kill(-command.Process.Pid, signal)
			require.Error(t, command.Wait())
			require.Eventually(t, func() bool {
				return !slices.ContainsFunc(state.ListAll(), (*localcluster.Node).IsRunning)
			}, time.Minute, 50*time.Millisecond, "every process must end")
		})
	}
}
