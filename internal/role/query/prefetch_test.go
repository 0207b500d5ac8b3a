package query

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestPrefetchOfADamagedOrAbsentFileReportsDataLoss(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		grantBudget := func(
			context.Context, string, any, any, *grpc.ClientConn, grpc.UnaryInvoker, ...grpc.CallOption,
		) error {
			return nil
		}
		env := f.component.env
		env.Peers = node.NewPeers(grpc.WithUnaryInterceptor(grantBudget))
		defer env.Peers.Close()
		env.ReplaceLeader("leader")
		for key, content := range map[string]string{"intact": "content", "damaged": "contenT", "truncated": "cont"} {
			require.NoError(f.t, objstore.Create(f.t.Context(), f.store, key, []byte(content), nil))
		}
		for key, expected := range map[string]codes.Code{
			"intact": codes.OK, "damaged": codes.DataLoss, "truncated": codes.DataLoss, "absent": codes.DataLoss,
		} {
			file := catalog.NewFileReference(key, format.KindSegment, 1, []byte("content"))
			request := &seguepb.PrefetchRequest{Files: []*seguepb.FileReference{file}}
			_, err := f.component.Prefetch(f.t.Context(), request)
			require.Equal(f.t, expected, status.Code(err), "%s: %v", key, err)
		}
	})
}
