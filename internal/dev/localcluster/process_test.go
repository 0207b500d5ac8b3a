package localcluster

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExitedProcessIsNotRunningWhileItIsReaped(t *testing.T) {
	for range 500 {
		command := exec.Command("sleep", "60")
		require.NoError(t, command.Start())
		process := Process{command.Process.Pid, readStartTime(command.Process.Pid)}
		require.NoError(t, process.kill(t.Context()))
		reaped := make(chan error, 1)
		go func() { reaped <- command.Wait() }()
		for len(reaped) == 0 {
			require.False(t, process.IsRunning())
		}
	}
}
