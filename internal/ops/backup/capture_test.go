package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// fakeCluster is a leader whose collections each have one file, which holds the collection's row count.
type fakeCluster struct {
	t         *testing.T
	mutex     sync.Mutex
	bucket    *objstore.Memory
	id        string
	damages   []*seguepb.Damage
	directory *seguepb.Directory
	rowCounts map[uint64]int
	// maxSnapshotCount, if positive, is the leader's limit.
	maxSnapshotCount int
	// beforeSnapshot and afterSnapshot may change the fields above.
	beforeSnapshot, afterSnapshot func(collectionName string)
	lastSnapshotID                int
}

func newFakeCluster(t *testing.T, id string, names ...string) *fakeCluster {
	c := &fakeCluster{
		t: t, id: id, bucket: objstore.NewMemory(), rowCounts: map[uint64]int{},
		beforeSnapshot: func(string) {}, afterSnapshot: func(string) {},
		directory: &seguepb.Directory{
			Header: &seguepb.RecordHeader{}, Collections: map[string]uint64{}, Aliases: map[string]uint64{},
		},
	}
	for index, name := range names {
		c.directory.Collections[name], c.rowCounts[uint64(index+1)] = uint64(index+1), 1000
	}
	c.storeCluster(catalog.ClusterKey, 1, 1)
	c.storeDirectory()
	return c
}

func (c *fakeCluster) storeObject(key string, data []byte) {
	require.NoError(c.t, c.bucket.Delete(c.t.Context(), key))
	require.NoError(c.t, objstore.Create(c.t.Context(), c.bucket, key, data, nil))
}

func (c *fakeCluster) storeRecord(key string, kind format.Kind, record catalog.Record) {
	data, err := catalog.EncodeRecord(kind, record)
	require.NoError(c.t, err)
	c.storeObject(key, data)
}

func (c *fakeCluster) storeCluster(key string, revision uint64, generation uint32) {
	c.storeRecord(key, format.KindCluster, &seguepb.ClusterRecord{
		Header: &seguepb.RecordHeader{Revision: revision}, ClusterId: c.id, Gate: &seguepb.Gate{Generation: generation},
	})
}

func (c *fakeCluster) storeDirectory() {
	c.directory.Header.Revision++
	c.storeRecord(catalog.DirectoryKey, format.KindDirectory, c.directory)
	c.storeRecord(catalog.ShadowsPrefix+catalog.DirectoryKey, format.KindDirectory, c.directory)
}

func (c *fakeCluster) GetStatus(context.Context) (*seguepb.ClusterStatus, error) {
	return &seguepb.ClusterStatus{ClusterId: c.id, Damages: c.damages}, nil
}

func (c *fakeCluster) CreateSnapshot(_ context.Context, name, collectionName string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.storeDirectory()
	c.beforeSnapshot(collectionName)
	id := c.directory.GetCollections()[collectionName]
	if id == 0 {
		return status.Error(codes.NotFound, "dropped")
	}
	if c.maxSnapshotCount > 0 && len(c.directory.GetSnapshots()) >= c.maxSnapshotCount {
		return status.Error(codes.InvalidArgument, "drop snapshots")
	}
	c.lastSnapshotID++
	snapshotID, data := strconv.Itoa(c.lastSnapshotID), []byte(strconv.Itoa(c.rowCounts[id]))
	reference := &seguepb.FileReference{
		Key: fmt.Sprintf(
			"collections/%d/data/%s",
			id,
			snapshotID,
		),
		SizeBytes: uint64(len(data)),
		Checksum:  format.Checksum(data),
	}
	c.storeObject(reference.GetKey(), data)
	manifest, err := catalog.New(c.bucket).ReadManifest(c.t.Context(), id, 0)
	if err != nil {
		manifest = &seguepb.Manifest{Snapshots: map[string]*seguepb.ShardContents{}}
	}
	manifest.Snapshots[snapshotID] = &seguepb.ShardContents{}
	c.storeRecord(catalog.FormatManifestKey(id, 0), format.KindManifest, manifest)
	catalog.SetSnapshot(
		c.directory,
		name,
		&seguepb.Snapshot{Id: snapshotID, Complete: true, Collection: &seguepb.CollectionRecord{
			Id: id, Shards: []*seguepb.Shard{{}}, Codebooks: []*seguepb.CodebookReference{{File: reference}},
		}},
	)
	c.afterSnapshot(collectionName)
	return nil
}

// DropSnapshot deletes the snapshot's file, as garbage collection does after a compaction.
func (c *fakeCluster) DropSnapshot(ctx context.Context, name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.storeDirectory()
	key := c.directory.GetSnapshots()[name].GetCollection().GetCodebooks()[0].GetFile().GetKey()
	delete(c.directory.Snapshots, name)
	return c.bucket.Delete(ctx, key)
}

func (c *fakeCluster) createBackup(location *Location, name string) (Result, error) {
	return location.CreateBackup(c.t.Context(), name, c, c.bucket, Options{})
}

// restoreRowCounts returns the row count behind each name and alias of a new backup.
func (c *fakeCluster) restoreRowCounts() (map[string]int, Result) {
	ctx, location, bucket := c.t.Context(), NewLocation("", objstore.NewMemory()), objstore.NewMemory()
	result, err := c.createBackup(location, "a")
	require.NoError(c.t, err)
	require.Empty(c.t, c.directory.GetSnapshots())
	_, err = location.RestoreBackup(ctx, "a", bucket, Options{})
	require.NoError(c.t, err)
	directory, err := catalog.New(bucket).ReadDirectory(ctx)
	require.NoError(c.t, err)
	rowCounts := map[string]int{}
	for _, ids := range []map[string]uint64{directory.GetCollections(), directory.GetAliases()} {
		for name, id := range ids {
			record, err := catalog.New(bucket).ReadCollection(ctx, id)
			require.NoError(c.t, err)
			data, _, err := bucket.Get(ctx, record.GetCodebooks()[0].GetFile().GetKey())
			require.NoError(c.t, err)
			rowCounts[name], _ = strconv.Atoi(string(data))
		}
	}
	return rowCounts, result
}

func TestCollectionThatGetsANameDuringABackupHasItsRowsOfThatTime(t *testing.T) {
	for name, test := range map[string]struct {
		switchNames func(*seguepb.Directory)
		expected    map[string]int
		omitted     []string
	}{
		"alias": {
			func(directory *seguepb.Directory) {
				directory.Aliases["live"] = 2
				delete(directory.Collections, "old")
			},
			map[string]int{"old": 1000, "new": 1000, "live": 1000}, nil,
		},
		"new alias": {
			func(directory *seguepb.Directory) { directory.Aliases["next"] = 2 },
			map[string]int{"old": 1000, "new": 1000, "live": 1000, "next": 1000}, nil,
		},
		"rename": {
			func(directory *seguepb.Directory) {
				directory.Collections, directory.Aliases = map[string]uint64{"old": 2}, nil
			},
			map[string]int{"old": 1000}, []string{"old"},
		},
	} {
		c := newFakeCluster(t, "A", "old", "new")
		c.directory.Aliases["live"], c.rowCounts[2] = 1, 100
		c.storeDirectory()
		c.afterSnapshot = func(string) {
			if c.lastSnapshotID == 2 {
				c.rowCounts[2] = 1000
				test.switchNames(c.directory)
			}
		}
		rowCounts, result := c.restoreRowCounts()
		require.Equal(t, test.expected, rowCounts, name)
		require.Equal(t, test.omitted, result.OmittedCollections, name)
	}
}

func TestRowsThatMoveToANewCollectionBeforeTheirSnapshotAreInTheBackup(t *testing.T) {
	c := newFakeCluster(t, "A", "source")
	c.beforeSnapshot = func(string) { c.directory.Collections, c.rowCounts[2] = map[string]uint64{"target": 2}, 1000 }
	rowCounts, result := c.restoreRowCounts()
	require.Equal(t, map[string]int{"target": 1000}, rowCounts)
	require.Equal(t, []string{"source"}, result.OmittedCollections)
}

func TestBackupEndsWhileCollectionsAreCreated(t *testing.T) {
	c := newFakeCluster(t, "A", "products")
	c.afterSnapshot = func(string) {
		c.directory.Collections[fmt.Sprint("tenant_", c.lastSnapshotID)] = uint64(c.lastSnapshotID + 1)
	}
	rowCounts, _ := c.restoreRowCounts()
	require.Equal(t, map[string]int{"products": 1000}, rowCounts)
}

func TestBackupFailsWhileAnAliasKeepsMoving(t *testing.T) {
	c := newFakeCluster(t, "A", "blue", "green")
	c.afterSnapshot = func(name string) { c.directory.Aliases["live"] = 3 - c.directory.GetCollections()[name] }
	_, err := c.createBackup(NewLocation("", objstore.NewMemory()), "a")
	require.ErrorContains(t, err, "changed in each of 10 attempts")
}

func TestBackupHasMoreCollectionsThanTheLeaderAcceptsSnapshots(t *testing.T) {
	var names []string
	for index := range 4 * maxSnapshotRoundCount {
		names = append(names, fmt.Sprint("tenant_", index))
	}
	c := newFakeCluster(t, "A", names...)
	c.maxSnapshotCount = 3
	rowCounts, result := c.restoreRowCounts()
	require.ElementsMatch(t, names, slices.Collect(maps.Keys(rowCounts)))
	require.Equal(t, len(names), result.CopiedFileCount)

	c.maxSnapshotCount = 1
	require.NoError(t, c.CreateSnapshot(t.Context(), "operator", names[0]))
	_, err := c.createBackup(NewLocation("", objstore.NewMemory()), "a")
	require.ErrorContains(t, err, "drop snapshots")
}

func TestBackupOfAnOutdatedRecordIsRefused(t *testing.T) {
	for name, damage := range map[string]func(c *fakeCluster){
		"directory": func(c *fakeCluster) {
			c.storeRecord(catalog.DirectoryKey, format.KindDirectory, &seguepb.Directory{Header: &seguepb.RecordHeader{}})
		},
		"cluster":         func(c *fakeCluster) { c.storeCluster(catalog.ShadowsPrefix+catalog.ClusterKey, 2, 2) },
		"with its shadow": func(c *fakeCluster) { c.damages = []*seguepb.Damage{{Key: catalog.DirectoryKey}} },
	} {
		c, location := newFakeCluster(t, "A", "products"), NewLocation("", objstore.NewMemory())
		damage(c)
		_, err := c.createBackup(location, "a")
		require.ErrorIs(t, err, catalog.ErrDamaged, name)
		require.Empty(t, listStates(t, location), name)
	}
}

func TestBackupOmitsOnlyACorruptRecordThatIsOptional(t *testing.T) {
	c, location := newFakeCluster(t, "A", "products"), NewLocation("", objstore.NewMemory())
	var notices []string
	location.OnNotice = func(message string) { notices = append(notices, message) }
	c.storeObject(catalog.NameHistoryKey, []byte("corrupt"))
	c.storeObject(catalog.AutoIDKey, []byte("corrupt"))
	_, err := c.createBackup(location, "a")
	require.NoError(t, err)
	require.Len(t, notices, 2)
	image, err := location.readDescriptor(t.Context(), completePrefix, "a")
	require.NoError(t, err)
	require.NotContains(t, image.Records, catalog.NameHistoryKey)

	c.storeObject(catalog.AccessKey, []byte("corrupt"))
	_, err = c.createBackup(location, "b")
	require.ErrorIs(t, err, catalog.ErrDamaged)
}

func TestBackupTakesTheUsersFromTheShadowOfAMissingOrOutdatedRecord(t *testing.T) {
	encodeUsers := func(revision uint64, names ...string) []byte {
		record := &seguepb.AccessRecord{
			Header: &seguepb.RecordHeader{Revision: revision}, Users: map[string]*seguepb.User{},
		}
		for _, name := range names {
			record.Users[name] = &seguepb.User{PasswordHash: []byte(name)}
		}
		data, err := catalog.EncodeRecord(format.KindAccess, record)
		require.NoError(t, err)
		return data
	}
	for name, stored := range map[string][]byte{"missing": nil, "outdated": encodeUsers(2, "reader", "dropped")} {
		c, location := newFakeCluster(t, "A", "products"), NewLocation("", objstore.NewMemory())
		c.storeObject(catalog.ShadowsPrefix+catalog.AccessKey, encodeUsers(3, "reader"))
		if stored != nil {
			c.storeObject(catalog.AccessKey, stored)
		}
		_, err := c.createBackup(location, "a")
		require.NoError(t, err, name)
		image, err := location.readDescriptor(t.Context(), completePrefix, "a")
		require.NoError(t, err)
		require.Equal(t, encodeUsers(3, "reader"), image.Records[catalog.AccessKey], name)
	}
}

func TestDefaultNameHasTheCluster(t *testing.T) {
	location := NewLocation("", objstore.NewMemory())
	for _, id := range []string{"AAAAAAAAAA", "BBBBBBBBBB"} {
		result, err := newFakeCluster(t, id, "products").createBackup(location, "")
		require.NoError(t, err)
		require.True(t, strings.HasSuffix(result.Name, "Z-"+id[:8]), result.Name)
	}
}

func TestPruneKeepsTheLastBackupAlsoIfAnEarlierOneHasALaterTime(t *testing.T) {
	c, location := newFakeCluster(t, "A", "products"), NewLocation("", objstore.NewMemory())
	image := makeImage(t, c.bucket)
	image.ClusterID, image.CreationTime = c.id, time.Now().Add(time.Hour)
	_, err := location.storeImage(t.Context(), "wrong-clock", image, c.bucket, Options{})
	require.NoError(t, err)
	for _, name := range []string{"second", "last"} {
		_, err = c.createBackup(location, name)
		require.NoError(t, err)
	}
	_, err = location.PruneBackups(t.Context(), PruneOptions{KeepCount: 1})
	require.NoError(t, err)
	require.Equal(t, []string{"last complete"}, listStates(t, location))
}
