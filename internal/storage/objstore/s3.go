package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	responseTimeout = 10 * time.Second
	// A transfer slower than this is abandoned and left to the caller's retry.
	minBytesPerSecond = 512 << 10
	wholeGetTimeout   = time.Minute
	maxListKeys       = 1000
)

// rejectionCodes are the error codes with status 400 or 404 that a retry cannot fix. The first two mean a
// wrong region. Other codes with status 400, such as RequestTimeout and ExpiredToken, are transient.
var rejectionCodes = []string{
	"AuthorizationHeaderMalformed", "IllegalLocationConstraintException", "InvalidBucketName", "NoSuchBucket",
	"InvalidToken",
}

var rejectionStatuses = []int{
	http.StatusUnauthorized, http.StatusForbidden, http.StatusMovedPermanently, http.StatusNotImplemented,
}

// S3Config locates a bucket.
type S3Config struct {
	// Endpoint is a URL; empty selects Amazon S3.
	Endpoint string
	Bucket   string
	// IsVirtualHosted puts the bucket into the host name of Endpoint, instead of the path.
	IsVirtualHosted bool
	// Region defaults to AWS_REGION on Amazon S3, and otherwise to us-east-1.
	Region string
	// Without an AccessKey, the AWS SDK's default credential chain applies.
	AccessKey, SecretKey string
	// SessionToken belongs to a temporary AccessKey.
	SessionToken string
	// IdleTimeout, if positive, ends a GET or a PUT only after that time without a byte, however slow it is.
	// A node leaves it unset: it detects a stalled store by the deadlines of its requests.
	IdleTimeout time.Duration
	// TLS and Dial are optional.
	TLS  *tls.Config
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// S3 is a Store on an S3-compatible service.
type S3 struct {
	client                      *s3.Client
	bucket                      *string
	requestCount, errorCount    atomic.Uint64
	rejectionCount, outageCount atomic.Uint64
	multipart                   multipartSupport
	// verifiesCRC32C is set by Check, and cleared by a response without the expected CRC-32C.
	verifiesCRC32C  atomic.Bool
	hasFailedUpload atomic.Bool
	hasIdleTimeout  bool
}

// NewS3 returns a client. It sends no request.
func NewS3(config S3Config) (*S3, error) {
	if config.Bucket == "" {
		return nil, errors.New("the bucket name is empty")
	}
	if config.Endpoint != "" && !strings.Contains(config.Endpoint, "://") {
		return nil, fmt.Errorf(
			"the object store endpoint is %q, expected a URL such as https://HOST:PORT",
			config.Endpoint,
		)
	}
	transport := &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           config.Dial,
		TLSClientConfig:       config.TLS,
		TLSHandshakeTimeout:   responseTimeout,
		ResponseHeaderTimeout: responseTimeout,
		MaxIdleConnsPerHost:   64,
		IdleConnTimeout:       15 * time.Second,
		DisableCompression:    true,
	}
	if config.IdleTimeout > 0 {
		setIdleTimeout(transport, config.IdleTimeout)
	}
	options := s3.Options{
		Region:      config.Region,
		Credentials: credentials.NewStaticCredentialsProvider(config.AccessKey, config.SecretKey, config.SessionToken),
		// The SDK's retry would turn the lost response of a conditional PUT into a plain rejection.
		Retryer:                    aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		// Expect: 100-continue would add a round trip to each large PUT.
		ContinueHeaderThresholdBytes: -1,
		HTTPClient: &http.Client{
			CheckRedirect: refuseRedirect,
			Transport:     retryAfterTransport{transport},
		},
	}
	if config.Endpoint == "" {
		options.Region = cmp.Or(options.Region, os.Getenv("AWS_REGION"))
	}
	options.Region = cmp.Or(options.Region, "us-east-1")
	if config.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = aws.String(config.Endpoint), !config.IsVirtualHosted
	}
	if config.AccessKey == "" && config.SecretKey+config.SessionToken != "" {
		return nil, errors.New("--s3-secret-key and --s3-session-token have no effect without --s3-access-key")
	}
	if config.AccessKey == "" {
		defaults, err := loadAWSConfig(options.Region, responseTimeout)
		if err != nil {
			return nil, fmt.Errorf("load AWS credentials: %w", err)
		}
		options.Credentials = defaults.Credentials
	}
	return &S3{client: s3.New(options), bucket: aws.String(config.Bucket), hasIdleTimeout: config.IdleTimeout > 0}, nil
}

// refuseRedirect overrides net/http, which follows status 301, 302 or 303 with a GET. The status 200 of
// that GET would acknowledge a PUT that stored nothing.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// GetRequestCounts returns the requests so far, and those that failed in a way that suggests overload.
func (s *S3) GetRequestCounts() (requestCount, errorCount uint64) {
	return s.requestCount.Load(), s.errorCount.Load()
}

// GetRejectionCount returns the requests so far that failed with ErrRejected.
func (s *S3) GetRejectionCount() uint64 { return s.rejectionCount.Load() }

// GetOutageCount returns the requests so far that failed as during a restart of the store, which may change its layout.
func (s *S3) GetOutageCount() uint64 { return s.outageCount.Load() }

// HasFailedUpload reports whether the last finished PUT has failed, other than by its condition.
func (s *S3) HasFailedUpload() bool { return s.hasFailedUpload.Load() }

// finishRequest counts a request and classifies its error.
func (s *S3) finishRequest(method, key string, err error) error {
	s.requestCount.Add(1)
	if err == nil {
		return nil
	}
	code, status := getErrorCode(err), getHTTPStatus(err)
	switch {
	case code == "RequestTimeTooSkewed":
		// This host's clock has jumped. The SDK signs the next request with the time of the response.
	case code == "EntityTooLarge" || status == http.StatusRequestEntityTooLarge:
		s.rejectionCount.Add(1)
		err = fmt.Errorf("%w: %w", ErrTooLarge, err)
	case slices.Contains(rejectionCodes, code) || slices.Contains(rejectionStatuses, status):
		s.rejectionCount.Add(1)
		err = fmt.Errorf("%w: %w", ErrRejected, err)
	case status == http.StatusPreconditionFailed, code == "NoSuchKey" && method == http.MethodPut:
		err = ErrPreconditionFailed
	case code == "NoSuchKey":
		// A 404 without this code can come from a misconfigured gateway, and proves nothing.
		err = ErrNotFound
	case status != http.StatusConflict && !errors.Is(err, context.Canceled):
		s.errorCount.Add(1)
		// MinIO closes the connection of a rejected PUT, which can break the next request. net/http repeats only a GET.
		isUnreachable := status == 0 && method == http.MethodGet && !errors.Is(err, context.DeadlineExceeded)
		if isUnreachable || status >= http.StatusBadGateway && code != "SlowDown" {
			s.outageCount.Add(1)
		}
	}
	return fmt.Errorf("%s %s: %w", method, key, err)
}

func getErrorCode(err error) string {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return apiError.ErrorCode()
	}
	return ""
}

func getHTTPStatus(err error) int {
	var responseError *smithyhttp.ResponseError
	if errors.As(err, &responseError) {
		return responseError.HTTPStatusCode()
	}
	return 0
}

func getTransferTimeout(byteCount int) time.Duration {
	return responseTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

func withTransferTimeout(ctx context.Context, byteCount int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, getTransferTimeout(byteCount))
}

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string) ([]byte, string, error) {
	ctx, cancel := s.limitTransfer(ctx, wholeGetTimeout)
	defer cancel()
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: &key})
	if err != nil {
		return nil, "", s.finishRequest(http.MethodGet, key, err)
	}
	defer output.Body.Close()
	if err := checkObjectRange(output, 0, math.MaxInt64); err != nil {
		return nil, "", s.finishRequest(http.MethodGet, key, err)
	}
	body := bytes.NewBuffer(make([]byte, 0, min(*output.ContentLength, 1<<28)+bytes.MinRead))
	_, err = body.ReadFrom(output.Body)
	return body.Bytes(), aws.ToString(output.ETag), s.finishRequest(http.MethodGet, key, err)
}

// GetRange implements Store.
func (s *S3) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	ctx, cancel := s.limitTransfer(ctx, getTransferTimeout(len(buffer)))
	defer cancel()
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(buffer))-1)
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: &key, Range: &byteRange})
	if getErrorCode(err) == "InvalidRange" {
		return 0, s.finishRequest(http.MethodGet, key, nil)
	}
	if err != nil {
		return 0, s.finishRequest(http.MethodGet, key, err)
	}
	defer output.Body.Close()
	if err := checkObjectRange(output, offset, int64(len(buffer))); err != nil {
		return 0, s.finishRequest(http.MethodGet, key, err)
	}
	byteCount, err := io.ReadFull(output.Body, buffer[:*output.ContentLength])
	return byteCount, s.finishRequest(http.MethodGet, key, err)
}

// Put implements Store. The service stores nothing unless the body matches its digests.
func (s *S3) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if options.Parallel && options.IfMatch == "" && options.Pacer == nil && len(data) >= minMultipartBytes &&
		s.canUseMultipart(ctx) {
		return s.createInParts(ctx, key, data, func() error { return s.checkAbsent(ctx, key) })
	}
	sums := s.computeDigests(data)
	output, err := s.putObject(ctx, key, data, sums, options)
	if err == nil {
		err = s.checkReceipt(sums, output.ETag, output.ChecksumCRC32C)
	}
	err = s.finishRequest(http.MethodPut, key, err)
	s.hasFailedUpload.Store(err != nil && !errors.Is(err, ErrPreconditionFailed))
	if err != nil {
		return "", err
	}
	return *output.ETag, nil
}

// putObject sends one PUT. Its error is not classified.
func (s *S3) putObject(
	ctx context.Context, key string, data []byte, sums digests, options PutOptions,
) (*s3.PutObjectOutput, error) {
	input := &s3.PutObjectInput{
		Bucket: s.bucket, Key: &key, Body: bytes.NewReader(data), ContentLength: aws.Int64(int64(len(data))),
		ChecksumCRC32C: &sums.crc32c,
	}
	if options.IfMatch != "" {
		input.IfMatch = &options.IfMatch
	} else {
		input.IfNoneMatch = aws.String("*")
	}
	cancel := func() {}
	if options.Pacer != nil {
		ctx, input.Body, cancel = newPacedBody(ctx, options.Pacer, data)
	} else if !options.Parallel {
		ctx, cancel = s.limitTransfer(ctx, getTransferTimeout(len(data)))
	}
	defer cancel()
	return s.client.PutObject(ctx, input, sums.signPayload)
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, key string) error {
	ctx, cancel := withTransferTimeout(ctx, 0)
	defer cancel()
	output, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: &key})
	if err == nil {
		err = checkDeletion(output)
	}
	if err = s.finishRequest(http.MethodDelete, key, err); errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix, startAfter string, limit int) ([]ObjectInfo, error) {
	input := &s3.ListObjectsV2Input{Bucket: s.bucket, Prefix: &prefix}
	if startAfter != "" {
		input.StartAfter = &startAfter
	}
	if limit > 0 {
		input.MaxKeys = aws.Int32(int32(min(limit, maxListKeys)))
	}
	var objects []ObjectInfo
	previousKey := startAfter
	for paginator := s3.NewListObjectsV2Paginator(s.client, input); paginator.HasMorePages(); {
		pageContext, cancel := withTransferTimeout(ctx, 1<<20)
		page, err := paginator.NextPage(pageContext)
		cancel()
		if err == nil {
			err = checkPage(page, prefix, previousKey, paginator.HasMorePages())
		}
		if err = s.finishRequest("LIST", prefix, err); err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			previousKey = aws.ToString(object.Key)
			objects = append(objects, ObjectInfo{previousKey, aws.ToInt64(object.Size)})
		}
		if limit > 0 && len(objects) >= limit {
			return objects[:limit], nil
		}
	}
	return objects, nil
}
