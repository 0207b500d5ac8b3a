package proxy

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestCatalogCallIsUnconfirmedIfGRPCReportsTheDeadlineBeforeTheContext(t *testing.T) {
	client := &leaderClient{connect: func() (grpc.ClientConnInterface, error) { return nil, nil }}
	timeOut := func(
		seguepb.CoordinatorClient, context.Context, string, ...grpc.CallOption,
	) (*seguepb.CatalogChange, error) {
		return nil, status.Error(codes.DeadlineExceeded, "context deadline exceeded")
	}
	require.ErrorIs(t, changeCatalog(t.Context(), client, timeOut, "request"), milvusapi.ErrChangeUnconfirmed)
}
