package shard_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	keyFieldID = 101
	// The serial field identifies the write that produced a row, and determines its other values.
	serialFieldID = 100
	labelFieldID  = 102
	vectorFieldID = 103
	testDimension = 8
)

var (
	testCodecs = allcodecs.NewSet()
	wholeRange = &seguepb.HashRange{End: schema.HashSpace}
	halfRanges = []*seguepb.HashRange{{End: schema.HashSpace / 2}, {Start: schema.HashSpace / 2, End: schema.HashSpace}}
)

type storedRow struct {
	key, serial int
	position    schema.Position
}

// The serials in [firstDuplicateSerial, 2*firstDuplicateSerial) have the same vector.
const firstDuplicateSerial = 1 << 20

// makeVector has small integer elements, so that distances are exact and some are equal.
func makeVector(serial int) []float32 {
	if serial/firstDuplicateSerial == 1 {
		serial = firstDuplicateSerial
	}
	random := rand.New(rand.NewPCG(uint64(serial), 2))
	vector := make([]float32, testDimension)
	for index := range vector {
		vector[index] = float32(random.IntN(9))
	}
	return vector
}

// makeLabel returns "" for a null.
func makeLabel(serial int) string {
	if serial%7 == 0 {
		return ""
	}
	return fmt.Sprint("label", serial%40)
}

type records struct {
	collection *seguepb.CollectionRecord
	manifest   *seguepb.Manifest
}

// testCluster stands in for the log, the workers and the coordinator of one shard.
type testCluster struct {
	t              testing.TB
	schema         *seguepb.Schema
	store          objstore.Store
	cache          *filecache.Cache
	cacheDirectory string
	codebooks      *shard.CodebookCache
	indexes        map[*shard.Replica]*nodeindex.Index
	// views, if set, is shared by the later replicas, as on one node.
	views *shard.ViewCache
	// version is the format version of every kind that is written.
	version format.Version
	// labelSuffix follows each label that is not null.
	labelSuffix string
	// firstSerials has, by field ID, the first write with a value for a field of applyChange.
	firstSerials map[uint32]int
	// sortsByList orders the rows of a segment as a worker does, which lets a merged index use their refined form.
	sortsByList bool

	// chunks[s] is the chunk at sequence s, and writes[s] its rows. A delete has a serial of -1.
	chunks []wal.Batch
	writes [][]storedRow
	// history has each committed revision, the newest last.
	history     []records
	segmentRows map[string][]storedRow
	codebook    *ivf.Codebook
	lastSerial  int
	lastFileID  int

	mutex  sync.Mutex
	opened map[string][]*filecache.File
	// beforeOpen, if set, runs before each open, and can fail it.
	beforeOpen func() error
}

func newTestCache(t testing.TB, store objstore.Store) *filecache.Cache {
	cache, err := filecache.New(t.TempDir(), store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return cache
}

func newTestCluster(t testing.TB, keyType seguepb.DataType) *testCluster {
	c := &testCluster{
		t: t, store: objstore.NewMemory(), version: 1, chunks: make([]wal.Batch, 1), writes: make([][]storedRow, 1),
		segmentRows: map[string][]storedRow{}, opened: map[string][]*filecache.File{},
		schema: &seguepb.Schema{Fields: []*seguepb.Field{
			{Id: serialFieldID, Name: "serial", Type: seguepb.DataType_DATA_TYPE_INT64},
			{Id: keyFieldID, Name: "id", Type: keyType, PrimaryKey: true, MaxLength: 16},
			{Id: labelFieldID, Name: "label", Type: seguepb.DataType_DATA_TYPE_STRING, Nullable: true, MaxLength: 2000},
			{
				Id:        vectorFieldID,
				Name:      "vector",
				Type:      seguepb.DataType_DATA_TYPE_FLOAT_VECTOR,
				Dimension: testDimension,
			},
		}},
	}
	var err error
	c.cacheDirectory, c.codebooks = t.TempDir(), shard.NewCodebookCache()
	c.cache, err = filecache.New(c.cacheDirectory, c.store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c.indexes = map[*shard.Replica]*nodeindex.Index{}
	c.history = []records{
		{
			&seguepb.CollectionRecord{Schema: c.schema},
			&seguepb.Manifest{Contents: &seguepb.ShardContents{FlushSequence: 1}},
		},
	}
	return c
}

// Open implements filecache.Opener.
func (c *testCluster) Open(
	ctx context.Context,
	reference *seguepb.FileReference,
	pacer objstore.Pacer,
) (*filecache.File, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.beforeOpen != nil {
		if err := c.beforeOpen(); err != nil {
			return nil, err
		}
	}
	file, err := c.cache.Open(ctx, reference, pacer)
	c.opened[reference.GetKey()] = append(c.opened[reference.GetKey()], file)
	return file, err
}

func (c *testCluster) newReplica(hashRange *seguepb.HashRange) *shard.Replica {
	return c.addReplica(c.t.Context(), nodeindex.New(c.schema), hashRange)
}

// addReplica returns a replica of index, whose background work runs under ctx.
func (c *testCluster) addReplica(
	ctx context.Context, index *nodeindex.Index, hashRange *seguepb.HashRange,
) *shard.Replica {
	replica, err := index.NewReplica(ctx, shard.Config{
		Schema: c.schema, Shard: &seguepb.Shard{Id: uint32(len(c.indexes) + 1), Range: hashRange},
		Codecs: testCodecs, Files: c, Codebooks: c.codebooks, Views: c.views, SpillCache: c.cache,
	})
	require.NoError(c.t, err)
	c.t.Cleanup(replica.Close)
	c.indexes[replica] = index
	return replica
}

func (c *testCluster) updateIndex(replica *shard.Replica) {
	assert.NoError(c.t, c.indexes[replica].Update(c.t.Context(), replica))
}

func (c *testCluster) getLatest() records     { return c.history[len(c.history)-1] }
func (c *testCluster) getEndSequence() uint64 { return uint64(len(c.chunks)) }

func (c *testCluster) loadRecords(replica *shard.Replica, loaded records) {
	require.NoError(c.t, replica.LoadManifest(c.t.Context(), loaded.collection, loaded.manifest))
}

// applyLog applies the chunks below endSequence.
func (c *testCluster) applyLog(replica *shard.Replica, endSequence uint64) {
	for sequence := replica.GetEndSequence(); sequence < endSequence; sequence++ {
		require.NoError(c.t, replica.Apply(c.chunks[sequence]))
	}
}

// loadLatest returns a new replica that has caught up.
func (c *testCluster) loadLatest(hashRange *seguepb.HashRange) *shard.Replica {
	replica := c.newReplica(hashRange)
	c.loadRecords(replica, c.getLatest())
	c.applyLog(replica, c.getEndSequence())
	return replica
}

func (c *testCluster) hasStringKeys() bool {
	return schema.FindPrimaryKey(c.schema).GetType() == seguepb.DataType_DATA_TYPE_STRING
}

// formatKey returns a key as filter text. String keys sort like their numbers.
func (c *testCluster) formatKey(key int) string {
	if c.hasStringKeys() {
		return fmt.Sprintf("'%08d'", key)
	}
	return fmt.Sprint(key)
}

func (c *testCluster) encodeKey(key int) []byte {
	if c.hasStringKeys() {
		return fmt.Appendf(nil, "%08d", key)
	}
	return column.Cast[byte]([]int64{int64(key)})
}

func (c *testCluster) makeBatch(rows []storedRow) column.Batch {
	batch := schema.NewBatch(c.schema)
	for _, row := range rows {
		batch[0].Append(c.encodeKey(row.key))
		batch[1].AppendInt64(int64(row.serial))
		if label := makeLabel(row.serial); label != "" {
			batch[2].Append([]byte(label + c.labelSuffix))
		} else {
			batch[2].AppendNull()
		}
		batch[3].Append(column.Cast[byte](makeVector(row.serial)))
		// A test may add nullable fields.
		for index := 4; index < len(batch); index++ {
			c.appendAddedValue(&batch[index], row.serial)
		}
	}
	return batch
}

type testWrite struct {
	operation record.Operation
	keys      []int
}

func makeKeyRange(first, end int) (keys []int) {
	for key := first; key < end; key++ {
		keys = append(keys, key)
	}
	return keys
}

// writeChunk appends one chunk with a record for each write.
func (c *testCluster) writeChunk(writes ...testWrite) {
	sequence := c.getEndSequence()
	chunk := wal.Batch{EndSequence: sequence + 1}
	var rows []storedRow
	for _, write := range writes {
		first := len(rows)
		for _, key := range write.keys {
			c.lastSerial++
			rows = append(rows, storedRow{key, c.lastSerial, schema.MakePosition(sequence, len(rows))})
			if write.operation == record.Delete {
				rows[len(rows)-1].serial = -1
			}
		}
		mutation := record.Mutation{Operation: write.operation, Rows: c.makeBatch(rows[first:])}
		if write.operation == record.Delete {
			mutation.Rows = mutation.Rows[:1]
		}
		data, err := testCodecs.Records[c.version-1].Encode(c.schema, mutation)
		require.NoError(c.t, err)
		chunk.Entries = append(
			chunk.Entries,
			wal.Entry{Position: rows[first].position, RowCount: len(write.keys), Version: c.version, Data: data},
		)
	}
	c.chunks, c.writes = append(c.chunks, chunk), append(c.writes, rows)
}

// getLastWrites returns the last write of each key in the chunks [first, end), in key order.
func (c *testCluster) getLastWrites(first, end uint64) []storedRow {
	last := map[int]storedRow{}
	for _, rows := range c.writes[first:end] {
		for _, row := range rows {
			last[row.key] = row
		}
	}
	return slices.SortedFunc(maps.Values(last), func(left, right storedRow) int { return left.key - right.key })
}

func isDelete(row storedRow) bool { return row.serial < 0 }

func (c *testCluster) storeFile(kind format.Kind, version format.Version, data []byte) *seguepb.FileReference {
	c.lastFileID++
	key := fmt.Sprintf("data/%d", c.lastFileID)
	require.NoError(c.t, objstore.Create(c.t.Context(), c.store, key, data, nil))
	return catalog.NewFileReference(key, kind, version, data)
}

func (c *testCluster) sortRowsByList(rows []storedRow) []storedRow {
	lists, listsBySerial := make([]uint32, len(rows)), map[int]int{}
	c.codebook.Assign(column.NewVectors(column.Cast[float32](c.makeBatch(rows)[3].Data), testDimension), 0, lists)
	for index, row := range rows {
		listsBySerial[row.serial] = int(lists[index])
	}
	return slices.SortedStableFunc(slices.Values(rows), func(left, right storedRow) int {
		return listsBySerial[left.serial] - listsBySerial[right.serial]
	})
}

func (c *testCluster) storeSegment(rows []storedRow, appliedSequence uint64) *seguepb.Segment {
	if c.sortsByList {
		rows = c.sortRowsByList(rows)
	}
	batch := append(c.makeBatch(rows), column.Column{FieldID: schema.PositionFieldID, Width: 8})
	for _, row := range rows {
		batch.Find(schema.PositionFieldID).AppendInt64(int64(row.position))
	}
	result := &seguepb.Segment{
		Id:                     fmt.Sprint("segment", c.lastFileID),
		RowCount:               uint64(len(rows)),
		DeletesAppliedSequence: appliedSequence,
		Range:                  wholeRange,
	}
	c.segmentRows[result.Id] = rows
	files, err := testCodecs.Segments[c.version-1].Encode(c.schema, batch)
	require.NoError(c.t, err)
	for _, file := range files {
		result.Files = append(result.Files, c.storeFile(format.KindSegment, c.version, file.Data))
	}
	if c.codebook != nil {
		input := rabitq.BuildInput{
			Codebook: c.codebook.Codebook,
			Vectors:  column.NewVectors(column.Cast[float32](batch[3].Data), testDimension),
			Lists:    make([]uint32, len(rows)),
		}
		c.codebook.Assign(input.Vectors, 0, input.Lists)
		data, err := testCodecs.Indexes[c.version-1].Encode(input)
		require.NoError(c.t, err)
		active := schema.FindActiveCodebook(c.getLatest().collection, vectorFieldID)
		result.Indexes = []*seguepb.IndexReference{
			{FieldId: vectorFieldID, CodebookId: active.GetId(), File: c.storeFile(format.KindIndex, c.version, data)},
		}
	}
	return result
}

// commit appends a revision, and drops the tombstone files that no segment needs.
func (c *testCluster) commit(modify func(*seguepb.CollectionRecord, *seguepb.ShardContents)) records {
	next := records{proto.CloneOf(c.getLatest().collection), proto.CloneOf(c.getLatest().manifest)}
	next.collection.Header = &seguepb.RecordHeader{Revision: uint64(len(c.history))}
	next.manifest.Header = next.collection.Header
	contents := next.manifest.Contents
	modify(next.collection, contents)
	contents.TombstoneFiles = slices.DeleteFunc(contents.TombstoneFiles, func(file *seguepb.TombstoneFile) bool {
		return !slices.ContainsFunc(
			contents.Segments,
			func(s *seguepb.Segment) bool { return s.DeletesAppliedSequence < file.EndSequence },
		)
	})
	c.history = append(c.history, next)
	return next
}

func (c *testCluster) flushLog(endSequence uint64) records {
	return c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) {
		writes := c.getLastWrites(contents.FlushSequence, endSequence)
		contents.FlushSequence = endSequence
		if rows := slices.DeleteFunc(slices.Clone(writes), isDelete); len(rows) > 0 {
			contents.Segments = append(contents.Segments, c.storeSegment(rows, endSequence))
		}
		set := tombstone.Set{Keys: schema.NewBatch(c.schema)[0]}
		for _, write := range writes {
			set.Keys.Append(c.encodeKey(write.key))
			set.Positions = append(set.Positions, write.position)
		}
		if len(writes) > 0 {
			file := c.storeFile(format.KindTombstone, c.version, testCodecs.Tombstones[c.version-1].Encode(set))
			contents.TombstoneFiles = append(
				contents.TombstoneFiles,
				&seguepb.TombstoneFile{File: file, EndSequence: endSequence, TombstoneCount: uint64(len(writes))},
			)
		}
	})
}

// compactSegments rewrites the selected segments into at most two. It applies the deletes below
// plannedSequence only, like a task during which flushes committed.
func (c *testCluster) compactSegments(plannedSequence uint64, isSelected func() bool) records {
	return c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) {
		live := map[schema.Position]bool{}
		for _, row := range c.getLastWrites(1, plannedSequence) {
			live[row.position] = true
		}
		var outputs [2][]storedRow
		contents.Segments = slices.DeleteFunc(contents.Segments, func(input *seguepb.Segment) bool {
			if input.DeletesAppliedSequence > plannedSequence || !isSelected() {
				return false
			}
			for _, row := range c.segmentRows[input.Id] {
				if live[row.position] {
					outputs[row.serial%2] = append(outputs[row.serial%2], row)
				}
			}
			return true
		})
		for _, rows := range outputs {
			if len(rows) > 0 {
				contents.Segments = append(contents.Segments, c.storeSegment(rows, plannedSequence))
			}
		}
	})
}

func (c *testCluster) trainCodebook(rowCount int) records {
	return c.trainCodebookForMetric(rowCount, seguepb.Metric_METRIC_L2)
}

func (c *testCluster) trainCodebookForMetric(rowCount int, metric seguepb.Metric) records {
	var sample []float32
	for serial := range rowCount {
		sample = append(sample, makeVector(-serial)...)
	}
	var err error
	c.codebook, err = ivf.Train(c.t.Context(), sample, ivf.TrainConfig{
		Dimension:          testDimension,
		Metric:             metric,
		CollectionRowCount: rowCount,
		Seed:               uint64(len(c.history)),
		Parallelism:        1,
	})
	require.NoError(c.t, err)
	return c.commit(func(collection *seguepb.CollectionRecord, _ *seguepb.ShardContents) {
		for _, reference := range collection.Codebooks {
			reference.Active = false
		}
		collection.Codebooks = append(collection.Codebooks, &seguepb.CodebookReference{
			Id: uint64(len(c.history)), FieldId: vectorFieldID, Active: true,
			File: c.storeFile(format.KindCodebook, codebook.Version, codebook.Encode(c.codebook.Codebook)),
		})
	})
}
