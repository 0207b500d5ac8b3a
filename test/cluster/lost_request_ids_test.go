package cluster

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRepairEndsTheRefusalOfWritesAfterTheLossOfRequestIDs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeDamageConfig(localcluster.NewGeneration))
	c.createCollection("items", 1)
	require.NoError(t, c.insertKey(c.ctx, "items", 1))
	c.flushAndTrim()
	c.killNodes(localcluster.RoleStream)
	objects, err := objstore.List(c.ctx, c.store, "trim/request", "", 0)
	require.NoError(t, err)
	for _, object := range objects {
		c.replaceObject(object.Key, []byte("corrupt"))
	}
	require.NoError(t, c.Up(c.ctx))

	// The owner cannot tell this call from the resend of a lost request.
	err = c.insertKey(c.ctx, "items", 2)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	require.ErrorContains(t, err, "seguectl repair --yes")
	goContext := metadata.AppendToOutgoingContext(c.ctx, sdkProfiles["go"].firstHeaders...)
	require.NoError(t, c.insertKey(goContext, "items", 3), "the Go SDK marks its resends")
	output, err := c.trySeguectl("repair")
	require.Error(t, err)
	require.Contains(t, output, "can apply twice")
	require.Contains(t, c.runSeguectl("repair", "--yes"), "no object is damaged")
	require.NoError(t, c.insertKey(c.ctx, "items", 2))
	versions, err := c.readVersions("items", commonpb.ConsistencyLevel_Strong)
	require.NoError(t, err)
	require.Equal(t, map[int64]int64{1: 1, 2: 2, 3: 3}, versions)
}
