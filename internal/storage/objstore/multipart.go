package objstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	// minPartBytes is S3's minimum for every part but the last.
	minPartBytes = 5 << 20
	maxPartCount = 12
	// Below minMultipartBytes, the three added round trips cost more than the parts gain.
	minMultipartBytes = 16 << 20
	// overtakenUploadCount trials find a store that assigns each upload to one of two pools at random.
	overtakenUploadCount = 12
)

// multipartSupport records whether the store enforces If-None-Match when it completes a multipart upload.
type multipartSupport struct {
	isProbing atomic.Bool
	// result is nil until a probe has ended without a transient error.
	result atomic.Pointer[multipartResult]
}

type multipartResult struct {
	isEnforced bool
	// outageCount is that at the start of the probe.
	outageCount uint64
}

// canUseMultipart is false until a probe has succeeded that began after the store's last outage. It starts that probe.
func (s *S3) canUseMultipart(ctx context.Context) bool {
	outageCount := s.outageCount.Load()
	if result := s.multipart.result.Load(); result != nil && (!result.isEnforced || result.outageCount == outageCount) {
		return result.isEnforced
	}
	if s.multipart.isProbing.CompareAndSwap(false, true) {
		go func() {
			defer s.multipart.isProbing.Store(false)
			if isEnforced, err := s.probeMultipart(
				context.WithoutCancel(ctx),
			); err == nil ||
				errors.Is(err, ErrRejected) {
				s.multipart.result.Store(&multipartResult{isEnforced, outageCount})
			}
		}()
	}
	return false
}

// probeMultipart reports whether exactly one of several concurrent multipart uploads creates an absent key,
// a later one fails, and so does one that a PUT has overtaken, as the fence of a takeover does.
func (s *S3) probeMultipart(ctx context.Context) (isEnforced bool, err error) {
	err = RunProbe(ctx, s, func(ctx context.Context, key string) error {
		const condition = "If-None-Match: * in a multipart upload"
		create := func(data []byte) (string, error) { return s.createInParts(ctx, key, data, nil) }
		if _, err := raceWrites(ctx, s, key, condition, create); err != nil {
			return err
		}
		return expectPreconditionFailure(ctx, condition, create)
	})
	if err == nil {
		err = runConcurrentProbes(ctx, s, overtakenUploadCount, s.probeOvertakenUpload)
	}
	if errors.Is(err, ErrConditionIgnored) {
		return false, nil
	}
	return err == nil, err
}

func (s *S3) probeOvertakenUpload(ctx context.Context, key string) error {
	overtake := func() error { return Create(ctx, s, key, []byte("fence"), nil) }
	return expectPreconditionFailure(ctx, "If-None-Match: * in a multipart upload that began before the key's PUT",
		func(data []byte) (string, error) { return s.createInParts(ctx, key, data, overtake) })
}

// checkAbsent precedes the completion of an upload, because the store may have changed since its probe: after the
// addition of a pool, MinIO evaluates the condition only in the upload's pool.
func (s *S3) checkAbsent(ctx context.Context, key string) error {
	switch _, err := s.GetRange(ctx, key, 0, make([]byte, 1)); {
	case err == nil:
		return fmt.Errorf("complete the upload of %s: %w", key, ErrPreconditionFailed)
	case !errors.Is(err, ErrNotFound):
		return err
	}
	return nil
}

// createInParts is a PUT with If-None-Match whose bytes use several connections. The object appears, and
// the condition is evaluated, only in the last request. beforeCompletion may be nil.
func (s *S3) createInParts(
	ctx context.Context,
	key string,
	data []byte,
	beforeCompletion func() error,
) (etag string, err error) {
	upload, err := s.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: s.bucket, Key: &key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c,
	})
	if err == nil {
		err = requireField("UploadId", upload.UploadId)
	}
	if err = s.finishRequest(http.MethodPost, key, err); err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			go s.abortUpload(context.WithoutCancel(ctx), key, upload.UploadId)
		}
	}()
	parts := make([]types.CompletedPart, min(max(len(data)/minPartBytes, 1), maxPartCount))
	// Some stores require the same size for every part but the last.
	partBytes := (len(data) + len(parts) - 1) / len(parts)
	group, groupContext := errgroup.WithContext(ctx)
	for index := range parts {
		group.Go(func() error {
			part := data[index*partBytes : min((index+1)*partBytes, len(data))]
			number, sums := aws.Int32(int32(index+1)), s.computeDigests(part)
			output, err := s.client.UploadPart(groupContext, &s3.UploadPartInput{
				Bucket: s.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number,
				Body: bytes.NewReader(part), ContentLength: aws.Int64(int64(len(part))), ChecksumCRC32C: &sums.crc32c,
			}, sums.signPayload)
			if err == nil {
				err = s.checkReceipt(sums, output.ETag, output.ChecksumCRC32C)
				parts[index] = types.CompletedPart{PartNumber: number, ETag: output.ETag, ChecksumCRC32C: &sums.crc32c}
			}
			return s.finishRequest(http.MethodPut, key, err)
		})
	}
	if err = group.Wait(); err == nil && beforeCompletion != nil {
		err = beforeCompletion()
	}
	if err != nil {
		return "", err
	}
	output, err := s.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s.bucket, Key: &key, UploadId: upload.UploadId, IfNoneMatch: aws.String("*"),
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	if err == nil {
		// S3 sends status 200, and then whitespace, before it knows the outcome.
		err = requireField("ETag", output.ETag)
	}
	if err = s.finishRequest(http.MethodPost, key, err); err != nil {
		return "", err
	}
	return aws.ToString(output.ETag), nil
}

// abortUpload frees the parts of an upload. After a failure or a crash, only a lifecycle rule of the bucket does.
func (s *S3) abortUpload(ctx context.Context, key string, uploadID *string) {
	ctx, cancel := withTransferTimeout(ctx, 0)
	defer cancel()
	_, _ = s.client.AbortMultipartUpload(
		ctx,
		&s3.AbortMultipartUploadInput{Bucket: s.bucket, Key: &key, UploadId: uploadID},
	)
}
