package objstore

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Over TLS, the SDK's default is an unsigned payload.
func TestEveryUploadToAnUncheckedStoreCarriesBothDigestsOverTLS(t *testing.T) {
	uploads := make(chan string, 3)
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			fmt.Fprint(response, "<Result><UploadId>1</UploadId><ETag>etag</ETag></Result>")
			return
		}
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256(body)), request.Header.Get("X-Amz-Content-Sha256"))
		assert.Equal(t, formatChecksum(body), request.Header.Get("X-Amz-Checksum-Crc32c"))
		uploads <- string(body)
		response.Header().Set("ETag", "etag")
	}))
	defer server.Close()
	store, err := NewS3(S3Config{
		Endpoint: server.URL, Bucket: "bucket", AccessKey: "access", SecretKey: "secret",
		TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
	})
	require.NoError(t, err)
	_, err = store.Put(t.Context(), "key", []byte("whole"), PutOptions{})
	require.NoError(t, err)
	paced := PutOptions{Pacer: func(context.Context, int) error { return nil }}
	_, err = store.Put(t.Context(), "key", []byte("paced"), paced)
	require.NoError(t, err)
	_, err = store.createInParts(t.Context(), "key", []byte("part"), nil)
	require.NoError(t, err)
	require.Equal(t, []string{"whole", "paced", "part"}, []string{<-uploads, <-uploads, <-uploads})
}

func TestUploadWithoutASHA256NeedsItsCRC32CInTheResponse(t *testing.T) {
	data := []byte("data")
	for _, returnedChecksum := range []string{formatChecksum(data), "", "AAAAAA=="} {
		isAcknowledged := returnedChecksum == formatChecksum(data)
		payloadHashes := make(chan string, 2)
		store := startMockS3(t, func(response http.ResponseWriter, request *http.Request) {
			payloadHashes <- request.Header.Get("X-Amz-Content-Sha256")
			response.Header().Set("ETag", "etag")
			if returnedChecksum != "" {
				response.Header().Set("X-Amz-Checksum-Crc32c", returnedChecksum)
			}
		})
		store.verifiesCRC32C.Store(true)
		_, err := store.Put(t.Context(), "key", data, PutOptions{})
		require.Equal(t, isAcknowledged, err == nil, "%v", err)
		require.Equal(t, unsignedPayload, <-payloadHashes)
		_, err = store.Put(t.Context(), "key", data, PutOptions{})
		require.Equal(t, isAcknowledged || returnedChecksum == "", err == nil, "%v", err)
		require.Equal(t, isAcknowledged, <-payloadHashes == unsignedPayload)
	}
}

func TestCheckFindsTheDigestThatTheStoreVerifies(t *testing.T) {
	for _, verifiedHeader := range []string{"X-Amz-Checksum-Crc32c", "X-Amz-Content-Sha256", "none"} {
		store := startMockS3(t, func(response http.ResponseWriter, request *http.Request) {
			digest := request.Header.Get(verifiedHeader)
			switch {
			case request.Method != http.MethodPut:
				response.WriteHeader(http.StatusNotFound)
				fmt.Fprint(response, "<Error><Code>NoSuchKey</Code></Error>")
			case digest == "" || digest == unsignedPayload:
				response.Header().Set("ETag", "etag")
			default:
				response.WriteHeader(http.StatusBadRequest)
			}
		})
		verifiesCRC32C, err := store.checkDigests(t.Context())
		require.Equal(t, verifiedHeader == "X-Amz-Checksum-Crc32c", verifiesCRC32C)
		if verifiedHeader == "none" {
			require.ErrorIs(t, err, ErrDigestIgnored)
		} else {
			require.NoError(t, err)
		}
	}
}

func TestStoreThatKeepsARefusedUploadIsRefused(t *testing.T) {
	store := startMockS3(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", "etag")
		switch request.Method {
		case http.MethodPut:
			response.WriteHeader(http.StatusBadRequest)
		case http.MethodDelete:
			response.WriteHeader(http.StatusNoContent)
		}
	})
	_, err := store.checkDigests(t.Context())
	require.ErrorIs(t, err, ErrDigestIgnored)
}

func BenchmarkComputeDigests(b *testing.B) {
	data := make([]byte, 1<<20)
	for _, verifiesCRC32C := range []bool{false, true} {
		b.Run(fmt.Sprint("verifiesCRC32C=", verifiesCRC32C), func(b *testing.B) {
			var store S3
			store.verifiesCRC32C.Store(verifiesCRC32C)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				store.computeDigests(data)
			}
		})
	}
}
