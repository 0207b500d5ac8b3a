package query

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// fileRestorer serves the node's cached files to the repair of the bucket.
type fileRestorer struct {
	seguepb.UnimplementedFileCacheServer
	env *node.Env
}

// RestoreFile implements seguepb.FileCacheServer. Every failure but the lack of an intact copy is UNAVAILABLE,
// so that the coordinator keeps the file.
func (r fileRestorer) RestoreFile(
	ctx context.Context, reference *seguepb.FileReference,
) (*seguepb.RestoreFileResponse, error) {
	data, err := r.env.Cache.ReadFile(ctx, reference, nil)
	if catalog.IsUnreadable(err) {
		return nil, err
	}
	if err == nil {
		err = r.replaceObject(ctx, reference.GetKey(), data)
	}
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "restore %s: %v", reference.GetKey(), err)
	}
	return &seguepb.RestoreFileResponse{}, nil
}

func (r fileRestorer) replaceObject(ctx context.Context, key string, data []byte) error {
	_, etag, err := objstore.Read(ctx, r.env.Store, key)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return err
	}
	_, err = objstore.Write(ctx, r.env.Store, key, data, objstore.PutOptions{IfMatch: etag})
	return err
}
