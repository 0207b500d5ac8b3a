package objstore

import (
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The SDK reports success for any status 2xx, also with an empty body or a gateway's HTML page. Each function
// here checks the part of a response that only a completed operation has.

func requireField(name string, value *string) error {
	if aws.ToString(value) == "" {
		return fmt.Errorf("the response has no %s, so it does not prove a success", name)
	}
	return nil
}

// checkObjectRange requires the bytes from offset: byteCount of them, or all up to the object's end.
func checkObjectRange(output *s3.GetObjectOutput, offset, byteCount int64) error {
	// A gateway's page has no Content-Range either. Some stores have no ETag for a file that another program has stored.
	if err := requireField(
		"ETag",
		output.ETag,
	); err != nil &&
		(output.ContentRange == nil || byteCount == math.MaxInt64) {
		return err
	}
	if output.ContentLength == nil {
		// A closed connection would look like the object's end.
		return requireField("Content-Length", nil)
	}
	length, contentRange := *output.ContentLength, aws.ToString(output.ContentRange)
	first, last, objectBytes := int64(0), length-1, length
	if contentRange != "" {
		if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &objectBytes); err != nil {
			return fmt.Errorf("parse the Content-Range %q: %w", contentRange, err)
		}
	}
	if first != offset || last-first+1 != length || length != min(byteCount, objectBytes-offset) {
		return fmt.Errorf("the response has bytes %d-%d of %d and Content-Length %d, expected the range from byte %d",
			first, last, objectBytes, length, offset)
	}
	return nil
}

func checkDeletion(output *s3.DeleteObjectOutput) error {
	status := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).StatusCode
	if status != http.StatusNoContent {
		return fmt.Errorf("the response has status %d, expected %d", status, http.StatusNoContent)
	}
	return nil
}

// checkPage requires keys with prefix, in ascending order after previousKey, and a statement of whether more follow.
func checkPage(page *s3.ListObjectsV2Output, prefix, previousKey string, hasNextToken bool) error {
	if page.IsTruncated == nil {
		return requireField("IsTruncated", nil)
	}
	if *page.IsTruncated && !hasNextToken {
		return fmt.Errorf("%w: a truncated page has no NextContinuationToken", ErrRejected)
	}
	for _, object := range page.Contents {
		key := aws.ToString(object.Key)
		if key <= previousKey || !strings.HasPrefix(key, prefix) {
			return fmt.Errorf("the listing has %q, expected a key after %q with prefix %q", key, previousKey, prefix)
		}
		previousKey = key
	}
	return nil
}
