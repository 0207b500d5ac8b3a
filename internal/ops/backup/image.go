package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const recordConcurrency = 32

// copiedRecordKinds has the optional records that a backup keeps unchanged, by key.
var copiedRecordKinds = map[string]format.Kind{
	catalog.AccessKey:      format.KindAccess,
	catalog.AutoIDKey:      format.KindCounter,
	catalog.NameHistoryKey: format.KindNameHistory,
}

// imageBuilder turns snapshots into the records of a bucket.
type imageBuilder struct {
	image *descriptor
	// epoch is the source's, so that the restored cluster's epochs exceed those in the keys of its files.
	epoch uint64
	files map[string]*seguepb.FileReference
	err   error
}

func (b *imageBuilder) newHeader() *seguepb.RecordHeader {
	return &seguepb.RecordHeader{Revision: 1, Nonce: rand.Uint64(), Epoch: b.epoch}
}

func (b *imageBuilder) addRecord(key string, kind format.Kind, record catalog.Record) {
	data, err := catalog.EncodeRecord(kind, record)
	b.image.Records[key], b.err = data, errors.Join(b.err, err)
}

// captureImage creates the snapshots, and describes a bucket whose collections are those snapshots.
func (s *snapshotSet) captureImage(ctx context.Context) (*descriptor, error) {
	source, snapshots, err := s.createSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	// The gate and the ID counter are read after the snapshots, so they cover every row of those.
	cluster, err := s.catalog.ReadCluster(ctx)
	if err != nil {
		return nil, err
	}
	generation := gate.GetMinReaderGeneration(cluster.GetGate())
	if _, isKnown := format.Generations[generation]; !isKnown {
		return nil, fmt.Errorf("the cluster writes generation %d, which this seguectl does not know", generation)
	}
	b := &imageBuilder{
		epoch: cluster.GetHeader().GetEpoch(), files: map[string]*seguepb.FileReference{},
		image: &descriptor{
			Version: descriptorVersion, ClusterID: cluster.GetClusterId(), Generation: generation,
			Records: map[string][]byte{},
		},
	}
	var records []*seguepb.Snapshot
	for _, id := range b.addDirectory(source, snapshots) {
		records = append(records, snapshots[id])
	}
	contents, err := s.readContents(ctx, records)
	if err != nil {
		return nil, err
	}
	b.addCollections(records, contents)
	b.addCluster(cluster)
	for key, kind := range copiedRecordKinds {
		data, _, err := objstore.Read(ctx, s.bucket, key)
		if err == nil {
			b.image.Records[key] = data
			_, err = catalog.DecodeRecord(kind, data)
		}
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	return b.image, b.err
}

// readContents returns the contents of each shard of snapshots, by the key of its manifest.
func (s *snapshotSet) readContents(
	ctx context.Context, snapshots []*seguepb.Snapshot,
) (map[string]*seguepb.ShardContents, error) {
	var mutex sync.Mutex
	contents := map[string]*seguepb.ShardContents{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for _, snapshot := range snapshots {
		for _, shard := range snapshot.GetCollection().GetShards() {
			group.Go(func() error {
				id := snapshot.GetCollection().GetId()
				manifest, err := s.catalog.ReadManifest(ctx, id, shard.GetId())
				key, shardContents := catalog.FormatManifestKey(
					id,
					shard.GetId(),
				), manifest.GetSnapshots()[snapshot.GetId()]
				if err == nil && shardContents == nil {
					return fmt.Errorf("%s lacks the backup's snapshot, which may have been dropped", key)
				}
				mutex.Lock()
				defer mutex.Unlock()
				contents[key] = shardContents
				return err
			})
		}
	}
	return contents, group.Wait()
}

// addDirectory returns the IDs of the collections that have a name and a snapshot.
func (b *imageBuilder) addDirectory(source *seguepb.Directory, snapshots map[uint64]*seguepb.Snapshot) []uint64 {
	directory := &seguepb.Directory{
		Header: b.newHeader(), LastCollectionId: source.GetLastCollectionId(),
		Collections: maps.Clone(source.GetCollections()), Aliases: maps.Clone(source.GetAliases()),
		Databases: source.GetDatabases(), LastDatabaseId: source.GetLastDatabaseId(),
	}
	maps.DeleteFunc(directory.Collections, func(name string, id uint64) bool {
		return snapshots[id] == nil || catalog.IsReservedName(name)
	})
	ids := slices.Sorted(maps.Values(directory.GetCollections()))
	maps.DeleteFunc(directory.Aliases, func(_ string, id uint64) bool { return !slices.Contains(ids, id) })
	b.addRecord(catalog.DirectoryKey, format.KindDirectory, directory)
	b.image.Collections = slices.Sorted(maps.Keys(directory.GetCollections()))
	return ids
}

// addCollections starts each log above every position of its shards, so that later writes replace the restored rows.
func (b *imageBuilder) addCollections(snapshots []*seguepb.Snapshot, contents map[string]*seguepb.ShardContents) {
	logStarts := map[uint32]uint64{}
	for _, snapshot := range snapshots {
		for _, shard := range snapshot.GetCollection().GetShards() {
			key := catalog.FormatManifestKey(snapshot.GetCollection().GetId(), shard.GetId())
			logStarts[shard.GetLog()] = max(logStarts[shard.GetLog()], contents[key].GetFlushSequence(), 1)
		}
	}
	for log, start := range logStarts {
		b.addRecord(
			catalog.FormatTrimKey(log),
			format.KindCounter,
			&seguepb.CounterRecord{Header: b.newHeader(), Value: start},
		)
	}
	for _, snapshot := range snapshots {
		record := snapshot.GetCollection()
		record.Header = b.newHeader()
		catalog.ClearDropAttributes(record)
		schema.DisableTTL(record, snapshot.GetCreatedUnixMs())
		for _, codebook := range record.GetCodebooks() {
			codebook.FlushedRowCount, b.files[codebook.GetFile().GetKey()] = 0, codebook.GetFile()
		}
		b.addRecord(catalog.FormatCollectionKey(record.GetId()), format.KindCollection, record)
		for _, shard := range record.GetShards() {
			key := catalog.FormatManifestKey(record.GetId(), shard.GetId())
			contents[key].FlushSequence = logStarts[shard.GetLog()]
			b.addRecord(key, format.KindManifest, &seguepb.Manifest{Header: b.newHeader(), Contents: contents[key]})
			for _, reference := range catalog.ListFiles(contents[key]) {
				b.files[reference.GetKey()] = reference
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(b.files)) {
		b.image.Files = append(b.image.Files, file{key, b.files[key].GetSizeBytes(), b.files[key].GetChecksum()})
	}
}

// addCluster follows addCollections. A restore adds the cluster ID.
func (b *imageBuilder) addCluster(source *seguepb.ClusterRecord) {
	gate.Cancel(source.GetGate())
	gate.CancelDowngrade(source.GetGate())
	cluster := &seguepb.ClusterRecord{
		Header: b.newHeader(), Gate: source.GetGate(), LogCount: source.GetLogCount(),
		ConversionLimitBytesPerSecond: source.GetConversionLimitBytesPerSecond(),
		ConvertedGeneration:           source.GetConvertedGeneration(),
	}
	for _, reference := range b.files {
		generation := format.FindLatestGeneration(format.Kind(reference.GetKind()), reference.GetVersion())
		cluster.ConvertedGeneration = min(cluster.GetConvertedGeneration(), generation)
	}
	b.addRecord(catalog.ClusterKey, format.KindCluster, cluster)
}
