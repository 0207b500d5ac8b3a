package verify

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// createCluster creates a cluster whose processes end with stop or with this process. It reserves ports if
// config.BasePort is 0.
func createCluster(
	directory string, config localcluster.Config,
) (cluster *localcluster.Cluster, stop func() error, err error) {
	releasePorts := func() {}
	if config.BasePort == 0 {
		if config.BasePort, releasePorts, err = localcluster.ReservePorts(config.GetMaxNodeCount()); err != nil {
			return nil, nil, err
		}
	}
	var stopWatchdog func()
	if cluster, err = localcluster.Create(directory, config); err == nil {
		stopWatchdog, err = startWatchdog(cluster)
	}
	if err != nil {
		releasePorts()
		return nil, nil, err
	}
	return cluster, func() error {
		defer releasePorts()
		defer stopWatchdog()
		return cluster.Down()
	}, nil
}

// startWatchdog starts a process that runs `segue-dev down` when its standard input ends, as it does if this process
// exits. The servers are detached, so they would otherwise outlive a second signal, SIGPIPE, SIGKILL or a panic.
func startWatchdog(cluster *localcluster.Cluster) (stop func(), err error) {
	state, err := cluster.ReadState()
	if err != nil {
		return nil, err
	}
	command := exec.Command(
		"sh",
		"-c",
		`read -r _; exec "$0" down --dir "$1"`,
		state.Config.DevBinary,
		cluster.Directory(),
	)
	// A signal to the process group of this process must not reach the watchdog.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// command holds the pipe open until Wait.
	_, err = command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog of %s: %w", cluster.Directory(), err)
	}
	return func() { _ = errors.Join(command.Process.Kill(), command.Wait()) }, nil
}
