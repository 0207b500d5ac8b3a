package cluster

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

const pollInterval = 50 * time.Millisecond

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for !isDone() {
		require.NoError(c.t, c.ctx.Err(), "wait until %s", description)
		time.Sleep(pollInterval)
	}
}

func (c *testCluster) waitForStatus(isDone func(*seguepb.ClusterStatus) bool) {
	c.t.Helper()
	_, err := c.admin.WaitForStatus(c.ctx, isDone)
	require.NoError(c.t, err)
}

func (c *testCluster) getMetrics(node *localcluster.Node) string {
	statusCode, body := c.sendHTTP(http.MethodGet, "http://"+node.HTTPAddress+"/metrics", "")
	require.Equal(c.t, http.StatusOK, statusCode)
	return body
}

func (c *testCluster) waitForRegistrations(expectedValue string) {
	for _, node := range c.readState().Nodes {
		c.waitUntil(node.ID+" has segue_node_registered "+expectedValue, func() bool {
			return strings.Contains(c.getMetrics(node), "\nsegue_node_registered "+expectedValue)
		})
	}
}

// newServerCommand returns a generation-2 server that takes its settings from variables.
func newServerCommand(ctx context.Context, t *testing.T, role, etcd string, store localcluster.ObjectStore) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(binDirectory, "segue"), role)
	command.Env = []string{
		"SEGUE_ID=extra",
		"SEGUE_CACHE_DIR=" + t.TempDir(),
		"SEGUE_ETCD=" + etcd,
		"SEGUE_S3_ENDPOINT=" + store.Endpoint,
		"SEGUE_S3_BUCKET=" + store.Bucket,
		"SEGUE_S3_ACCESS_KEY=" + store.AccessKey,
		"SEGUE_S3_SECRET_KEY=" + store.SecretKey,
	}
	return command
}

// startServices starts only the store and etcd.
func startServices(t *testing.T) *testCluster {
	c := createCluster(t, localcluster.Config{})
	for _, id := range []string{localcluster.ServiceStore, localcluster.ServiceEtcd} {
		require.NoError(t, c.StartNode(c.ctx, id, localcluster.NodeOptions{}))
	}
	return c
}

func TestClustersThatShareEtcdOrABucketRefuseToMix(t *testing.T) {
	t.Parallel()
	first, unused := startCluster(t, localcluster.Config{}), startServices(t)
	items := first.createCollection("items", 1)
	items.writeRows(200)
	requireRefusal := func(etcdOwner, bucketOwner *testCluster, expected string) {
		output, err := newServerCommand(
			first.ctx,
			t,
			"coordinator",
			etcdOwner.readState().Etcd,
			bucketOwner.readState().ObjectStore,
		).CombinedOutput()
		require.EqualError(t, err, "exit status 77", "%s", output)
		require.Regexp(t, "etcd and the bucket belong to different clusters: .*"+expected, string(output))
	}
	requireRefusal(first, unused, "the bucket has no cluster")
	requireRefusal(unused, first, "uses this bucket with another etcd")
	require.NoError(t, first.PauseNode(localcluster.ServiceEtcd))
	requireRefusal(unused, first, "uses this bucket with another etcd")
	require.NoError(t, first.ResumeNode(localcluster.ServiceEtcd))

	// The refused nodes have left the second etcd and bucket usable.
	second := unused
	require.NoError(t, second.StartNode(second.ctx, "coordinator-1", localcluster.NodeOptions{}))
	requireRefusal(first, second, "the bucket has cluster")
	requireRefusal(second, first, "the bucket has cluster")
	first.waitForRegistrations("1")
	items.writeRows(200)
	items.flush()
	items.checkRows()
}

func TestAnEmptyEtcdReplacesALostOneWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	items := c.createCollection("items", 2)
	items.writeRows(300)

	require.NoError(t, c.KillNode(c.ctx, localcluster.ServiceEtcd))
	c.waitForRegistrations("0")
	items.writeRows(300)
	items.checkRows()
	// One node restarts during the outage, and meets the new etcd without having seen the old one.
	require.NoError(t, c.KillNode(c.ctx, "query-1"))
	require.NoError(t, c.LaunchNode(c.ctx, "query-1", localcluster.NodeOptions{}))
	require.NoError(t, c.StartNode(c.ctx, localcluster.ServiceEtcd, localcluster.NodeOptions{Wipe: true}))
	require.NoError(t, c.WaitForNode(c.ctx, "query-1"))
	c.waitForRegistrations("1")

	// Elections and flushes work on the new etcd.
	require.NoError(t, c.KillNode(c.ctx, c.findLeader().ID))
	c.waitForStatus((*seguepb.ClusterStatus).GetServing)
	items.writeRows(300)
	items.flush()
	items.checkRows()

	c.restartWithEmptyCaches()
	items.writeRows(300)
	items.checkRows()
}

func TestAnOldNodeThatWasPausedDuringFinalizationExitsWhenItResumes(t *testing.T) {
	t.Parallel()
	c := startCluster(
		t,
		localcluster.Config{
			Generation:  1,
			ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--crash-grace-period=1s"}},
		},
	)
	items := c.createCollection("items", 2)
	c.upgradeUntil(localcluster.StageRestarted)
	id, err := c.AddNode(c.ctx, localcluster.RoleIndex, localcluster.NodeOptions{Generation: 1})
	require.NoError(t, err)
	paused, err := c.GetNode(id)
	require.NoError(t, err)
	require.NoError(t, c.PauseNode(id))
	_, err = c.admin.FinalizeUpgrade(c.ctx, false)
	require.ErrorIs(t, err, admin.ErrRefused, "the paused node still holds its lease")
	c.waitUntil("the lease has expired", func() bool {
		_, err := c.admin.FinalizeUpgrade(c.ctx, false)
		return err == nil
	})
	c.waitForStatus(func(status *seguepb.ClusterStatus) bool {
		items.writeRows(100)
		return status.GetGate() == "committed"
	})

	require.NoError(t, c.ResumeNode(id))
	c.waitUntil(id+" has exited", func() bool { return !paused.IsRunning() })
	exit := c.GetExitError(paused)
	require.Equal(t, 78, exit.ExitCode, exit.Output)
	items.checkRows()
}

func TestStandaloneServesAndKeepsItsRowsAcrossARestart(t *testing.T) {
	t.Parallel()
	c := startServices(t)
	state := c.readState()
	startStandalone := func() (stop func()) {
		command := newServerCommand(c.ctx, t, "standalone", state.Etcd, state.ObjectStore)
		command.Env, command.Stderr = append(command.Env, "SEGUE_PUBLIC_LISTEN="+state.Endpoint), t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		c.waitForStatus((*seguepb.ClusterStatus).GetServing)
		return func() {
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		}
	}
	stop := startStandalone()
	items := c.createCollection("items", 2)
	items.writeRows(500)
	items.flush()
	items.writeRows(500)
	items.checkRows()
	stop()
	stop = startStandalone()
	items.writeRows(500)
	items.checkRows()
	stop()
}

func TestAlertRulesUseOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	var exported strings.Builder
	for _, node := range c.readState().Nodes {
		exported.WriteString(c.getMetrics(node))
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`segue_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(exported.String()), name)
	}
}
