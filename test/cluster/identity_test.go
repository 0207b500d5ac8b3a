package cluster

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/clusterid"
	"github.com/segue-db/segue/internal/transport/framed"
)

func TestNodesWithAMistakenIdentityAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	items, state := c.createCollection("items", 2), c.readState()
	items.writeRows(200)

	// A replica of the bucket has the same name and the same cluster record.
	replica := startServices(t)
	record, _, err := c.store.Get(c.ctx, catalog.ClusterKey)
	require.NoError(t, err)
	require.NoError(t, objstore.Create(c.ctx, replica.store, catalog.ClusterKey, record, nil))
	output, err := newServerCommand(c.ctx, t, "stream", state.Etcd, replica.readState().ObjectStore).CombinedOutput()
	require.EqualError(t, err, "exit status 77", "%s", output)
	require.Contains(t, string(output), "the bucket is a copy of the cluster's bucket")

	c.requireNodesToRefuseAnotherCluster()
	c.requireDuplicateOfAPausedNodeToExit("stream-1")
	items.writeRows(200)
	items.checkRows()
}

// readIdentity returns what a call to an internal port must name.
func (c *testCluster) readIdentity() *clusterid.Identity {
	cluster, err := catalog.New(c.store).ReadCluster(c.ctx)
	require.NoError(c.t, err)
	identity := &clusterid.Identity{}
	identity.AddEtcd(cluster.GetClusterId(), cluster.GetEtcdId())
	return identity
}

func (c *testCluster) requireNodesToRefuseAnotherCluster() {
	var other clusterid.Identity
	other.AddEtcd("staging", "etcd")
	for _, node := range c.readState().Nodes {
		connection, err := grpc.NewClient("passthrough:///"+node.Address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), other.GetDialOption())
		require.NoError(c.t, err)
		_, err = seguepb.NewPeerClient(connection).GetIncarnation(c.ctx, &seguepb.GetIncarnationRequest{})
		require.Equal(c.t, codes.Unavailable, status.Code(err), node.ID)
		require.ErrorContains(c.t, err, "the caller is in cluster staging")
		require.NoError(c.t, connection.Close())
		if node.Role == localcluster.RoleQuery {
			_, err = framed.Dialer{Cluster: &other}.Dial(c.ctx, node.Address)
			require.ErrorContains(c.t, err, "the caller is in cluster staging")
		}
	}
}

// A paused node looks dead, so its duplicate starts. Exactly one of the two remains after the pause.
func (c *testCluster) requireDuplicateOfAPausedNodeToExit(id string) {
	state := c.readState()
	original, err := c.GetNode(id)
	require.NoError(c.t, err)
	require.NoError(c.t, c.PauseNode(id))
	var output bytes.Buffer
	duplicate := newServerCommand(c.ctx, c.t, original.Role, state.Etcd, state.ObjectStore)
	duplicate.Env, duplicate.Stderr = append(duplicate.Env, "SEGUE_ID="+id), &output
	require.NoError(c.t, duplicate.Start())
	exited := make(chan error, 1)
	go func() { exited <- duplicate.Wait() }()
	c.waitForStatus(func(status *seguepb.ClusterStatus) bool {
		for _, node := range status.GetNodes() {
			if node.GetRegistration().GetId() == id {
				return node.GetRegistration().GetAddress() != original.Address
			}
		}
		return false
	})
	require.NoError(c.t, c.ResumeNode(id))
	c.waitUntil("one process has exited", func() bool { return len(exited) > 0 || !original.IsRunning() })
	// If the original's lease has expired during the pause, it is the one that registered later.
	if original.IsRunning() {
		require.EqualError(c.t, <-exited, "exit status 1")
		require.Contains(c.t, output.String(), "duplicate node ID")
	} else {
		require.Contains(c.t, c.GetExitError(original).Output, "duplicate node ID")
		require.Empty(c.t, exited)
	}
}
