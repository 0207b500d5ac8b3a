package objstore

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"github.com/segue-db/segue/internal/format"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

// digests lets the store refuse a damaged body. See journal/log/store-verification.md.
type digests struct {
	// crc32c is the value of x-amz-checksum-crc32c, and sha256 that of x-amz-content-sha256.
	crc32c, sha256 string
}

// computeDigests omits the SHA-256, which costs about 1 ns per byte, while the store verifies the CRC-32C.
func (s *S3) computeDigests(data []byte) digests {
	if s.verifiesCRC32C.Load() {
		return digests{formatChecksum(data), unsignedPayload}
	}
	return digests{formatChecksum(data), formatSHA256(data)}
}

func formatSHA256(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func formatChecksum(data []byte) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, format.Checksum(data)))
}

// signPayload is a request option. The SDK's own choice depends on TLS, and it cannot hash a paced body.
func (d digests) signPayload(options *s3.Options) {
	setHash := middleware.InitializeMiddlewareFunc("SetPayloadHash", func(
		ctx context.Context, input middleware.InitializeInput, next middleware.InitializeHandler,
	) (middleware.InitializeOutput, middleware.Metadata, error) {
		return next.HandleInitialize(v4.SetPayloadHash(ctx, d.sha256), input)
	})
	options.APIOptions = append(options.APIOptions, func(stack *middleware.Stack) error {
		return stack.Initialize.Add(setHash, middleware.After)
	})
}

// checkReceipt checks the response to an upload. A store that does not return the CRC-32C may have ignored it,
// so the upload needs a SHA-256, and each later one gets it.
func (s *S3) checkReceipt(sums digests, etag, storedCRC32C *string) error {
	if err := requireField("ETag", etag); err != nil {
		return err
	}
	if aws.ToString(storedCRC32C) == sums.crc32c || storedCRC32C == nil && sums.sha256 != unsignedPayload {
		return nil
	}
	s.verifiesCRC32C.Store(false)
	return fmt.Errorf("the response has the CRC-32C %q, expected %q", aws.ToString(storedCRC32C), sums.crc32c)
}

// checkDigests returns ErrDigestIgnored if the store verifies neither digest.
func (s *S3) checkDigests(ctx context.Context) (verifiesCRC32C bool, err error) {
	const sent, received = "correct", "damaged"
	sums := digests{formatChecksum([]byte(sent)), unsignedPayload}
	isStored, err := s.probeUpload(ctx, []byte(received), sums)
	if err != nil || !isStored {
		return err == nil, err
	}
	sums.sha256 = formatSHA256([]byte(sent))
	isStored, err = s.probeUpload(ctx, []byte(received), sums)
	if isStored {
		return false, fmt.Errorf("%w: it ignores both x-amz-checksum-crc32c and x-amz-content-sha256", ErrDigestIgnored)
	}
	return false, err
}

// probeUpload reports whether the store keeps data that is sent with sums. It returns false without an error
// only after a response with status 400.
func (s *S3) probeUpload(ctx context.Context, data []byte, sums digests) (isStored bool, err error) {
	err = RunProbe(ctx, s, func(ctx context.Context, key string) error {
		output, err := s.putObject(ctx, key, data, sums, PutOptions{})
		if err == nil {
			isStored = output.ETag != nil
			return requireField("ETag", output.ETag)
		}
		if getHTTPStatus(err) != http.StatusBadRequest {
			return s.finishRequest(http.MethodPut, key, err)
		}
		_, _, err = Read(ctx, s, key)
		isStored = err == nil
		if errors.Is(err, ErrNotFound) {
			return nil
		}
		return err
	})
	return isStored, err
}
