package membership

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const minLeaderlessDelay, maxLeaderlessDelay = 2 * time.Millisecond, 100 * time.Millisecond

// skipLeaderlessMembers is a grpc.UnaryClientInterceptor. It makes a member without a leader refuse a call instead of
// holding it, and repeats the call, which goes to the next member. The refusal precedes the proposal, so a write is
// still applied at most once.
func skipLeaderlessMembers(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	ctx = clientv3.WithRequireLeader(ctx)
	for delay := minLeaderlessDelay; ; delay = min(2*delay, maxLeaderlessDelay) {
		err := invoke(ctx, method, request, response, connection, options...)
		if !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) || !syncutil.Sleep(ctx, delay) {
			return err
		}
	}
}
