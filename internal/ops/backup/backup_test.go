package backup

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// makeImage stores one file for each size in bucket. Equal sizes give equal files.
func makeImage(t *testing.T, bucket objstore.Store, sizes ...int) *descriptor {
	builder := &imageBuilder{image: &descriptor{
		Version: descriptorVersion, CreationTime: time.Now(), Records: map[string][]byte{},
	}}
	builder.addDirectory(&seguepb.Directory{}, nil)
	builder.addCluster(&seguepb.ClusterRecord{Gate: &seguepb.Gate{Generation: 1}})
	for _, size := range sizes {
		key, data := fmt.Sprint("collections/1/data/1-a-", size), bytes.Repeat([]byte{byte(size)}, size)
		require.NoError(t, objstore.Create(t.Context(), bucket, key, data, nil))
		builder.image.Files = append(
			builder.image.Files,
			file{Key: key, SizeBytes: uint64(size), Checksum: format.Checksum(data)},
		)
	}
	return builder.image
}

func storeBackup(t *testing.T, location *Location, name string, sizes ...int) Result {
	bucket := objstore.NewMemory()
	result, err := location.storeImage(t.Context(), name, makeImage(t, bucket, sizes...), bucket, Options{})
	require.NoError(t, err)
	return result
}

func listStates(t *testing.T, location *Location) (states []string) {
	summaries, err := location.ListBackups(t.Context())
	require.NoError(t, err)
	for _, summary := range summaries {
		states = append(states, summary.Name+" "+summary.State)
	}
	return states
}

func TestFilesAreCopiedOnceAndPrunedWithTheirLastBackup(t *testing.T) {
	location := NewDirectoryLocation(filepath.Join(t.TempDir(), "absent"))
	require.Empty(t, listStates(t, location))
	require.Equal(t, 4, storeBackup(t, location, "a", 1, rangeBytes, rangeBytes+1, 2*rangeBytes+1).CopiedFileCount)
	require.EqualValues(t, 20, storeBackup(t, location, "b", 1, 20).CopiedBytes)
	require.EqualValues(t, 30, storeBackup(t, location, "c", 20, 30).CopiedBytes)
	_, err := location.PruneBackups(t.Context(), PruneOptions{Names: []string{"a", "typo"}})
	require.ErrorContains(t, err, `no backup "typo"`)
	result, err := location.PruneBackups(t.Context(), PruneOptions{KeepCount: 2})
	require.NoError(t, err)
	require.Equal(t, PruneResult{[]string{"a"}, 3, 4*rangeBytes + 2}, result)
	for _, name := range []string{"b", "c"} {
		_, err := location.VerifyBackup(t.Context(), name, Options{})
		require.NoError(t, err)
	}
}

func TestDamagedBackupIsRefusedByNameAndNeverBecomesACluster(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"flipped":   func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		"truncated": func(data []byte) []byte { return data[:len(data)-1] },
		"extended":  func(data []byte) []byte { return append(data, 1) },
	} {
		for _, pattern := range []string{"segue-files/collections/1/data/1-a-200.*", "segue-backups/nightly.json.gz"} {
			directory, bucket := t.TempDir(), objstore.NewMemory()
			location := NewDirectoryLocation(directory)
			storeBackup(t, location, "nightly", 100, 200)
			paths, _ := filepath.Glob(filepath.Join(directory, pattern))
			data, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(paths[0], damage(data), 0o600))
			_, verifyError := location.VerifyBackup(t.Context(), "nightly", Options{})
			_, restoreError := location.RestoreBackup(t.Context(), "nightly", bucket, Options{})
			for _, err := range []error{verifyError, restoreError} {
				require.ErrorContains(t, err, `backup "nightly" is damaged`, name)
				require.ErrorContains(t, err, filepath.Base(paths[0]), name)
			}
			_, err = catalog.New(bucket).ReadCluster(t.Context())
			require.ErrorIs(t, err, objstore.ErrNotFound)
		}
	}
}

func TestPruneKeepsEveryFileWhileADescriptorIsUnreadable(t *testing.T) {
	directory := t.TempDir()
	location := NewDirectoryLocation(directory)
	storeBackup(t, location, "a", 10)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "segue-backups/a.json.gz"), nil, 0o600))
	require.Equal(t, []string{"a damaged"}, listStates(t, location))
	_, err := location.PruneBackups(t.Context(), PruneOptions{KeepCount: 1})
	require.ErrorIs(t, err, ErrDamaged)
	result, err := location.PruneBackups(t.Context(), PruneOptions{Names: []string{"a"}})
	require.NoError(t, err)
	require.Equal(t, 1, result.FileCount)
}

// interceptRequest calls action before the request with the given index, and reports whether there was one.
func interceptRequest(store *objstore.Memory, index int64, action func() error) (hasOccurred func() bool) {
	var requestCount atomic.Int64
	store.SetInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
		if requestCount.Add(1) == index+1 {
			if err := action(); err != nil {
				return err
			}
		}
		return apply()
	})
	return func() bool { return requestCount.Load() > index }
}

func TestRestoreThatFailsAtAnyRequestIsRefusedByNodesAndContinues(t *testing.T) {
	location := NewLocation("", objstore.NewMemory())
	storeBackup(t, location, "a", 10, 20)
	storeBackup(t, location, "other", 10)
	for index := int64(0); ; index++ {
		bucket := objstore.NewMemory()
		failing := bucket.NewClient()
		hasOccurred := interceptRequest(failing, index, func() error { return objstore.ErrRejected })
		if _, err := location.RestoreBackup(t.Context(), "a", failing, Options{}); !hasOccurred() {
			require.NoError(t, err)
			return
		}
		if objects, _ := bucket.List(t.Context(), "", "", 0); len(objects) > 0 {
			require.Error(t, catalog.New(bucket).CheckBucketIsNew(t.Context()))
			_, err := location.RestoreBackup(t.Context(), "other", bucket, Options{})
			require.ErrorIs(t, err, ErrBucketInUse)
		}
		_, err := location.RestoreBackup(t.Context(), "a", bucket, Options{})
		require.NoError(t, err)
		objects, _ := bucket.List(t.Context(), "", "", 0)
		require.Len(t, objects, 4)
		_, err = location.RestoreBackup(t.Context(), "a", bucket, Options{})
		require.ErrorIs(t, err, ErrBucketInUse)
	}
}

func TestConcurrentCreationAndPruneLeaveNoDamagedBackup(t *testing.T) {
	for _, names := range [][]string{{"old"}, {"old", "new"}} {
		for _, isPruneInterrupted := range []bool{false, true} {
			for index := int64(0); ; index++ {
				store, bucket := objstore.NewMemory(), objstore.NewMemory()
				location, interrupted := NewLocation("", store), store.NewClient()
				storeBackup(t, location, "old", 10, 20)
				image, creationError := makeImage(t, bucket, 10, 30), error(nil)
				outer := func(l *Location) { _, creationError = l.storeImage(t.Context(), "new", image, bucket, Options{}) }
				inner := func(l *Location) { _, _ = l.PruneBackups(t.Context(), PruneOptions{Names: names}) }
				if isPruneInterrupted {
					outer, inner = inner, outer
				}
				hasOccurred := interceptRequest(interrupted, index, func() error { inner(location); return nil })
				if outer(NewLocation("", interrupted)); !hasOccurred() {
					break
				}
				_, err := location.VerifyBackup(t.Context(), "new", Options{})
				require.NotErrorIs(t, err, ErrDamaged, "%v, request %d", names, index)
				if creationError == nil && len(names) == 1 {
					require.NoError(t, err)
				}
			}
		}
	}
}

func TestReadsDoNotExceedTheLimit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, startTime := objstore.NewMemory(), time.Now()
		image := makeImage(t, bucket, 2*rangeBytes, rangeBytes)
		_, err := NewLocation(
			"",
			objstore.NewMemory(),
		).storeImage(t.Context(), "a", image, bucket, Options{BytesPerSecond: rangeBytes})
		require.NoError(t, err)
		require.InDelta(t, 2, time.Since(startTime).Seconds(), 0.01, "the first range is a burst")
	})
}

// switchingClient replaces the collection "old" and its alias before it creates the first snapshot.
type switchingClient struct {
	Client
	t         *testing.T
	bucket    objstore.Store
	mutex     sync.Mutex
	directory *seguepb.Directory
}

func (c *switchingClient) storeDirectory() {
	data, err := catalog.EncodeRecord(format.KindDirectory, c.directory)
	require.NoError(c.t, err)
	require.NoError(c.t, c.bucket.Delete(c.t.Context(), catalog.DirectoryKey))
	require.NoError(c.t, objstore.Create(c.t.Context(), c.bucket, catalog.DirectoryKey, data, nil))
}

func (c *switchingClient) CreateSnapshot(_ context.Context, name, collectionName string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.storeDirectory()
	c.directory.Collections, c.directory.Aliases = map[string]uint64{
		"new":       2,
		"unrelated": 3,
	}, map[string]uint64{
		"live": 2,
	}
	if collectionName == "old" {
		return status.Error(codes.NotFound, "dropped")
	}
	record := &seguepb.CollectionRecord{Id: c.directory.GetCollections()[collectionName]}
	catalog.SetSnapshot(c.directory, name, &seguepb.Snapshot{Complete: true, Collection: record})
	return nil
}

func TestAliasThatMovesDuringABackupKeepsItsNewCollection(t *testing.T) {
	client := &switchingClient{t: t, bucket: objstore.NewMemory(), directory: &seguepb.Directory{
		Collections: map[string]uint64{"old": 1}, Aliases: map[string]uint64{"live": 1},
	}}
	client.storeDirectory()
	directory, snapshots, err := newSnapshotSet(client, client.bucket, "").createSnapshots(t.Context())
	require.NoError(t, err)
	builder := &imageBuilder{image: &descriptor{Records: map[string][]byte{}}}
	require.Equal(t, []uint64{2, 3}, builder.addDirectory(directory, snapshots))
	stored, err := catalog.DecodeRecord(format.KindDirectory, builder.image.Records[catalog.DirectoryKey])
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{"live": 2}, stored.(*seguepb.Directory).GetAliases())
}

func TestLocationMustBeAnAbsoluteURL(t *testing.T) {
	for locationURL := range strings.FieldsSeq("/backups file://backups file:backups s3:/// gs://b file:///a#b") {
		_, err := OpenLocation(t.Context(), locationURL, objstore.S3Config{})
		require.ErrorContains(t, err, "expected s3://BUCKET/PREFIX or file:///PATH", locationURL)
	}
}
