package proxy

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// laggingNameSource has log owners that have not passed the barrier of the bucket's directory.
type laggingNameSource struct{ *mockNameSource }

func (laggingNameSource) ReadIndex(context.Context, uint32) (uint64, error) { return 1, nil }

func TestDescriptionIsAsNewAsTheConnectOfAGoClientOnAnotherProxy(t *testing.T) {
	current, lagging := newNameFixture(t), newNameFixture(t)
	for _, f := range []*nameFixture{current, lagging} {
		f.storeDirectory(2, map[string]uint64{"first": 1, "second": 2}, 2)
	}
	routes := lagging.source.router
	resolver := &nameResolver{router: routes, logs: laggingNameSource{lagging.source}, retryTimeout: time.Second}
	server := milvusapi.NewServer(backend{router: routes, nameResolver: resolver})
	headers := metadata.Pairs("user-agent", "grpc-go", "client-request-unixmsec", "1")
	describeAlias := func() (*milvuspb.DescribeCollectionResponse, error) {
		ctx := metadata.NewIncomingContext(t.Context(), headers)
		return server.DescribeCollection(ctx, &milvuspb.DescribeCollectionRequest{CollectionName: "live"})
	}
	description, err := describeAlias()
	require.NoError(t, err)
	require.Equal(t, "first", description.GetCollectionName())

	connection, err := current.Connect(metadata.NewIncomingContext(t.Context(), headers), &milvuspb.ConnectRequest{})
	require.NoError(t, err)
	headers.Set("identifier", strconv.FormatInt(connection.GetIdentifier(), 10))
	lagging.source.isFailing.Store(true)
	_, err = describeAlias()
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	lagging.source.isFailing.Store(false)
	description, err = describeAlias()
	require.NoError(t, err)
	require.Equal(t, "second", description.GetCollectionName())
}
