package shard_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

func selectAll() bool { return true }

// newFlushedCluster returns a replica that serves keys [0, 1000) from one indexed segment.
func newFlushedCluster(t *testing.T) (*testCluster, *shard.Replica) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(1000)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 1000)})
	c.flushLog(c.getEndSequence())
	return c, c.loadLatest(wholeRange)
}

func acquireView(t testing.TB, replica *shard.Replica) *shard.View {
	view, isLoaded := replica.AcquireView()
	require.True(t, isLoaded)
	t.Cleanup(view.Release)
	return view
}

func TestWritesDuringConversionAndLoadReachTheNewSegment(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.writeChunk(testWrite{record.Delete, []int{1}}, testWrite{record.Upsert, []int{2}})
	c.flushLog(c.getEndSequence())
	c.writeChunk(testWrite{record.Delete, []int{3}}, testWrite{record.Upsert, []int{4}})
	c.applyLog(replica, c.getEndSequence())
	c.version = 2
	converted := c.compactSegments(2, selectAll)
	c.writeChunk(testWrite{record.Delete, []int{5}}, testWrite{record.Upsert, []int{6, 2}})
	c.beforeOpen = func() error { return replica.Apply(c.chunks[4]) }
	c.loadRecords(replica, converted)

	c.checkReplica(replica)
	report := &seguepb.ReplicaReport{}
	replica.FillReport(report)
	segments := converted.manifest.Contents.Segments
	assert.True(t, proto.Equal(&seguepb.ReplicaReport{
		ShardId: 1, ServingRevision: 4, LiveRowCount: 997,
		DeadRowCounts: map[string]uint64{segments[0].Id: 1, segments[1].Id: 3, segments[2].Id: 3},
	}, report), report.String())
	assert.Equal(t, 3, acquireView(t, replica).GetUnflushedPart().RowCount, "flushed rows leave the tail")
}

func TestManifestAheadOfLogLeavesEarlierViewsWhole(t *testing.T) {
	c, replica := newFlushedCluster(t)
	before := acquireView(t, replica)
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)}, testWrite{record.Delete, []int{20}})
	ahead := c.flushLog(c.getEndSequence())
	c.writeChunk(testWrite{record.Delete, []int{5}})
	c.loadRecords(replica, ahead)
	require.EqualValues(t, 3, replica.GetEndSequence())
	c.checkAllRows(before)
	c.checkReplica(replica)

	// The log reader still delivers the flushed chunk, here in one batch with the next.
	require.NoError(
		t,
		replica.Apply(wal.Batch{Entries: slices.Concat(c.chunks[2].Entries, c.chunks[3].Entries), EndSequence: 4}),
	)
	c.checkReplica(replica)
	assert.Zero(t, acquireView(t, replica).GetUnflushedPart().RowCount)
}

// hookContext runs a function at each check for cancellation. A load's last check precedes its swap.
type hookContext struct {
	context.Context
	beforeCheck func()
}

func (c hookContext) Err() error {
	c.beforeCheck()
	return c.Context.Err()
}

func TestManifestAheadOfLogDeletesNothingBeforeItsSwap(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.writeChunk(testWrite{record.Delete, []int{500}})
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	ahead := c.flushLog(c.getEndSequence())
	var beforeSwap *shard.View
	var mutex sync.Mutex // The load checks its context on several goroutines.
	ctx := hookContext{context.Background(), func() {
		mutex.Lock()
		defer mutex.Unlock()
		c.applyLog(replica, 3)
		beforeSwap = acquireView(t, replica)
	}}
	require.NoError(t, replica.LoadManifest(ctx, ahead.collection, ahead.manifest))
	require.EqualValues(t, 3, beforeSwap.GetEndSequence())
	c.checkAllRows(beforeSwap)
	c.checkReplica(replica)
}

func TestOlderRecordsAreIgnored(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.loadRecords(replica, c.history[0])
	assert.EqualValues(t, 2, acquireView(t, replica).GetRevision())
	c.checkReplica(replica)
}

func TestNewCodebookReindexesUnflushedRows(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_STRING)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 300)})
	replica := c.loadLatest(wholeRange)
	getVectors := func() ivf.Source { return acquireView(t, replica).GetUnflushedPart().Vectors[3] }
	require.Nil(t, getVectors().Buffer)
	c.loadRecords(replica, c.trainCodebook(500))
	first := getVectors().Buffer
	require.Equal(t, 300, first.RowCount())
	c.loadRecords(replica, c.getLatest())
	require.Same(t, first, getVectors().Buffer)
	c.loadRecords(replica, c.trainCodebook(500))
	require.NotSame(t, first.Codebook(), getVectors().Buffer.Codebook())
	c.checkReplica(replica)
}

func TestUnreadableManifestIsRefusedAndChangesNothing(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.version = 2
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
	next := c.flushLog(c.getEndSequence())
	for name, test := range map[string]struct {
		modify   func(*seguepb.ShardContents)
		expected error
	}{
		"segment version":   {func(s *seguepb.ShardContents) { s.Segments[1].Files[0].Version = 3 }, format.ErrUnsupportedVersion},
		"index version":     {func(s *seguepb.ShardContents) { s.Segments[1].Indexes[0].File.Version = 3 }, format.ErrUnsupportedVersion},
		"tombstone version": {func(s *seguepb.ShardContents) { s.TombstoneFiles[0].File.Version = 3 }, format.ErrUnsupportedVersion},
		"header disagrees":  {func(s *seguepb.ShardContents) { s.Segments[1].Indexes[0].File.Version = 1 }, format.ErrUnsupportedVersion},
		"row count":         {func(s *seguepb.ShardContents) { s.Segments[1].RowCount++ }, format.ErrCorrupt},
		"tombstone count":   {func(s *seguepb.ShardContents) { s.TombstoneFiles[0].TombstoneCount++ }, format.ErrCorrupt},
		"another index":     {func(s *seguepb.ShardContents) { s.Segments[1].Indexes = s.Segments[0].Indexes }, format.ErrCorrupt},
		"repeated segment":  {func(s *seguepb.ShardContents) { s.Segments = append(s.Segments, s.Segments[0]) }, format.ErrCorrupt},
		"flush decreases":   {func(s *seguepb.ShardContents) { s.FlushSequence = 1 }, format.ErrCorrupt},
		"absent file":       {func(s *seguepb.ShardContents) { s.Segments[1].Files[0].Key = "data/absent" }, objstore.ErrNotFound},
	} {
		manifest := proto.CloneOf(next.manifest)
		test.modify(manifest.Contents)
		assert.ErrorIs(t, replica.LoadManifest(t.Context(), next.collection, manifest), test.expected, name)
		assert.EqualValues(t, 2, replica.GetEndSequence(), name)
		c.checkReplica(replica)
	}
	assert.ErrorContains(
		t,
		c.newReplica(wholeRange).LoadManifest(t.Context(), c.history[0].collection, next.manifest),
		"has no codebook",
	)
	c.loadRecords(replica, next)
	c.checkReplica(replica)
}

func TestFileThatDisagreesWithTheManifestIsRefused(t *testing.T) {
	for _, version := range []format.Version{1, 2} {
		c, replica := newFlushedCluster(t)
		c.version = version
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 10)})
		shorter := c.flushLog(c.getEndSequence()).manifest.Contents
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(10, 30)})
		next := c.flushLog(c.getEndSequence())
		// relabel returns a reference to the same intact bytes that states another kind.
		relabel := func(reference *seguepb.FileReference, kind format.Kind) *seguepb.FileReference {
			reference = proto.CloneOf(reference)
			reference.Kind = uint32(kind)
			return reference
		}
		for name, modify := range map[string]func(*seguepb.Segment, *seguepb.TombstoneFile){
			"segment version": func(s *seguepb.Segment, _ *seguepb.TombstoneFile) {
				for _, file := range s.Files {
					file.Version = 3 - version
				}
			},
			"version of a segment's last file": func(s *seguepb.Segment, _ *seguepb.TombstoneFile) { s.Files[len(s.Files)-1].Version = 3 - version },
			"index version":                    func(s *seguepb.Segment, _ *seguepb.TombstoneFile) { s.Indexes[0].File.Version = 3 - version },
			"tombstone version":                func(_ *seguepb.Segment, f *seguepb.TombstoneFile) { f.File.Version = 3 - version },
			"tombstones as a segment":          func(s *seguepb.Segment, f *seguepb.TombstoneFile) { s.Files[0] = relabel(f.File, format.KindSegment) },
			"tombstones as an index": func(s *seguepb.Segment, f *seguepb.TombstoneFile) {
				s.Indexes[0].File = relabel(f.File, format.KindIndex)
			},
			"an index as tombstones": func(s *seguepb.Segment, f *seguepb.TombstoneFile) {
				f.File = relabel(s.Indexes[0].File, format.KindTombstone)
			},
			"more rows":                func(s *seguepb.Segment, _ *seguepb.TombstoneFile) { s.RowCount++ },
			"fewer rows":               func(s *seguepb.Segment, _ *seguepb.TombstoneFile) { s.RowCount-- },
			"more tombstones":          func(_ *seguepb.Segment, f *seguepb.TombstoneFile) { f.TombstoneCount++ },
			"fewer tombstones":         func(_ *seguepb.Segment, f *seguepb.TombstoneFile) { f.TombstoneCount-- },
			"a shorter index":          func(s *seguepb.Segment, _ *seguepb.TombstoneFile) { s.Indexes = shorter.Segments[1].Indexes },
			"a shorter tombstone file": func(_ *seguepb.Segment, f *seguepb.TombstoneFile) { f.File = shorter.TombstoneFiles[0].File },
			"a shorter first file":     func(s *seguepb.Segment, _ *seguepb.TombstoneFile) { s.Files[0] = shorter.Segments[1].Files[0] },
			// The positions are in the last file, and are read only to apply tombstones.
			"a shorter last file": func(s *seguepb.Segment, _ *seguepb.TombstoneFile) {
				s.Files[len(s.Files)-1], s.DeletesAppliedSequence = shorter.Segments[1].Files[len(s.Files)-1], 1
			},
		} {
			manifest := proto.CloneOf(next.manifest)
			modify(manifest.Contents.Segments[2], manifest.Contents.TombstoneFiles[1])
			for _, loading := range []*shard.Replica{replica, c.newReplica(wholeRange)} {
				err := loading.LoadManifest(t.Context(), next.collection, manifest)
				require.True(
					t,
					errors.Is(err, format.ErrCorrupt) || errors.Is(err, format.ErrUnsupportedVersion),
					"version %d, %s: %v",
					version,
					name,
					err,
				)
			}
			require.EqualValues(t, 2, replica.GetEndSequence(), name)
			c.checkReplica(replica)
		}
		c.loadRecords(replica, next)
		c.checkReplica(replica)
	}
}

func TestUnreadableRecordAppliesNothingOfItsBatch(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.writeChunk(testWrite{record.Delete, []int{1}}, testWrite{record.Upsert, []int{2}})
	for expected, modify := range map[error]func(*wal.Entry){
		format.ErrUnsupportedVersion: func(entry *wal.Entry) { entry.Version = 3 },
		format.ErrCorrupt:            func(entry *wal.Entry) { entry.RowCount++ },
	} {
		batch := wal.Batch{Entries: slices.Clone(c.chunks[2].Entries), EndSequence: 3}
		modify(&batch.Entries[1])
		assert.ErrorIs(t, replica.Apply(batch), expected)
	}
	require.NoError(t, replica.Apply(wal.Batch{EndSequence: 3}))
	assert.Equal(t, 1000, acquireView(t, replica).CountLiveRows())
}

func TestFilesOpenOnceAndCloseAfterTheLastView(t *testing.T) {
	c, replica := newFlushedCluster(t)
	slowView, _ := replica.AcquireView()
	fileCount := slowView.CountOpenFiles()
	c.writeChunk(testWrite{record.Insert, []int{5000}})
	c.loadRecords(replica, c.flushLog(c.getEndSequence()))
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	for key, files := range c.opened {
		assert.Len(t, files, 1, key)
	}
	current := replica.PeekView()
	replica.Close()

	c.checkAllRows(slowView)
	require.Equal(t, fileCount, slowView.CountOpenFiles())
	slowView.Release()
	require.Eventually(t, func() bool {
		return slowView.CountOpenFiles() == 0 && current.CountOpenFiles() == 0
	}, 10*time.Second, time.Millisecond)
	_, isLoaded := replica.AcquireView()
	assert.False(t, isLoaded)
	assert.ErrorIs(t, replica.Apply(c.chunks[1]), shard.ErrNotLoaded)
	assert.ErrorIs(
		t,
		replica.LoadManifest(t.Context(), c.getLatest().collection, c.getLatest().manifest),
		shard.ErrNotLoaded,
	)
}

func TestFailedOpenCanBeRetried(t *testing.T) {
	c, replica := newFlushedCluster(t)
	next, failure := c.compactSegments(2, selectAll), errors.New("injected failure")
	c.beforeOpen = func() error {
		c.beforeOpen = nil
		return failure
	}
	require.ErrorIs(t, replica.LoadManifest(t.Context(), next.collection, next.manifest), failure)
	c.checkReplica(replica)
	c.loadRecords(replica, next)
	c.checkReplica(replica)
}

func TestWaitForSequenceEndsOnApplyCancellationAndClose(t *testing.T) {
	_, replica := newFlushedCluster(t)
	results := make(chan error)
	for _, sequence := range []uint64{5, 6} {
		go func() { results <- replica.WaitForSequence(t.Context(), sequence) }()
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, replica.WaitForSequence(cancelled, 5), context.Canceled)
	require.NoError(t, replica.Apply(wal.Batch{EndSequence: 5}))
	require.NoError(t, <-results)
	replica.Close()
	require.ErrorIs(t, <-results, shard.ErrNotLoaded)
}

func TestRangeSearchReturnsOnlyRowsInItsBounds(t *testing.T) {
	c, replica := newFlushedCluster(t)
	search := &seguepb.Search{
		FieldId: vectorFieldID,
		Metric:  seguepb.Metric_METRIC_L2,
		Exact:   true,
		Vectors: column.Cast[byte](makeVector(1)),
	}
	views := []*shard.View{acquireView(t, replica)}
	all := c.executeRead(views, "", &seguepb.ReadRequest{Limit: 1000, Search: search}).GetDistances()
	search.MinDistance, search.MaxDistance = &all[10], &all[100]
	expected := all[slices.Index(all, all[10]):slices.Index(all, all[100])]
	assert.Equal(
		t,
		expected,
		c.executeRead(views, "", &seguepb.ReadRequest{Limit: 1000, Search: search}).GetDistances(),
	)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	_, replica := newFlushedCluster(t)
	views := []*shard.View{acquireView(t, replica)}
	makeRequest := func() *seguepb.ReadRequest {
		return &seguepb.ReadRequest{
			RequestId: 7,
			Limit:     3,
			Search: &seguepb.Search{
				FieldId: vectorFieldID,
				Metric:  seguepb.Metric_METRIC_L2,
				Vectors: column.Cast[byte](makeVector(1)),
			},
		}
	}
	for expected, modify := range map[string]func(*seguepb.ReadRequest){
		"not a vector field":        func(r *seguepb.ReadRequest) { r.Search.FieldId = labelFieldID },
		"of dimension 8":            func(r *seguepb.ReadRequest) { r.Search.Vectors = r.Search.Vectors[4:] },
		"element 2 of query vector": func(r *seguepb.ReadRequest) { column.Cast[float32](r.Search.Vectors)[2] = float32(math.NaN()) },
		"metric":                    func(r *seguepb.ReadRequest) { r.Search.Metric = 0 },
		"limit 0":                   func(r *seguepb.ReadRequest) { r.Limit = 0 },
		"effort 14":                 func(r *seguepb.ReadRequest) { r.Search.Effort = 14 },
		"2 probe lists":             func(r *seguepb.ReadRequest) { r.Search.Probes = make([][]byte, 2) },
		"hash_fraction":             func(r *seguepb.ReadRequest) { r.Search.HashFraction = 2 },
		"count and search":          func(r *seguepb.ReadRequest) { r.Count = true },
		"output field 1 does":       func(r *seguepb.ReadRequest) { r.OutputFieldIds = []uint32{1} },
		"not a known condition":     func(r *seguepb.ReadRequest) { r.Filter = &seguepb.Expression{Operator: 999} },
	} {
		request := makeRequest()
		modify(request)
		response := executor.Execute(t.Context(), views, request)
		assert.Equal(t, seguepb.ReadError_READ_ERROR_INVALID, response.GetError(), expected)
		assert.Contains(t, response.GetErrorMessage(), expected)
		assert.EqualValues(t, 7, response.GetRequestId())
		assert.Empty(t, response.GetRanges())
	}
	assert.Contains(
		t,
		executor.Execute(t.Context(), append(views, views...), makeRequest()).GetErrorMessage(),
		"overlaps",
	)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	assert.Equal(
		t,
		seguepb.ReadError_READ_ERROR_UNAVAILABLE,
		executor.Execute(cancelled, views, makeRequest()).GetError(),
	)
}
