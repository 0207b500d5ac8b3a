package objstore

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func startMockS3(t *testing.T, handler http.HandlerFunc) *S3 {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := NewS3(S3Config{Endpoint: server.URL, Bucket: "bucket", AccessKey: "access", SecretKey: "secret"})
	require.NoError(t, err)
	return store
}

// newPipedS3 returns a client whose connections are in memory, so that it can run on a fake clock.
func newPipedS3(t *testing.T, serve func(net.Conn)) *S3 {
	store, err := NewS3(S3Config{
		Endpoint: "http://127.0.0.1", Bucket: "bucket", AccessKey: "access", SecretKey: "secret",
		Dial: func(context.Context, string, string) (net.Conn, error) {
			client, server := net.Pipe()
			go func() {
				defer server.Close()
				serve(server)
			}()
			return client, nil
		},
	})
	require.NoError(t, err)
	return store
}

func TestRedirectedPutIsNotAcknowledged(t *testing.T) {
	for _, status := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect} {
		store := startMockS3(t, func(response http.ResponseWriter, request *http.Request) {
			if response.Header().Set("ETag", `"page"`); request.URL.Path != "/maintenance" {
				http.Redirect(response, request, "/maintenance", status)
			}
		})
		_, err := store.Put(t.Context(), "key", []byte("data"), PutOptions{})
		assert.Error(t, err, "status %d", status)
	}
}

func TestErrorCodesAreClassifiedAsPermanentOrTransient(t *testing.T) {
	for code, test := range map[string]struct {
		status   int
		expected error
	}{
		"AuthorizationHeaderMalformed": {400, ErrRejected},
		"EntityTooLarge":               {400, ErrRejected},
		"InvalidToken":                 {400, ErrRejected},
		"Unauthorized":                 {401, ErrRejected},
		"AccessDenied":                 {403, ErrRejected},
		"NoSuchBucket":                 {404, ErrRejected},
		"PermanentRedirect":            {301, ErrRejected},
		"PreconditionFailed":           {412, ErrPreconditionFailed},
		"NoSuchKey":                    {404, ErrPreconditionFailed},
		"RequestTimeout":               {400, nil},
		"ExpiredToken":                 {400, nil},
		"RequestTimeTooSkewed":         {403, nil},
		"ConditionalRequestConflict":   {409, nil},
		"SlowDown":                     {503, nil},
	} {
		store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(test.status)
			fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
		})
		_, err := store.Put(t.Context(), "key", []byte("data"), PutOptions{IfMatch: "etag"})
		require.Error(t, err, code)
		for _, class := range []error{ErrRejected, ErrPreconditionFailed, ErrNotFound} {
			if class == test.expected { //nolint:errorlint // Both are sentinels.
				assert.ErrorIs(t, err, class, code)
			} else {
				assert.NotErrorIs(t, err, class, code)
			}
		}
	}
}

// idleTimeoutReader fails like S3 after 20 s without a byte.
type idleTimeoutReader struct{ net.Conn }

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(20 * time.Second))
	return r.Conn.Read(buffer)
}

func TestSlowPacerDoesNotReachTheIdleTimeoutOfS3(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		data := make([]byte, 2*pacingBytes+100_000)
		for index := range data {
			data[index] = byte(index % 251)
		}
		store := newPipedS3(t, func(connection net.Conn) {
			request, err := http.ReadRequest(bufio.NewReader(idleTimeoutReader{connection}))
			if err != nil {
				return
			}
			if body, err := io.ReadAll(
				request.Body,
			); err == nil &&
				assert.Equal(t, formatChecksum(data), formatChecksum(body)) {
				fmt.Fprint(
					connection,
					"HTTP/1.1 200 OK\r\nETag: etag\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
				)
			}
		})
		const grantDelay = 28 * time.Second
		startTime := time.Now()
		_, err := store.Put(t.Context(), "key", data, PutOptions{Pacer: func(context.Context, int) error {
			time.Sleep(grantDelay)
			return nil
		}})
		require.NoError(t, err)
		assert.Equal(t, 3*grantDelay, time.Since(startTime))
	})
}

func TestPacedPutEndsIfTheConnectionStalls(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := newPipedS3(t, func(net.Conn) { <-t.Context().Done() })
		_, err := store.Put(
			t.Context(),
			"key",
			make([]byte, pacingBytes),
			PutOptions{Pacer: func(context.Context, int) error { return nil }},
		)
		assert.Error(t, err)
	})
}

func TestNewS3RejectsEndpointWithoutScheme(t *testing.T) {
	_, err := NewS3(S3Config{Endpoint: "127.0.0.1:0", Bucket: "bucket", AccessKey: "access", SecretKey: "secret"})
	require.ErrorContains(t, err, "expected a URL")
}
