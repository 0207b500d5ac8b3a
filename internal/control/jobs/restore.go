package jobs

import (
	"context"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
)

// RestoreFile makes a query node store its cached copy of a file that is missing or corrupt in the bucket.
func (r *Runner) RestoreFile(ctx context.Context, nodeID string, file *seguepb.FileReference) error {
	r.cluster.Mutex.Lock()
	holder := r.Pool.Nodes[nodeID]
	isResponsive := r.Pool.isResponsive(holder)
	r.cluster.Mutex.Unlock()
	if !isResponsive {
		return errNodeLost
	}
	return r.callNode(ctx, holder.Registration, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		_, err := seguepb.NewFileCacheClient(connection).RestoreFile(ctx, file)
		return err
	})
}
