package query

import (
	"context"
	"errors"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// fileRestorer serves the node's cached files to the repair of the bucket.
type fileRestorer struct {
	seguepb.UnimplementedFileCacheServer
	env *node.Env
}

// RestoreFile implements seguepb.FileCacheServer.
func (r fileRestorer) RestoreFile(
	ctx context.Context, reference *seguepb.FileReference,
) (*seguepb.RestoreFileResponse, error) {
	data, err := r.env.Cache.ReadFile(ctx, reference, nil)
	if err != nil {
		return nil, err
	}
	_, etag, err := objstore.Read(ctx, r.env.Store, reference.GetKey())
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, err
	}
	_, err = objstore.Write(ctx, r.env.Store, reference.GetKey(), data, objstore.PutOptions{IfMatch: etag})
	return &seguepb.RestoreFileResponse{}, err
}
