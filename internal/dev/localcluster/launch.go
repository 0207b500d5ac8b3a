package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/emulator"
)

// ExitError reports a process that exited before it became ready.
type ExitError struct {
	NodeID string
	// ExitCode is -1 if a signal ended the process, or if another process started it.
	ExitCode int
	// Output is the end of what the process wrote.
	Output string
}

func (e *ExitError) Error() string {
	return fmt.Sprintf("%s exited with status %d: %s", e.NodeID, e.ExitCode, e.Output)
}

// GetLogPath returns the file that receives the output of a node or service.
func (c *Cluster) GetLogPath(id string) string { return filepath.Join(c.directory, "logs", id+".log") }

// GetDataDirectory returns a node's cache directory, or the data directory of the store or etcd.
func (c *Cluster) GetDataDirectory(id string) string { return filepath.Join(c.directory, "data", id) }

func (c *Cluster) buildServiceCommand(state *State, service *Node) []string {
	command := []string{state.Config.DevBinary, "serve-" + service.ID, "--listen", service.Address}
	switch service.ID {
	case ServiceStore:
		conditions, _ := json.Marshal(state.Config.Store)
		store := state.ObjectStore
		return append(command, "--dir", c.GetDataDirectory(service.ID), "--bucket", store.Bucket,
			"--access-key", store.AccessKey, "--secret-key", store.SecretKey, "--conditions", string(conditions))
	case ServiceEtcd:
		return append(
			command,
			"--dir",
			c.GetDataDirectory(service.ID),
			"--peer-listen",
			formatAddress(state.Config.BasePort+etcdPeerPort),
		)
	case ServiceBalancer:
		return append(command, "--dir", c.directory)
	}
	return command
}

func (c *Cluster) buildServerCommand(state *State, node *Node) (command, environment []string) {
	config, store := &state.Config, state.ObjectStore
	command = []string{
		config.getRelease(node.Generation).binary,
		node.Role,
		"--id",
		node.ID,
		"--listen",
		node.Address,
		"--http-listen",
		node.HTTPAddress,
		"--cache-dir",
		c.GetDataDirectory(node.ID),
		"--etcd",
		state.Etcd,
		"--s3-endpoint",
		store.Endpoint,
		"--s3-bucket",
		store.Bucket,
		"--s3-access-key",
		store.AccessKey,
	}
	environment = []string{"GOMAXPROCS=" + strconv.Itoa(config.getCoreCount(node.Role))}
	environment = append(environment, memory.LimitFileVariable+"="+c.getMemoryLimitPath(node.ID))
	if node.Generation == NewGeneration {
		// A release of that generation ignores the variable.
		environment = append(environment, fmt.Sprint("SEGUE_MAX_GENERATION=", NewGeneration))
	}
	if node.Zone != "" {
		// A release without --zone ignores the variable.
		environment = append(environment, "SEGUE_ZONE="+node.Zone)
	}
	if state.HasExternalStore() {
		environment = append(environment, "SEGUE_S3_SECRET_KEY="+store.SecretKey)
	} else {
		command = append(command, "--s3-secret-key", store.SecretKey)
	}
	if store.Region != "" {
		command = append(command, "--s3-region", store.Region)
	}
	command = append(command, c.buildSecurityFlags(state, node)...)
	if config.LogCount > 0 {
		command = append(command, "--log-count", strconv.Itoa(config.LogCount))
	}
	switch node.Role {
	case RoleProxy:
		command = append(command, "--public-listen", node.PublicAddress)
	case RoleCoordinator:
		command = append(command, "--replicas", strconv.Itoa(config.ReplicaCount))
	}
	if node.Relayed {
		command = append(command, "--advertise-address", formatAddress(node.FirstPort+advertisedPort))
		environment = append(environment, "SEGUE_DIAL_PROXY="+formatAddress(node.FirstPort+dialProxyPort))
	}
	return slices.Concat(
			command,
			config.ServerFlags[AllRoles],
			config.ServerFlags[node.Role],
		), append(
			environment,
			config.Environment...)
}

// launchLocked starts the node's process in its own session, unless it is running.
func (c *Cluster) launchLocked(state *State, node *Node) error {
	if node.IsRunning() {
		return nil
	}
	var environment []string
	if node.IsService() {
		node.Command = c.buildServiceCommand(state, node)
	} else {
		node.Command, environment = c.buildServerCommand(state, node)
	}
	for _, address := range []string{node.Address, node.HTTPAddress, node.PublicAddress} {
		// Otherwise the readiness probe could reach another cluster's process.
		if address != "" {
			if err := checkAddressFree(address); err != nil {
				return fmt.Errorf("start %s: %w", node.ID, err)
			}
		}
	}
	logFile, err := os.OpenFile(c.GetLogPath(node.ID), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	if node.LogOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Env, command.Dir = append(os.Environ(), environment...), c.directory
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", node.ID, err)
	}
	node.Process, node.Stopped = Process{command.Process.Pid, readStartTime(command.Process.Pid)}, false
	if state.Config.Prioritized {
		go node.setSessionNiceValue(getNiceValue(node))
	}
	exit := &childExit{done: make(chan struct{})}
	c.children.Store(node.PID, exit)
	go func() {
		_ = command.Wait()
		exit.code = command.ProcessState.ExitCode()
		close(exit.done)
	}()
	return nil
}

type childExit struct {
	done chan struct{}
	code int
}

// GetExitError describes the exit of a node that is not running.
func (c *Cluster) GetExitError(node *Node) *ExitError {
	result := &ExitError{NodeID: node.ID, ExitCode: -1}
	if child, found := c.children.Load(node.PID); found {
		exit := child.(*childExit)
		select {
		case <-exit.done:
			result.ExitCode = exit.code
		case <-time.After(time.Second):
		}
	}
	if logFile, err := os.Open(c.GetLogPath(node.ID)); err == nil {
		defer logFile.Close()
		const maxOutputBytes = 2000
		size, _ := logFile.Seek(0, io.SeekEnd)
		output, _ := io.ReadAll(io.NewSectionReader(logFile, max(node.LogOffset, size-maxOutputBytes), maxOutputBytes))
		result.Output = strings.TrimSpace(string(output))
	}
	return result
}

func probeNode(ctx context.Context, node *Node) error {
	url := "http://" + node.HTTPAddress + "/readyz"
	switch node.ID {
	case ServiceStore:
		url = "http://" + node.Address + emulator.StoreControlPath
	case ServiceEtcd:
		url = "http://" + node.Address + "/health"
	case ServiceBalancer, ServiceRelay:
		connection, err := net.DialTimeout("tcp", node.Address, time.Second)
		if err == nil {
			connection.Close()
		}
		return err
	}
	return emulator.CallControl(ctx, http.MethodGet, url, nil, nil)
}

// WaitForNode returns when the node's current process is ready, or an *ExitError if it exits first.
func (c *Cluster) WaitForNode(ctx context.Context, id string) error {
	node, err := c.GetNode(id)
	if err != nil {
		return err
	}
	return c.waitForNodes(ctx, []*Node{node})
}

func (c *Cluster) waitForNodes(ctx context.Context, nodes []*Node) error {
	for len(nodes) > 0 {
		probeErr := probeNode(ctx, nodes[0])
		for _, node := range nodes {
			if (probeErr != nil || node == nodes[0]) && !node.IsRunning() {
				return c.GetExitError(node)
			}
		}
		if probeErr == nil {
			nodes = nodes[1:]
		} else if err := syncutil.SleepOrError(ctx, 20*time.Millisecond); err != nil {
			return fmt.Errorf(
				"%s is not ready (%s; see %s): %w",
				nodes[0].ID,
				probeErr.Error(),
				c.GetLogPath(nodes[0].ID),
				err,
			)
		}
	}
	return nil
}

func (c *Cluster) getMemoryLimitPath(id string) string {
	return c.GetDataDirectory(id) + ".memory-limit"
}

// LimitMemory makes a node plan with limitBytes of memory, within a second. The kernel does not enforce that.
func (c *Cluster) LimitMemory(id string, limitBytes uint64) error {
	return os.WriteFile(c.getMemoryLimitPath(id), strconv.AppendUint(nil, limitBytes, 10), 0o600)
}
