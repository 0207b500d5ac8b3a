package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

// acceptanceSteps tells an operator how to start on a bucket that may be an outdated copy.
var acceptanceSteps = fmt.Sprintf("delete every object under %q from it, and create the empty object %q",
	catalog.BucketNamesPrefix, catalog.AcceptedMarkerKey)

// recordBucketName stores the bucket's name and endpoint in the bucket. Unless hasVerifyingPeer is set, it returns
// ErrBucketCopy if the bucket has only other names or only other endpoints, or has lost its names without an
// operator's acceptance.
func (p *process) recordBucketName(ctx context.Context, hasVerifyingPeer bool) error {
	// The markers change after the names, and are listed before them.
	markers, err := objstore.List(ctx, p.store, catalog.MarkersPrefix, "", 0)
	if err != nil {
		return err
	}
	hasMarker := func(key string) bool {
		return slices.ContainsFunc(markers, func(marker objstore.ObjectInfo) bool { return marker.Key == key })
	}
	isNamed, isAccepted := hasMarker(catalog.NamedMarkerKey), hasMarker(catalog.AcceptedMarkerKey)
	err = p.recordNameAndEndpoint(ctx, hasVerifyingPeer, isNamed && !isAccepted)
	if err == nil && !isNamed {
		err = p.createBucketMarker(ctx, catalog.NamedMarkerKey)
	}
	if err == nil && isAccepted {
		err = p.completeAcceptance(ctx)
	}
	return err
}

// completeAcceptance deletes the optional objects that describe chunks by their sequences, and then the marker. A restored
// log uses the sequences above its end again. An object from before the restore would then overstate the age of those
// chunks, or omit their request IDs, and a resend could apply twice.
func (p *process) completeAcceptance(ctx context.Context) error {
	for _, prefix := range []string{catalog.AgedEndsPrefix, catalog.CheckpointsPrefix} {
		objects, err := objstore.List(ctx, p.store, prefix, "", 0)
		for index := 0; err == nil && index < len(objects); index++ {
			err = objstore.Delete(ctx, p.store, objects[index].Key)
		}
		if err != nil {
			return err
		}
	}
	if err := wal.DeleteDiscardedArchives(ctx, p.store); err != nil {
		return err
	}
	return objstore.Delete(ctx, p.store, catalog.AcceptedMarkerKey)
}

// recordNameAndEndpoint cannot tell a replica at another endpoint from a new address of the same store, so an operator
// must accept both.
func (p *process) recordNameAndEndpoint(ctx context.Context, hasVerifyingPeer, expectsNames bool) error {
	objects, err := objstore.List(ctx, p.store, catalog.BucketNamesPrefix, "", 0)
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(object objstore.ObjectInfo) bool {
		return strings.HasPrefix(object.Key, catalog.LogOwnersKey) || object.Key == catalog.BucketOriginKey
	})
	if len(objects) == 0 && expectsNames && !hasVerifyingPeer {
		return newBucketCopyError(fmt.Sprintf("%q is empty", catalog.BucketNamesPrefix), catalog.NamedMarkerKey)
	}
	findKey := func(isMatch func(key string) bool) string {
		for _, object := range objects {
			if isMatch(object.Key) {
				return object.Key
			}
		}
		return ""
	}
	nameKey := catalog.BucketNamesPrefix + p.config.S3.Bucket
	if findKey(func(key string) bool { return key == nameKey }) == "" {
		if len(objects) > 0 && !hasVerifyingPeer {
			return newBucketCopyError(fmt.Sprintf("--s3-bucket is %q", p.config.S3.Bucket), objects[0].Key)
		}
		if err := p.createBucketMarker(ctx, nameKey); err != nil {
			return err
		}
	}
	// The release d58eb88 appends a time to this key.
	digest := sha256.Sum256([]byte(p.config.S3.Endpoint))
	endpointKey := fmt.Sprintf("%s=%x=", nameKey, digest[:8])
	if findKey(func(key string) bool { return strings.HasPrefix(key, endpointKey) }) != "" {
		return nil
	}
	otherKey := findKey(func(key string) bool { return strings.HasPrefix(key, nameKey+"=") })
	if otherKey != "" && !hasVerifyingPeer {
		return newBucketCopyError("no node has used this --s3-endpoint", otherKey)
	}
	return p.createBucketMarker(ctx, endpointKey)
}

// createBucketMarker stores an object whose content is its key without catalog.BucketNamesPrefix.
func (p *process) createBucketMarker(ctx context.Context, key string) error {
	err := objstore.Create(ctx, p.store, key, []byte(strings.TrimPrefix(key, catalog.BucketNamesPrefix)), nil)
	if errors.Is(err, objstore.ErrPreconditionFailed) {
		return nil
	}
	return err
}

func newBucketCopyError(difference, key string) error {
	return fmt.Errorf("%w: %s, and it has the object %q; to move or restore the cluster to this bucket or "+
		"endpoint, %s", ErrBucketCopy, difference, key, acceptanceSteps)
}
