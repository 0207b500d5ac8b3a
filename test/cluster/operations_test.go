package cluster

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/certificates"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/transport/security"
)

// makeMinimalConfig has one node of each role.
func makeMinimalConfig() localcluster.Config {
	return localcluster.Config{
		CoordinatorCount: 1,
		ProxyCount:       1,
		QueryNodeCount:   1,
		DataNodeCount:    1,
		StreamNodeCount:  1,
	}
}

func TestLastNodeOfARoleStopsOnlyOnASecondSIGTERMOrASIGINT(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	for id, signals := range map[string][]syscall.Signal{
		"stream-1": {syscall.SIGTERM, syscall.SIGTERM},
		"query-1":  {syscall.SIGTERM, syscall.SIGINT},
		"data-1":   {syscall.SIGINT},
	} {
		items.writeRows(100)
		node, err := c.GetNode(id)
		require.NoError(t, err)
		require.NoError(t, node.Signal(signals[0]))
		if len(signals) > 1 {
			c.waitForStatus(
				func(cluster *seguepb.ClusterStatus) bool { return admin.FindNode(cluster, id).GetDrainBlocker() != "" },
			)
			items.writeRows(100)
			items.checkRows()
			require.True(t, node.IsRunning(), id)
			require.NoError(t, node.Signal(signals[1]))
		}
		c.waitUntil(id+" has exited", func() bool { return !node.IsRunning() })
		exit := c.GetExitError(node)
		require.Zero(t, exit.ExitCode, exit.Output)
		require.NoError(t, c.StartNode(c.ctx, id, localcluster.NodeOptions{}))
		c.waitForStatus((*seguepb.ClusterStatus).GetServing)
		items.checkRows()
	}
}

func TestOnlyAReplicaNumberAboveOneSetsTheReplicaCount(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.QueryNodeCount = 3
	c := startCluster(t, config)
	items := c.createCollection("items", 1)
	items.writeRows(100)
	load := &milvuspb.LoadCollectionRequest{CollectionName: "items", ReplicaNumber: 4}
	refusal, err := items.client.LoadCollection(c.ctx, load)
	require.NoError(t, err)
	require.Contains(t, refusal.GetReason(), "replica_number is 4, but the cluster has 3 query nodes")
	for _, step := range []struct{ requested, stored, assigned uint32 }{{1, 0, 2}, {3, 3, 3}, {1, 3, 3}, {2, 2, 2}} {
		items.requireSuccess(
			items.client.LoadCollection(
				c.ctx,
				&milvuspb.LoadCollectionRequest{CollectionName: "items", ReplicaNumber: int32(step.requested)},
			),
		)
		require.Equal(t, step.stored, items.readRecord().GetReplicaCount())
		c.waitForStatus(func(cluster *seguepb.ClusterStatus) bool {
			var replicaCount uint32
			for _, node := range cluster.GetNodes() {
				replicaCount += node.GetReplicaCount()
			}
			return replicaCount == step.assigned && cluster.GetUnderReplicatedShardCount() == 0
		})
		items.checkRows()
	}
}

func TestPublicAndInternalPortsRefuseVersionsBeforeTLS12(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	// The variable lowers Go's default minimum, so that only the server's own setting refuses a version.
	config.Secure, config.Environment = true, []string{"GODEBUG=tls10server=1"}
	c := startCluster(t, config)
	state := c.readState()
	for _, address := range []string{state.Endpoint, c.findLeader().Address} {
		for _, version := range []uint16{tls.VersionTLS10, tls.VersionTLS11, tls.VersionTLS12, tls.VersionTLS13} {
			client, err := certificates.GetFiles(c.GetSecretsDirectory()).LoadClientConfig()
			require.NoError(t, err)
			client.MinVersion, client.MaxVersion, client.NextProtos = version, version, []string{"h2"}
			connection, err := (&tls.Dialer{Config: client}).DialContext(c.ctx, "tcp", address)
			if version < tls.VersionTLS12 {
				require.ErrorContains(t, err, "remote error: tls: protocol version not supported", address)
				continue
			}
			require.NoError(t, err, address)
			connection.Close()
		}
	}
}

// restartBySignal sends SIGTERM to every node, and starts each again when it exits. It needs no token.
func (c *testCluster) restartBySignal() {
	var group errgroup.Group
	for _, node := range c.readState().Nodes {
		require.NoError(c.t, node.Signal(syscall.SIGTERM))
		group.Go(func() error {
			for node.IsRunning() {
				if err := syncutil.SleepOrError(c.ctx, pollInterval); err != nil {
					return fmt.Errorf("wait until %s has exited: %w", node.ID, err)
				}
			}
			return c.StartNode(c.ctx, node.ID, localcluster.NodeOptions{})
		})
	}
	require.NoError(c.t, group.Wait())
}

func TestEachKindOfTokenRotatesWithRollingRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Secure: true})
	state, files := c.readState(), certificates.GetFiles(c.GetSecretsDirectory())
	getTokenPath := func(kind string) string { return filepath.Join(c.GetSecretsDirectory(), kind+"-token") }
	oldTokens, newTokens := map[string]string{}, map[string]string{}
	for _, kind := range []string{"application", "operator", "node"} {
		tokens, err := security.LoadTokens(getTokenPath(kind), "")
		require.NoError(t, err)
		oldTokens[kind], newTokens[kind] = tokens[0], "new-"+kind+"-token-0123456789"
	}
	requireCode := func(tokens map[string]string, expected codes.Code) {
		t.Helper()
		_, err := milvuspb.NewMilvusServiceClient(c.dial(state.Endpoint, tokens["application"], files)).
			GetVersion(c.ctx, &milvuspb.GetVersionRequest{})
		require.Equal(t, expected, status.Code(err), "application token: %v", err)
		for kind, address := range map[string]string{"operator": state.Endpoint, "node": state.Nodes[0].Address} {
			// The token is checked first, so an accepted one gets the error of the unknown method.
			connection := c.dial(address, tokens[kind], files, c.readIdentity().GetDialOption())
			err := connection.Invoke(
				c.ctx,
				"/segue.Admin/Unknown",
				&seguepb.GetStatusRequest{},
				&seguepb.ClusterStatus{},
			)
			require.Equal(t, cmp.Or(expected, codes.Unimplemented), status.Code(err), "%s token: %v", kind, err)
		}
	}
	writeTokens := func(tokenSets ...map[string]string) {
		for kind := range oldTokens {
			var text []byte
			for _, tokens := range tokenSets {
				text = fmt.Appendln(text, tokens[kind])
			}
			require.NoError(t, os.WriteFile(getTokenPath(kind), text, 0o600))
		}
	}
	items := c.createCollection("items", 1)
	restartAndCheckRows := func() {
		c.restartBySignal()
		items.writeRows(100)
		items.checkRows()
	}

	writeTokens(oldTokens, newTokens)
	requireCode(newTokens, codes.Unauthenticated)
	restartAndCheckRows()
	requireCode(oldTokens, codes.OK)
	requireCode(newTokens, codes.OK)

	items.client = milvuspb.NewMilvusServiceClient(c.dial(state.Endpoint, newTokens["application"], files))
	writeTokens(newTokens, oldTokens)
	restartAndCheckRows()

	writeTokens(newTokens)
	restartAndCheckRows()
	requireCode(oldTokens, codes.Unauthenticated)
	requireCode(newTokens, codes.OK)
}
