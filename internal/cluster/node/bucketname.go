package node

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// recordBucketName stores the bucket's name and location in the bucket. Unless hasWitness is set, it returns
// ErrBucketCopy if the bucket has only other names, or only other locations.
func (p *process) recordBucketName(ctx context.Context, hasWitness, isEtcdEmpty bool) error {
	objects, err := objstore.List(ctx, p.store, catalog.BucketNamesPrefix, "", 0)
	if err != nil {
		return err
	}
	key := catalog.BucketNamesPrefix + p.config.S3.Bucket
	if index := slices.IndexFunc(objects, func(object objstore.ObjectInfo) bool { return object.Key == key }); index >= 0 {
		return p.recordBucketLocation(ctx, objects[index], objects, hasWitness, isEtcdEmpty)
	}
	if len(objects) > 0 && !hasWitness {
		return newBucketCopyError(fmt.Sprintf("--s3-bucket is %q", p.config.S3.Bucket), objects[0].Key)
	}
	if err := p.createBucketMarker(ctx, key); err != nil {
		return err
	}
	// Only a listing has the new object's modification time.
	if objects, err = objstore.List(ctx, p.store, key, "", 1); err != nil {
		return err
	} else if len(objects) == 0 {
		return fmt.Errorf("the listing lacks the new object %q", key)
	}
	return p.recordBucketLocation(ctx, objects[0], nil, hasWitness, isEtcdEmpty)
}

// recordBucketLocation stores the endpoint together with the modification time of nameObject. Another endpoint of the
// same store changes only the former, and a restore in place only the latter. A copy at another endpoint changes both.
// Replication keeps modification times, so they identify the bucket only if etcd has already been used with its name.
func (p *process) recordBucketLocation(
	ctx context.Context, nameObject objstore.ObjectInfo, objects []objstore.ObjectInfo, hasWitness, isEtcdEmpty bool,
) error {
	endpointPrefix := fmt.Sprintf("%s=%016x=", nameObject.Key, hashEndpoint(p.config.S3.Endpoint))
	timeSuffix := fmt.Sprintf("=%d", nameObject.ModifiedUnixSeconds)
	var locationKeys []string
	for _, object := range objects {
		if strings.HasPrefix(object.Key, nameObject.Key+"=") {
			locationKeys = append(locationKeys, object.Key)
		}
	}
	isRelated := func(key string) bool {
		return strings.HasPrefix(key, endpointPrefix) || !isEtcdEmpty && strings.HasSuffix(key, timeSuffix)
	}
	if len(locationKeys) > 0 && !hasWitness && !slices.ContainsFunc(locationKeys, isRelated) {
		return newBucketCopyError("no node has used this --s3-endpoint", locationKeys[0])
	}
	if key := endpointPrefix + timeSuffix[1:]; !slices.Contains(locationKeys, key) {
		return p.createBucketMarker(ctx, key)
	}
	return nil
}

func hashEndpoint(endpoint string) uint64 {
	digest := sha256.Sum256([]byte(endpoint))
	return binary.BigEndian.Uint64(digest[:])
}

// createBucketMarker stores an object whose content is its key below catalog.BucketNamesPrefix.
func (p *process) createBucketMarker(ctx context.Context, key string) error {
	err := objstore.Create(ctx, p.store, key, []byte(strings.TrimPrefix(key, catalog.BucketNamesPrefix)), nil)
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		return nil
	}
	return err
}

func newBucketCopyError(difference, key string) error {
	return fmt.Errorf("%w: %s, and it has the object %q; to move or restore the cluster to this bucket, "+
		"delete every object under %q from it", ErrBucketCopy, difference, key, catalog.BucketNamesPrefix)
}
