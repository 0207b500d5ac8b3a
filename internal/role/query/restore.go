package query

import (
	"context"
	"errors"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// fileRestorer serves the node's cached files to the repair of the bucket.
type fileRestorer struct {
	seguepb.UnimplementedFileCacheServer
	env *node.Env
}

// RestoreFile implements seguepb.FileCacheServer.
func (r fileRestorer) RestoreFile(ctx context.Context, reference *seguepb.FileReference) (*seguepb.RestoreFileResponse, error) {
	file, err := r.env.Cache.Open(ctx, reference, nil)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// An open file was verified when it was loaded, which may be long ago.
	if checksum := format.Checksum(file.Data); checksum != reference.GetChecksum() {
		return nil, format.NewCorruptError(format.Kind(reference.GetKind()),
			"the cached copy has checksum %08x, expected %08x", checksum, reference.GetChecksum())
	}
	_, etag, err := objstore.Read(ctx, r.env.Store, reference.GetKey())
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, err
	}
	_, err = objstore.Write(ctx, r.env.Store, reference.GetKey(), file.Data, objstore.PutOptions{IfMatch: etag})
	return &seguepb.RestoreFileResponse{}, err
}
