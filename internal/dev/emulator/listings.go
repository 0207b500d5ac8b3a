package emulator

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3response"
)

// laggingBackend applies Conditions.ListingLagSeconds.
type laggingBackend struct {
	*posix.Posix
	store *store

	mutex sync.Mutex
	// deletions has the keys that were deleted while listings lagged.
	deletions map[string]deletion
}

type deletion struct {
	object s3response.Object
	time   time.Time
}

func (b *laggingBackend) getLag() time.Duration {
	return time.Duration(b.store.getConditions().ListingLagSeconds * float64(time.Second))
}

// DeleteObject keeps the listing entry of the object.
func (b *laggingBackend) DeleteObject(
	ctx context.Context,
	input *s3.DeleteObjectInput,
) (*s3.DeleteObjectOutput, error) {
	if b.getLag() > 0 {
		b.recordDeletion(ctx, input)
	}
	return b.Posix.DeleteObject(ctx, input)
}

func (b *laggingBackend) recordDeletion(ctx context.Context, input *s3.DeleteObjectInput) {
	key := strings.Clone(aws.ToString(input.Key))
	head, err := b.HeadObject(ctx, &s3.HeadObjectInput{Bucket: input.Bucket, Key: &key})
	if err != nil {
		return
	}
	object := s3response.Object{Key: &key, ETag: head.ETag, Size: head.ContentLength, LastModified: head.LastModified}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.deletions == nil {
		b.deletions = map[string]deletion{}
	}
	b.deletions[key] = deletion{object: object, time: time.Now()}
}

// ListObjectsV2 returns the page as it was one lag ago, without the objects that were replaced since.
func (b *laggingBackend) ListObjectsV2(
	ctx context.Context, input *s3.ListObjectsV2Input,
) (s3response.ListObjectsV2Result, error) {
	page, err := b.Posix.ListObjectsV2(ctx, input)
	lag := b.getLag()
	if err != nil || lag == 0 {
		return page, err
	}
	listingTime := time.Now().Add(-lag)
	objects := map[string]s3response.Object{}
	b.mutex.Lock()
	maps.DeleteFunc(b.deletions, func(_ string, deleted deletion) bool { return deleted.time.Before(listingTime) })
	for key, deleted := range b.deletions {
		if isKeyInPage(key, input, page) {
			objects[key] = deleted.object
		}
	}
	b.mutex.Unlock()
	for _, object := range page.Contents {
		objects[*object.Key] = object
	}
	page.Contents = nil
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if objects[key].LastModified.Before(listingTime) {
			page.Contents = append(page.Contents, objects[key])
		}
	}
	page.KeyCount = aws.Int32(int32(len(page.Contents) + len(page.CommonPrefixes)))
	return page, nil
}

// isKeyInPage relies on the backend's continuation token, which is the last key of its page.
func isKeyInPage(key string, input *s3.ListObjectsV2Input, page s3response.ListObjectsV2Result) bool {
	suffix, hasPrefix := strings.CutPrefix(key, aws.ToString(input.Prefix))
	delimiter := aws.ToString(input.Delimiter)
	isInCommonPrefix := delimiter != "" && strings.Contains(suffix, delimiter)
	isAfterStart := key > max(aws.ToString(input.StartAfter), aws.ToString(input.ContinuationToken))
	isBeforeEnd := !aws.ToBool(page.IsTruncated) || key <= aws.ToString(page.NextContinuationToken)
	return hasPrefix && !isInCommonPrefix && isAfterStart && isBeforeEnd
}
