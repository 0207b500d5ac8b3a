package objstore

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestRefusalIsReturnedAfterItsRetryAfter(t *testing.T) {
	// A bubble's clock starts at midnight of 1 January 2000.
	for value, expected := range map[string]time.Duration{
		"2": 2 * time.Second, "3600": maxRetryAfter, "Sat, 01 Jan 2000 00:00:03 GMT": 3 * time.Second, "soon": 0, "-1": 0,
	} {
		bubble.RunTest(t, func(t *testing.T) {
			store := newPipedS3(t, func(connection net.Conn) {
				_, _ = http.ReadRequest(bufio.NewReader(connection))
				fmt.Fprintf(
					connection,
					"HTTP/1.1 429 Too Many Requests\r\nRetry-After: %s\r\nContent-Length: 0\r\n\r\n",
					value,
				)
			})
			startTime := time.Now()
			_, _, err := store.Get(t.Context(), "key")
			requireTransientError(t, err, value)
			require.Equal(t, expected, time.Since(startTime), value)
		})
	}
}

func TestOnlyTheLastPartOfAnUploadIsSmaller(t *testing.T) {
	partSizes := make([]int64, 3)
	store := startMockS3(t, func(response http.ResponseWriter, request *http.Request) {
		if number, err := strconv.Atoi(request.URL.Query().Get("partNumber")); err == nil {
			partSizes[number-1], _ = io.Copy(io.Discard, request.Body)
		}
		response.Header().Set("ETag", "part")
		fmt.Fprint(response, "<Result><UploadId>1</UploadId><ETag>object</ETag></Result>")
	})
	_, err := store.createInParts(t.Context(), "key", make([]byte, 3*minPartBytes+2), nil)
	require.NoError(t, err)
	require.Equal(t, append(slices.Repeat([]int64{minPartBytes + 1}, 2), minPartBytes), partSizes)
}

func TestRequestHasTheConfiguredAddressingAndSessionToken(t *testing.T) {
	for isVirtualHosted, expected := range map[bool]string{
		false: "store.test/bucket/key token", true: "bucket.store.test/key token",
	} {
		requests := make(chan *http.Request, 1)
		store, err := NewS3(S3Config{
			Endpoint: "http://store.test", Bucket: "bucket", IsVirtualHosted: isVirtualHosted,
			AccessKey: "access", SecretKey: "secret", SessionToken: "token",
			Dial: func(context.Context, string, string) (net.Conn, error) {
				client, server := net.Pipe()
				go func() {
					defer server.Close()
					request, _ := http.ReadRequest(bufio.NewReader(server))
					requests <- request
				}()
				return client, nil
			},
		})
		require.NoError(t, err)
		_, _, _ = store.Get(t.Context(), "key")
		request := <-requests
		require.Equal(t, expected, request.Host+request.URL.Path+" "+request.Header.Get("X-Amz-Security-Token"))
	}
}

func TestProbeOfMultipartUploadsExpiresWithAnOutage(t *testing.T) {
	for err, isOutage := range map[error]bool{context.DeadlineExceeded: false, io.ErrUnexpectedEOF: true} {
		store := &S3{}
		EnableMultipart(store)
		// This keeps the next probe from starting.
		store.multipart.isProbing.Store(true)
		require.Error(t, store.finishRequest(http.MethodPut, "key", err))
		require.True(t, store.canUseMultipart(t.Context()), "a healthy store can break the connection of a PUT")
		require.Error(t, store.finishRequest(http.MethodGet, "key", err))
		require.Equal(t, !isOutage, store.canUseMultipart(t.Context()))
	}
}
