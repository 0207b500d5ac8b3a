package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// recordBucketName stores the bucket's name in the bucket. Unless hasWitness is set, it returns ErrBucketCopy if the
// bucket has only other names.
func (p *process) recordBucketName(ctx context.Context, hasWitness bool) error {
	objects, err := objstore.List(ctx, p.store, catalog.BucketNamesPrefix, "", 0)
	key := catalog.BucketNamesPrefix + p.config.S3.Bucket
	if err != nil || slices.ContainsFunc(objects, func(object objstore.ObjectInfo) bool { return object.Key == key }) {
		return err
	}
	if len(objects) > 0 && !hasWitness {
		return fmt.Errorf("%w: --s3-bucket is %q, and it has the object %q; "+
			"to move or restore the cluster to this bucket, delete that object from it",
			ErrBucketCopy, p.config.S3.Bucket, objects[0].Key)
	}
	err = objstore.Create(ctx, p.store, key, []byte(p.config.S3.Bucket), nil)
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		return nil
	}
	return err
}
