// Package cluster tests whole clusters, with one process per node and a client on the public port.
package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const portWaitTimeout = 3 * time.Minute

const (
	testTimeout  = 4 * time.Minute
	maxNodeCount = 24
)

// binDirectory holds the binaries of this checkout.
var binDirectory string

func TestMain(m *testing.M) {
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	directory, err := os.MkdirTemp("", "segue-bin-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	binDirectory = directory
	build := exec.Command("go", "build", "-trimpath", "-o", directory, "../../cmd/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build the binaries: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// testCluster is a running cluster with an operator client and a client of its bucket.
type testCluster struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	admin *admin.Client
	store objstore.Store
	// seguectlDirectory replaces binDirectory for seguectl, unless it is empty.
	seguectlDirectory string
}

// createCluster starts no process.
func createCluster(t *testing.T, config localcluster.Config) *testCluster {
	basePort, release, err := localcluster.ReservePorts(maxNodeCount)
	// The parallel tests can need more ranges than exist.
	for deadline := time.Now().Add(portWaitTimeout); err != nil && time.Now().Before(deadline); {
		time.Sleep(time.Second)
		basePort, release, err = localcluster.ReservePorts(maxNodeCount)
	}
	require.NoError(t, err)
	t.Cleanup(release)
	config.BasePort, config.DevBinary = basePort, filepath.Join(binDirectory, "segue-dev")
	cluster, err := localcluster.Create(t.TempDir(), config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx}
	t.Cleanup(func() {
		cancel()
		require.NoError(t, cluster.Down())
		if t.Failed() {
			c.printLogs()
		}
	})
	c.admin, err = cluster.DialAdmin()
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.admin.Close() })
	c.store, err = c.readState().ObjectStore.Connect()
	require.NoError(t, err)
	return c
}

func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	c := createCluster(t, config)
	require.NoError(t, c.Up(c.ctx))
	return c
}

func (c *testCluster) readState() *localcluster.State {
	state, err := c.ReadState()
	require.NoError(c.t, err)
	return state
}

func (c *testCluster) printLogs() {
	for _, node := range c.readState().ListAll() {
		output, _ := os.ReadFile(c.GetLogPath(node.ID))
		lines := strings.Split(string(output), "\n")
		c.t.Logf("%s:\n%s", node.ID, strings.Join(lines[max(len(lines)-20, 0):], "\n"))
	}
}

func (c *testCluster) upgradeUntil(stage localcluster.Stage) {
	require.NoError(c.t, c.Upgrade(c.ctx, localcluster.UpgradeOptions{Until: stage}))
}

// restartWithEmptyCaches kills every process, and starts them again with only the bucket's data.
func (c *testCluster) restartWithEmptyCaches() {
	require.NoError(c.t, c.Down())
	require.NoError(c.t, c.WipeNode(localcluster.ServiceEtcd))
	for _, node := range c.readState().Nodes {
		require.NoError(c.t, c.WipeNode(node.ID))
	}
	require.NoError(c.t, c.Up(c.ctx))
}
