package cluster

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

// restartScript acts like a process supervisor: it sends SIGTERM, and starts the node when the process has exited.
const restartScript = `set -eu
cd "$(dirname "$0")"
exec 9>"$NODE_ID.lock"
flock 9
[ "$(cat "$NODE_ID.target" 2>/dev/null)" != "$ACTION $GENERATION $BUILD" ] || exit 0
run_node() { "%s/segue-dev" node --dir . "$@" 9>&-; }
find_pid() { run_node list | awk -v id="$NODE_ID" '$1 == id && $4 == "true" {print $3}'; }
pid=$(find_pid)
[ -z "$pid" ] || kill -TERM "$pid"
while [ -n "$(find_pid)" ]; do sleep 0.1; done
if [ "$ACTION" = stop ]; then
	run_node remove "$NODE_ID"
elif [ -z "$pid" ]; then
	run_node add "$NODE_ROLE" --generation "$GENERATION"
else
	run_node restart "$NODE_ID" --generation "$GENERATION"
fi
echo "$ACTION $GENERATION $BUILD" >"$NODE_ID.target"
`

// runUnderLoad writes, reads and searches until change returns. Any failed call fails the test.
func (c *collection) runUnderLoad(change func() error) {
	c.t.Helper()
	result := make(chan error, 1)
	go func() { result <- change() }()
	for len(result) == 0 {
		c.writeRows(200)
		c.checkRows()
	}
	require.NoError(c.t, <-result)
	c.checkRows()
}

// interruptAndRepeat kills seguectl after it has printed marker, and then runs the same command to its end.
func (c *testCluster) interruptAndRepeat(marker string, environment []string, arguments ...string) error {
	newCommand := func() *exec.Cmd {
		command := exec.CommandContext(
			c.ctx,
			filepath.Join(binDirectory, "seguectl"),
			append(arguments, "--dir", c.Directory())...)
		command.Env = append(os.Environ(), environment...)
		return command
	}
	first := newCommand()
	reader, err := first.StdoutPipe()
	if first.Stderr = first.Stdout; err == nil {
		err = first.Start()
	}
	if err != nil {
		return err
	}
	output := ""
	for lines := bufio.NewScanner(reader); !strings.Contains(output, marker) && lines.Scan(); {
		output += lines.Text() + "\n"
	}
	_ = first.Process.Kill()
	_ = first.Wait()
	if !strings.Contains(output, marker) {
		return fmt.Errorf("the output lacks %q:\n%s", marker, output)
	}
	secondOutput, err := newCommand().CombinedOutput()
	c.t.Logf("%s(killed)\n%s", output, secondOutput)
	return err
}

// requireNodes compares the registered nodes with two of each role.
func (c *testCluster) requireNodes(generation uint32, roles ...string) {
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	var actualRoles []string
	for _, node := range admin.NewReport(status).Nodes {
		require.Equal(c.t, generation, node.Generation, node.ID)
		require.True(c.t, node.Ready && !node.DrainRequested, node.ID)
		actualRoles = append(actualRoles, node.Role)
	}
	roles = append(roles, "coordinator", "proxy", "query", "data")
	require.ElementsMatch(c.t, append(roles, roles...), actualRoles)
}

// writeRestartFiles returns the flags that select restartScript.
func (c *testCluster) writeRestartFiles() []string {
	inventory := ""
	for _, role := range []string{"coordinator", "proxy", "query", "data", "index", "stream"} {
		inventory += fmt.Sprintf("%s-1 %[1]s\n%[1]s-2 %[1]s\n", role)
	}
	scriptPath, inventoryPath := filepath.Join(c.Directory(), "restart.sh"), filepath.Join(c.Directory(), "inventory")
	require.NoError(c.t, os.WriteFile(scriptPath, fmt.Appendf(nil, restartScript, binDirectory), 0o600))
	require.NoError(c.t, os.WriteFile(inventoryPath, []byte(inventory), 0o600))
	return []string{"--restart-command", "sh " + scriptPath, "--inventory", inventoryPath}
}

func TestUpgradeRunAndRollbackThroughACommandContinueAfterAKill(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 1, IndexNodeCount: 2})
	items := c.createCollection("items", 2)
	flags := c.writeRestartFiles()
	run := append([]string{"upgrade", "run", "--canary-duration=100ms", "--max-search-p99=0"}, flags...)
	rollback := append([]string{"upgrade", "rollback"}, flags...)

	items.runUnderLoad(func() error { return c.interruptAndRepeat("restart query-", nil, run...) })
	c.requireNodes(3, "stream")
	items.runUnderLoad(func() error { return c.interruptAndRepeat("restart proxy-", nil, rollback...) })
	c.requireNodes(1, "index")

	output, err := c.trySeguectl(append(run, "--restart-command", "echo no route to $NODE_ID; exit 3")...)
	require.Error(t, err)
	require.Contains(t, output, "the command to restart stream-1 failed: exit status 3: no route to stream-1")
	c.requireNodes(1, "index")
}

func TestUpgradeRunReplacesAnotherBuildOfTheSameGenerationAndFinalizesOnRequest(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "segue")
	build := exec.Command("go", "build", "-trimpath", "-o", binary,
		"-ldflags=-X github.com/segue-db/segue/internal/base/buildinfo.version=next", "../../cmd/segue")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	buildOutput, err := build.CombinedOutput()
	require.NoError(t, err, "%s", buildOutput)
	c := startCluster(t, localcluster.Config{
		ServerFlags: map[string][]string{localcluster.AllRoles: {"--initial-generation=1"}},
	})
	items := c.createCollection("items", 2)
	items.writeRows(200)
	require.Empty(t, c.readChunks()[2])
	flags := c.writeRestartFiles()
	run := append([]string{"upgrade", "run", "--canary-duration=0", "--max-search-p99=0"}, flags...)
	require.NotContains(t, c.runSeguectl(run...), "restart ", "every node has the build of seguectl")

	require.NoError(
		t,
		c.UpdateConfig(func(config *localcluster.Config) { config.Binaries = map[uint32]string{2: binary} }),
	)
	items.runUnderLoad(func() error {
		return c.interruptAndRepeat("restart query-", nil, append(run, "--build=next", "--until=finalized", "--yes")...)
	})
	items.writeRows(200)
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	require.NotEqual(t, "open", status.GetGate())
	for _, node := range admin.NewReport(status).Nodes {
		require.Equal(t, "next", node.Build, node.ID)
	}
	for _, node := range status.GetNodes() {
		require.Equal(t, node.GetRegistration().GetRole() == "proxy", node.GetRequestCounts() != nil)
	}
	for len(c.readChunks()[2]) == 0 {
		items.writeRows(200)
	}
	output, err := c.trySeguectl(append([]string{"upgrade", "rollback"}, flags...)...)
	require.Error(t, err)
	require.Contains(t, output, "refused: the gate is committed at generation 2")
}
