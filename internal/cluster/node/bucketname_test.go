package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// bucketMarker is an object under catalog.BucketNamesPrefix.
type bucketMarker struct {
	objstore.ObjectInfo
	data []byte
}

// markerStore is a store whose files the test can reach.
type markerStore struct {
	t         *testing.T
	config    objstore.S3Config
	directory string
}

func startMarkerStore(t *testing.T) *markerStore {
	directory := t.TempDir()
	return &markerStore{t, emulatortest.StartStoreInDirectory(t, directory), directory}
}

func (s *markerStore) connect() *objstore.S3 {
	store, err := objstore.NewS3(s.config)
	require.NoError(s.t, err)
	return store
}

func (s *markerStore) recordBucketName(hasWitness bool) error {
	return (&process{config: Config{S3: s.config}, store: s.connect()}).recordBucketName(s.t.Context(), hasWitness, false)
}

func (s *markerStore) readMarkers() (markers []bucketMarker) {
	objects, err := s.connect().List(s.t.Context(), catalog.BucketNamesPrefix, "", 0)
	require.NoError(s.t, err)
	for _, object := range objects {
		data, _, err := s.connect().Get(s.t.Context(), object.Key)
		require.NoError(s.t, err)
		markers = append(markers, bucketMarker{object, data})
	}
	return markers
}

// copyMarkers stores markers with modification times that are delay later than their own.
func (s *markerStore) copyMarkers(markers []bucketMarker, delay time.Duration) {
	for _, marker := range markers {
		require.NoError(s.t, s.connect().Delete(s.t.Context(), marker.Key))
		require.NoError(s.t, objstore.Create(s.t.Context(), s.connect(), marker.Key, marker.data, nil))
		modificationTime := time.Unix(marker.ModifiedUnixSeconds, 0).Add(delay)
		require.NoError(s.t, os.Chtimes(filepath.Join(s.directory, s.config.Bucket, marker.Key), time.Time{}, modificationTime))
	}
}

// startCopy returns a copy of a bucket that a node has used, with the same name at another endpoint.
func startCopy(t *testing.T, delay time.Duration) *markerStore {
	var markers []bucketMarker
	// A process runs one store at a time.
	t.Run("original", func(t *testing.T) {
		original := startMarkerStore(t)
		original.config.Endpoint = strings.Replace(original.config.Endpoint, "127.0.0.1", "localhost", 1)
		require.NoError(t, original.recordBucketName(false))
		markers = original.readMarkers()
	})
	copied := startMarkerStore(t)
	copied.copyMarkers(markers, delay)
	return copied
}

func TestCopyAtAnotherEndpointIsRefusedUntilAWitnessConfirmsIt(t *testing.T) {
	copied := startCopy(t, time.Minute)
	markers := copied.readMarkers()
	require.ErrorIs(t, copied.recordBucketName(false), ErrBucketCopy)
	require.Equal(t, markers, copied.readMarkers())
	require.NoError(t, copied.recordBucketName(true))
	require.NoError(t, copied.recordBucketName(false))
}

func TestBucketIsAcceptedAfterARestoreInPlaceAndThroughAnotherEndpoint(t *testing.T) {
	store := startMarkerStore(t)
	require.NoError(t, store.recordBucketName(false))
	store.copyMarkers(store.readMarkers(), time.Minute)
	require.NoError(t, store.recordBucketName(false))
	store.config.Endpoint = strings.Replace(store.config.Endpoint, "127.0.0.1", "localhost", 1)
	require.NoError(t, store.recordBucketName(false))
	require.Len(t, store.readMarkers(), 4, "the name and three locations")
}
