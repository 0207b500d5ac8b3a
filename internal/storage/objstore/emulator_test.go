package objstore_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestDamagedUploadIsNeverStoredByAStoreThatIgnoresChecksumHeaders(t *testing.T) {
	config := emulatortest.StartStore(t)
	target, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	credentials := aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey}
	var damagesNextPut atomic.Bool
	relay := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			body, _ := io.ReadAll(request.Body)
			if damagesNextPut.Swap(false) {
				body[len(body)/2] ^= 1
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
			request.Header.Del("X-Amz-Checksum-Crc32c")
			payloadHash := request.Header.Get("X-Amz-Content-Sha256")
			err := v4.NewSigner().
				SignHTTP(t.Context(), credentials, request, payloadHash, "s3", "us-east-1", time.Now())
			assert.NoError(t, err)
		}
		forwarder.ServeHTTP(response, request)
	}))
	defer relay.Close()
	config.Endpoint = relay.URL
	store, err := objstore.NewS3(config)
	require.NoError(t, err)
	require.NoError(t, store.Check(t.Context()))

	// The first write creates the object, and the second replaces it.
	etag := ""
	for _, content := range []string{strings.Repeat("chunk", 100_000), "record"} {
		damagesNextPut.Store(true)
		etag, err = objstore.Write(t.Context(), store, "key", []byte(content), objstore.PutOptions{IfMatch: etag})
		require.NoError(t, err)
		require.False(t, damagesNextPut.Load())
		stored, _, err := store.Get(t.Context(), "key")
		require.NoError(t, err)
		require.True(t, content == string(stored))
	}
	byteCount, err := store.GetRange(t.Context(), "key", int64(len("record")), make([]byte, 1))
	require.NoError(t, err)
	require.Zero(t, byteCount)
}

// BenchmarkCheck runs the start-up test of 300 nodes at once, with S3's latency.
func BenchmarkCheck(b *testing.B) {
	const nodeCount = 300
	config := emulatortest.StartStore(b)
	controlURL := config.Endpoint + emulator.StoreControlPath
	require.NoError(b, emulator.CallControl(b.Context(), http.MethodPut, controlURL, emulator.NewS3Conditions(0), nil))
	store, err := objstore.NewS3(config)
	require.NoError(b, err)
	for b.Loop() {
		var group errgroup.Group
		for range nodeCount {
			group.Go(func() error { return store.Check(b.Context()) })
		}
		require.NoError(b, group.Wait())
	}
	objects, err := store.List(b.Context(), "", "", 0)
	require.NoError(b, err)
	require.Empty(b, objects)
}
