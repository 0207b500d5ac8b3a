package cluster

import (
	"encoding/base64"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/transport/security"
)

const readerName, readerPassword = "storefront", "a password"

// hasDowngrade reports whether the release in directory has the downgrade, and so also users, zones and backups.
func hasDowngrade(directory string) bool {
	return !slices.Contains([]string{"d58eb88", "cb30d00"}, getReleaseCommit(directory))
}

func (c *testCluster) dialAs(token string) milvuspb.MilvusServiceClient {
	state := c.readState()
	return milvuspb.NewMilvusServiceClient(c.dial(state.Endpoint, token, security.TLSFiles{CAFile: state.CAFile}))
}

// checkReader requires that the user readerName reads every row of c, and may not delete one.
func (c *collection) checkReader(cluster *testCluster) {
	reader := *c
	reader.testCluster, reader.client = cluster, cluster.dialAs(readerName+":"+readerPassword)
	reader.checkRows()
	_, err := reader.client.Delete(cluster.ctx, &milvuspb.DeleteRequest{CollectionName: c.name, Expr: "id > 0"})
	require.ErrorContains(c.t, err, "PermissionDenied")
}

func TestUsersZonesBackupAndDowngradeOfAPreviousReleaseOpen(t *testing.T) {
	directory := getPreviousDirectory(t)
	if !hasDowngrade(directory) {
		t.Skip("the release has no users, zones, backups or downgrade")
	}
	t.Parallel()
	c := startCluster(t, localcluster.Config{
		Generation: localcluster.NewGeneration, Secure: true, ZoneCount: 2, Binaries: listServers(directory),
		ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--gc-grace-period=-1s"}},
	})
	c.seguectlDirectory = directory
	items := c.createCollection("items", 2)
	items.writeRows(1000)
	operator := c.dialAs(c.readState().Token)
	for _, call := range []func() (*commonpb.Status, error){
		func() (*commonpb.Status, error) {
			return operator.CreateCredential(c.ctx, &milvuspb.CreateCredentialRequest{
				Username: readerName, Password: base64.StdEncoding.EncodeToString([]byte(readerPassword)),
			})
		},
		func() (*commonpb.Status, error) {
			return operator.OperateUserRole(c.ctx,
				&milvuspb.OperateUserRoleRequest{Username: readerName, RoleName: "read_only"})
		},
	} {
		items.requireSuccess(call())
	}
	location := "--location=file://" + t.TempDir()
	c.runSeguectl("backup", "create", "nightly", location)

	// The snapshot has generation 2 files, so the previous release cannot finish the downgrade.
	c.runSeguectl("snapshot", "create", "blocker", "--collection=items")
	_, err := c.admin.RequestDowngrade(c.ctx, &seguepb.DowngradeRequest{TargetGeneration: 1})
	require.NoError(t, err)
	c.selectRelease(binDirectory)
	c.restartWithEmptyCaches()
	status := gjson.Parse(c.runSeguectl("status", "--json"))
	require.Equal(t, "downgrading", status.Get("gate").String())
	require.Empty(t, status.Get("zone_risks").Array())
	items.checkReader(c)

	c.runSeguectl("snapshot", "drop", "blocker")
	c.runSeguectl("downgrade", "--to=1", "--yes")
	require.NoError(t, c.Rollback(c.ctx, localcluster.UpgradeOptions{}))
	require.Equal(t, []uint32{1}, c.getSegmentVersions())
	items.checkReader(c)
	require.NoError(t, c.Down())

	config := makeMinimalConfig()
	config.Secure = true
	restored := createCluster(t, config)
	require.NoError(t, restored.UpServices(restored.ctx))
	restored.runSeguectl("backup", "restore", "nightly", location)
	require.NoError(t, restored.Up(restored.ctx))
	items.checkReader(restored)
}
