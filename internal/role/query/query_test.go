package query

import (
	"context"
	"encoding"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev1"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const collectionID = 1

var wholeRange = &seguepb.HashRange{End: schema.HashSpace}

// fixture is a generation 1 query node on an in-memory bucket. Its log has no owner, and chunk n
// inserts key n.
type fixture struct {
	t          *testing.T
	store      *objstore.Memory
	nodeStore  *objstore.Memory
	mirror     *catalog.Mirror
	collection *seguepb.CollectionRecord
	component  *component
	logEnd     uint64
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	runWithConfiguredFixture(t, func(*component) {}, test)
}

// runWithConfiguredFixture calls configure before the component runs.
func runWithConfiguredFixture(t *testing.T, configure func(*component), test func(*fixture)) {
	bubble.RunTest(t, func(t *testing.T) {
		store := objstore.NewMemory()
		f := &fixture{t: t, store: store, nodeStore: store.NewClient(), logEnd: 1}
		var err error
		f.mirror, err = catalog.LoadMirror(t.Context(), catalog.New(store), 1)
		require.NoError(t, err)
		f.collection, err = f.mirror.UpdateCollection(
			t.Context(),
			collectionID,
			func(collection *seguepb.CollectionRecord) error {
				collection.Id, collection.Shards = collectionID, []*seguepb.Shard{{Range: wholeRange}}
				collection.Schema = &seguepb.Schema{
					Fields: []*seguepb.Field{
						{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
					},
				}
				return nil
			},
		)
		require.NoError(t, err)
		_, err = f.mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
			directory.Collections = map[string]uint64{"items": collectionID}
			return nil
		})
		require.NoError(t, err)

		started := time.Now()
		env := &node.Env{Logger: slog.New(slog.DiscardHandler), Catalog: catalog.New(f.nodeStore), Codecs: codec.Set{
			Segments: format.Codecs[segment.Codec]{
				segmentv1.Codec{},
			},
			Records: format.Codecs[record.Codec]{recordv1.Codec{}},
			Indexes: format.Codecs[index.Codec]{
				indexv1.Codec{},
			},
			Tombstones: format.Codecs[tombstone.Codec]{tombstonev1.Codec{}},
		}}
		env.Store = f.nodeStore
		env.Cache, err = filecache.New(t.TempDir(), f.nodeStore, env.Logger)
		require.NoError(t, err)
		env.Log = wal.NewClient(wal.ClientConfig{
			Store:   f.nodeStore,
			Catalog: env.Catalog,
			Logger:  env.Logger,
			Clock:   func() time.Duration { return time.Since(started) },
		})
		f.component = New(env, Config{}).(*component)
		// The host's load is independent of the bubble's clock.
		f.component.scheduler.SetSaturationProbe(nil)
		f.component.scheduler.SetOversubscriptionProbe(nil)
		configure(f.component)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = f.component.Run(ctx) }()
		defer time.Sleep(time.Minute)
		defer env.Log.Close()
		defer cancel()
		test(f)
	})
}

func (f *fixture) appendChunk(records record.Codec) {
	rows := schema.NewBatch(f.collection.GetSchema())
	for index := range rows {
		rows[index].AppendInt64(int64(f.logEnd))
	}
	data, err := records.Encode(f.collection.GetSchema(), record.Mutation{Operation: record.Insert, Rows: rows})
	require.NoError(f.t, err)
	object, _ := chunk.EncodeData(chunk.Identity{Sequence: f.logEnd}, nil, []*seguepb.LogRecord{
		{CollectionId: collectionID, Range: wholeRange, RowCount: 1, Version: records.Version(), Data: data},
	})
	require.NoError(f.t, objstore.Create(f.t.Context(), f.store, catalog.FormatChunkKey(0, f.logEnd), object, nil))
	f.logEnd++
}

// commitManifest stores a manifest whose one segment holds the whole log.
func (f *fixture) commitManifest(segments segment.Codec) *seguepb.Manifest {
	contents := &seguepb.ShardContents{FlushSequence: f.logEnd}
	if f.logEnd > 1 {
		rows := segment.NewBatch(f.collection.GetSchema())
		for sequence := uint64(1); sequence < f.logEnd; sequence++ {
			rows.Keys().AppendInt64(int64(sequence))
			rows.Find(schema.PositionFieldID).AppendInt64(int64(schema.MakePosition(sequence, 0)))
		}
		files, err := segments.Encode(f.collection.GetSchema(), rows)
		require.NoError(f.t, err)
		flushed := &seguepb.Segment{
			Id:                     catalog.NewAttemptID(1),
			RowCount:               uint64(rows.Len()),
			DeletesAppliedSequence: f.logEnd,
			Range:                  wholeRange,
		}
		for _, file := range files {
			key := catalog.FormatDataKey(collectionID, flushed.GetId(), file.Suffix)
			require.NoError(f.t, objstore.Create(f.t.Context(), f.store, key, file.Data, nil))
			flushed.Files = append(
				flushed.Files,
				catalog.NewFileReference(key, format.KindSegment, segments.Version(), file.Data),
			)
		}
		contents.Segments = append(contents.Segments, flushed)
	}
	return f.updateManifest(func(manifest *seguepb.Manifest) { manifest.Contents = contents })
}

func (f *fixture) updateManifest(change func(*seguepb.Manifest)) *seguepb.Manifest {
	manifest, err := f.mirror.UpdateManifest(f.t.Context(), collectionID, 0, func(manifest *seguepb.Manifest) error {
		change(manifest)
		return nil
	})
	require.NoError(f.t, err)
	return manifest
}

func (f *fixture) trimLog() {
	require.NoError(f.t, f.component.env.Log.Trim(f.t.Context(), 0, f.logEnd))
}

func (f *fixture) assignManifest(manifest *seguepb.Manifest) {
	f.component.ApplyDirective(
		&seguepb.NodeDirective{Replicas: []*seguepb.ReplicaAssignment{{Collection: f.collection, Manifest: manifest}}},
	)
	time.Sleep(2 * time.Second)
}

// responseChannel is a responder without a connection.
type responseChannel chan *seguepb.ReadResponse

func (c responseChannel) QueueFrame(message encoding.BinaryAppender) error {
	encoded, _ := message.AppendBinary(nil)
	if len(encoded) == 0 {
		return nil
	}
	response := &seguepb.ReadResponse{}
	err := proto.Unmarshal(encoded, response)
	c <- response
	return err
}

func (responseChannel) Flush() {}

func (responseChannel) WaitForBacklog(int) {}

func (f *fixture) countRows(strong bool, readIndexes ...uint64) *seguepb.ReadResponse {
	return f.sendRequests(&seguepb.ReadRequest{
		CollectionId: collectionID, ShardIds: []uint32{0}, Count: true, Strong: strong, ReadIndexes: readIndexes,
		TimeoutMs: 1000,
	})
}

// sendRequests returns the one response to requests, which arrive together.
func (f *fixture) sendRequests(requests ...*seguepb.ReadRequest) *seguepb.ReadResponse {
	var frames [][]byte
	for _, request := range requests {
		frame, err := proto.Marshal(request)
		require.NoError(f.t, err)
		frames = append(frames, frame)
	}
	responses := make(responseChannel, 1)
	now := f.component.scheduler.ReadClock()
	require.NoError(f.t, f.component.newConnection(f.t.Context(), responses).admitReads(frames, now))
	f.component.scheduler.StartWorkers()
	return <-responses
}

func (f *fixture) requireRowCount(strong bool, expected int) {
	f.t.Helper()
	response := f.countRows(strong)
	require.Empty(f.t, response.GetErrorMessage())
	require.EqualValues(f.t, expected, response.GetCount())
}

func (f *fixture) requireRefusal(expectedError string) {
	f.t.Helper()
	require.Equal(f.t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRows(false).GetError())
	require.Equal(f.t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRows(true).GetError())
	report := &seguepb.NodeReport{}
	f.component.FillReport(report)
	require.False(f.t, report.GetReplicas()[0].GetServing())
	require.Contains(f.t, report.GetReplicas()[0].GetError(), expectedError)
}

func TestStrongReadAppliesTheReadIndexThatTheProxySuppliesForItsLog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		appliedEnd := f.logEnd
		f.appendChunk(recordv1.Codec{})
		require.Zero(t, f.countRows(true, appliedEnd).GetCount())
		require.EqualValues(t, 1, f.countRows(true, f.logEnd).GetCount())
		f.appendChunk(recordv1.Codec{})
		require.EqualValues(t, 2, f.countRows(true, 0, appliedEnd).GetCount(), "the read index of another log")
	})
}

func TestStrongReadWaitsOnlyForTheReadIndexOfTheProxy(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.appendChunk(recordv1.Codec{})
		suppliedEnd := f.logEnd
		f.appendChunk(recordv1.Codec{})
		require.EqualValues(t, 1, f.countRows(true, suppliedEnd).GetCount())
	})
}

func TestStrongReadSeesAWriteThatWasNotPushed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.requireRowCount(false, 0)
		f.appendChunk(recordv1.Codec{})
		f.requireRowCount(true, 1)
	})
}

func TestIsolatedReplicaRefusesBeforeItIsFiveSecondsStale(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.nodeStore.SetInterceptor(
			func(context.Context, objstore.Request, func() error) error { return errors.New("unreachable") },
		)
		f.appendChunk(recordv1.Codec{})
		time.Sleep(wal.MaxStaleness)
		f.requireRefusal("")
		f.nodeStore.SetInterceptor(nil)
		time.Sleep(3 * time.Second)
		f.requireRowCount(false, 1)
	})
}

func TestFreshnessCheckOfOneReadDoesNotCoverALaterOne(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		time.Sleep(time.Millisecond)
		f.requireRowCount(false, 0)
		f.nodeStore.SetInterceptor(
			func(context.Context, objstore.Request, func() error) error { return errors.New("unreachable") },
		)
		time.Sleep(wal.MaxStaleness)
		f.requireRefusal("")
	})
}

func TestOldNodeStopsServingAtANewSegmentOrRecord(t *testing.T) {
	for _, isSegment := range []bool{true, false} {
		runWithFixture(t, func(f *fixture) {
			f.appendChunk(recordv1.Codec{})
			manifest := f.commitManifest(segmentv1.Codec{})
			f.assignManifest(manifest)
			f.requireRowCount(true, 1)
			if isSegment {
				manifest = f.commitManifest(segmentv2.Codec{})
			} else {
				f.appendChunk(recordv2.Codec{})
			}
			f.assignManifest(manifest)
			f.requireRefusal(format.ErrUnsupportedVersion.Error())
		})
	}
}

func TestReplicaWithACollectedFileLoadsTheNewestManifest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		outdated := f.commitManifest(segmentv1.Codec{})
		f.commitManifest(segmentv1.Codec{})
		require.NoError(f.t, f.store.Delete(f.t.Context(), catalog.ListFiles(outdated.GetContents())[0].GetKey()))
		f.assignManifest(outdated)
		f.requireRowCount(true, 1)
	})
}

func TestReplicaBehindTheTrimPointLoadsTheNewestManifest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		outdated := f.commitManifest(segmentv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.commitManifest(segmentv1.Codec{})
		f.trimLog()
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(outdated)
		f.requireRowCount(true, 2)
	})
}

func TestReplicaDoesNotSkipTrimmedRecords(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed ", isSealed), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.commitManifest(segmentv1.Codec{})
				outdated := f.updateManifest(func(manifest *seguepb.Manifest) { manifest.Sealed = isSealed })
				f.appendChunk(recordv1.Codec{})
				f.trimLog()
				f.assignManifest(outdated)
				f.requireRefusal("has the lower flush sequence")
			})
		})
	}
}
