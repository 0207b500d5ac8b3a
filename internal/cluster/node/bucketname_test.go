package node

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func connectStore(t *testing.T, config objstore.S3Config) *objstore.S3 {
	store, err := objstore.NewS3(config)
	require.NoError(t, err)
	return store
}

func recordBucketName(t *testing.T, config objstore.S3Config, hasVerifyingPeer bool) error {
	p := &process{config: Config{S3: config}, store: connectStore(t, config)}
	return p.recordBucketName(t.Context(), hasVerifyingPeer)
}

func listBucketMarkers(t *testing.T, config objstore.S3Config) (keys []string) {
	objects, err := connectStore(t, config).List(t.Context(), catalog.BucketNamesPrefix, "", 0)
	require.NoError(t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

// renameEndpoint returns another endpoint of the same store, which responds like an exact replica.
func renameEndpoint(config objstore.S3Config) objstore.S3Config {
	config.Endpoint = strings.Replace(config.Endpoint, "127.0.0.1", "localhost", 1)
	return config
}

func TestCopyAtAnotherEndpointIsRefusedUntilAVerifyingPeerConfirmsIt(t *testing.T) {
	original := emulatortest.StartStore(t)
	require.NoError(t, recordBucketName(t, original, false))
	keys, copied := listBucketMarkers(t, original), renameEndpoint(original)
	require.ErrorIs(t, recordBucketName(t, copied, false), ErrBucketCopy)
	require.Equal(t, keys, listBucketMarkers(t, copied))
	require.NoError(t, recordBucketName(t, copied, true))
	require.NoError(t, recordBucketName(t, copied, false))
	require.NoError(t, recordBucketName(t, original, false))
	require.Len(t, listBucketMarkers(t, original), 3, "the name and two endpoints")
}

func TestEndpointThatTheReleaseD58eb88HasRecordedIsKnown(t *testing.T) {
	config := emulatortest.StartStore(t)
	digest := sha256.Sum256([]byte(config.Endpoint))
	for _, name := range []string{config.Bucket, fmt.Sprintf("%s=%x=1799528400", config.Bucket, digest[:8])} {
		key := catalog.BucketNamesPrefix + name
		require.NoError(t, objstore.Create(t.Context(), connectStore(t, config), key, []byte(name), nil))
	}
	require.NoError(t, recordBucketName(t, config, false))
	require.ErrorIs(t, recordBucketName(t, renameEndpoint(config), false), ErrBucketCopy)
}
