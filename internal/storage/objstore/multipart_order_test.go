package objstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestMultipartUploadsAreUnusedIfTheirConditionOverlooksAPut(t *testing.T) {
	original := emulatortest.StartStore(t)
	for _, overlooksPuts := range []bool{false, true} {
		config := original
		direct, err := objstore.NewS3(config)
		require.NoError(t, err)
		target, err := url.Parse(config.Endpoint)
		require.NoError(t, err)
		forwarder := httputil.NewSingleHostReverseProxy(target)
		var putPaths sync.Map
		relay := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			isOfUpload := request.URL.Query().Has("uploadId")
			if request.Method == http.MethodPut && !isOfUpload {
				putPaths.Store(request.URL.Path, true)
			}
			if _, isPut := putPaths.Load(
				request.URL.Path,
			); overlooksPuts && isPut && isOfUpload &&
				request.Method == http.MethodPost {
				_ = direct.Delete(request.Context(), request.URL.Path[len("/"+config.Bucket+"/"):])
			}
			forwarder.ServeHTTP(response, request)
		}))
		t.Cleanup(relay.Close)
		config.Endpoint = relay.URL
		store, err := objstore.NewS3(config)
		require.NoError(t, err)
		isEnforced, err := objstore.ProbeMultipart(store, t.Context())
		require.NoError(t, err)
		require.Equal(t, !overlooksPuts, isEnforced)

		// The store may have changed since an earlier probe.
		objstore.EnableMultipart(store)
		key := fmt.Sprint("chunk-", overlooksPuts)
		require.NoError(t, objstore.Create(t.Context(), store, key, []byte("fence"), nil))
		_, err = store.Put(t.Context(), key, make([]byte, 16<<20), objstore.PutOptions{Parallel: true})
		require.ErrorIs(t, err, objstore.ErrPreconditionFailed)
	}
}

// The store has got a second pool without a failed request, and the fence follows the upload's last read.
func TestKnownBugStoreThatChangesUnnoticedReplacesAFence(t *testing.T) {
	config := emulatortest.StartStore(t)
	direct, err := objstore.NewS3(config)
	require.NoError(t, err)
	target, err := url.Parse(config.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	fenceErrors := make(chan error, 1)
	relay := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
			fenceErrors <- objstore.Create(request.Context(), direct, "chunk", []byte("fence"), nil)
			// The upload's pool does not have that object.
			_ = direct.Delete(request.Context(), "chunk")
		}
		forwarder.ServeHTTP(response, request)
	}))
	defer relay.Close()
	config.Endpoint = relay.URL
	store, err := objstore.NewS3(config)
	require.NoError(t, err)
	objstore.EnableMultipart(store)
	var violation error
	_, err = store.Put(t.Context(), "chunk", make([]byte, 16<<20), objstore.PutOptions{Parallel: true})
	if err == nil && <-fenceErrors == nil {
		violation = errors.New("both the fence and the chunk have created one key")
	}
	knownbug.ExpectFailure(t, "BUG-2023", violation)
}
