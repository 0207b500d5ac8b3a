package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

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
	cluster, err := s.catalog.ReadCurrentCluster(ctx)
	if err != nil {
		return nil, err
	}
	generation := gate.GetMinReaderGeneration(cluster.GetGate())
	if _, isKnown := format.Generations[generation]; !isKnown {
		return nil, fmt.Errorf("the cluster writes generation %d, which this seguectl does not know", generation)
	}
	if generation < s.releasedGeneration {
		return nil, fmt.Errorf("the cluster was downgraded to generation %d meanwhile; repeat the command", generation)
	}
	b := &imageBuilder{
		epoch: cluster.GetHeader().GetEpoch(),
		image: &descriptor{
			Version: descriptorVersion, ClusterID: cluster.GetClusterId(), Generation: generation,
			Records: map[string][]byte{},
		},
	}
	var captures []*capture
	for _, id := range b.addDirectory(source, snapshots) {
		captures = append(captures, s.captures[id])
	}
	b.addCollections(captures)
	b.addCluster(cluster)
	return b.image, cmp.Or(b.err, s.copyRecords(ctx, b.image))
}

// copyRecords omits a corrupt record that the nodes replace without a loss.
func (s *snapshotSet) copyRecords(ctx context.Context, image *descriptor) error {
	// The object alone can be missing or outdated until a proxy has restored it from its shadow.
	users, _, err := catalog.New(s.bucket).ReadAccess(ctx, nil)
	if err == nil && users.GetHeader().GetRevision() > 0 {
		image.Records[catalog.AccessKey], err = catalog.EncodeRecord(format.KindAccess, users)
	}
	if err != nil {
		return err
	}
	for key, kind := range copiedRecordKinds {
		data, _, err := catalog.ReadAndDecode(ctx, s.bucket, key, func(data []byte) error {
			_, err := catalog.DecodeRecord(kind, data)
			return err
		})
		switch {
		case err == nil:
			image.Records[key] = data
		case errors.Is(err, format.ErrCorrupt):
			s.reportNotice("the backup omits the optional object %s: %v", key, err)
		case !errors.Is(err, objstore.ErrNotFound):
			return fmt.Errorf("%s: %w", key, err)
		}
	}
	return nil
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
func (b *imageBuilder) addCollections(captures []*capture) {
	logStarts := map[uint32]uint64{}
	for _, captured := range captures {
		for index, shard := range captured.snapshot.GetCollection().GetShards() {
			logStarts[shard.GetLog()] = max(logStarts[shard.GetLog()], captured.contents[index].GetFlushSequence(), 1)
		}
	}
	for log, start := range logStarts {
		b.addRecord(
			catalog.FormatTrimKey(log),
			format.KindCounter,
			&seguepb.CounterRecord{Header: b.newHeader(), Value: start},
		)
	}
	for _, captured := range captures {
		snapshot := captured.snapshot
		record := snapshot.GetCollection()
		record.Header = b.newHeader()
		catalog.ClearDropAttributes(record)
		schema.DisableTTL(record, snapshot.GetCreatedUnixMs())
		for _, codebook := range record.GetCodebooks() {
			codebook.FlushedRowCount = 0
		}
		b.addRecord(catalog.FormatCollectionKey(record.GetId()), format.KindCollection, record)
		for index, shard := range record.GetShards() {
			key, contents := catalog.FormatManifestKey(record.GetId(), shard.GetId()), captured.contents[index]
			contents.FlushSequence = logStarts[shard.GetLog()]
			b.addRecord(key, format.KindManifest, &seguepb.Manifest{Header: b.newHeader(), Contents: contents})
		}
	}
	b.files = listReferences(captures)
	b.image.Files = describeFiles(b.files)
}

// listReferences returns the files of captures by key.
func listReferences(captures []*capture) map[string]*seguepb.FileReference {
	references := map[string]*seguepb.FileReference{}
	for _, captured := range captures {
		for _, codebook := range captured.snapshot.GetCollection().GetCodebooks() {
			references[codebook.GetFile().GetKey()] = codebook.GetFile()
		}
		for _, contents := range captured.contents {
			for _, reference := range catalog.ListFiles(contents) {
				references[reference.GetKey()] = reference
			}
		}
	}
	return references
}

func describeFiles(references map[string]*seguepb.FileReference) (files []file) {
	for _, key := range slices.Sorted(maps.Keys(references)) {
		files = append(
			files,
			file{Key: key, SizeBytes: references[key].GetSizeBytes(), Checksum: references[key].GetChecksum()},
		)
	}
	return files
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
