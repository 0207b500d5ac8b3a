package worker

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const embeddingFieldID, thumbnailFieldID = 100, 102

var allCodecs = allcodecs.NewSet()

// memoryLog has one record per chunk.
type memoryLog struct {
	entries        []wal.Entry
	end, trimPoint uint64
}

func (l *memoryLog) ReadRange(
	_ context.Context,
	_ wal.Selector,
	from, end uint64,
	deliver func(wal.Batch) error,
) error {
	if from < min(end, l.trimPoint) {
		return &wal.TrimmedError{Sequence: from, TrimPoint: l.trimPoint}
	}
	return deliver(
		wal.Batch{EndSequence: end, Entries: slices.DeleteFunc(slices.Clone(l.entries), func(entry wal.Entry) bool {
			return entry.Position.Sequence() < from || entry.Position.Sequence() >= end
		})},
	)
}

// countingStore counts the bytes that are read and written.
type countingStore struct {
	objstore.Store
	byteCount atomic.Int64
}

func (s *countingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	s.byteCount.Add(int64(len(buffer)))
	return s.Store.GetRange(ctx, key, offset, buffer)
}

func (s *countingStore) Put(ctx context.Context, key string, data []byte, options objstore.PutOptions) (string, error) {
	s.byteCount.Add(int64(len(data)))
	return s.Store.Put(ctx, key, data, options)
}

// fixture is a worker, a shard that it maintains, and a model of the shard's live rows.
type fixture struct {
	t              testing.TB
	random         *rand.Rand
	store          *objstore.Memory
	transfers      *countingStore
	pacedBytes     atomic.Int64
	cacheDirectory string
	log            *memoryLog
	worker         *worker
	// template has the collection, the shard and its current contents.
	template *seguepb.Task
	// liveRows maps a key to the text of its row and position.
	liveRows map[string]string
}

func newFixture(t testing.TB, seed int, collectionSchema *seguepb.Schema) *fixture {
	f := &fixture{
		t: t, random: columnartest.NewRandom(seed), store: objstore.NewMemory(), cacheDirectory: t.TempDir(),
		log: &memoryLog{end: 1}, liveRows: map[string]string{},
		template: &seguepb.Task{
			Collection:      &seguepb.CollectionRecord{Id: 7, Schema: collectionSchema},
			WriteGeneration: 1,
			Shard: &seguepb.Shard{
				Id:    1,
				Range: &seguepb.HashRange{End: schema.HashSpace},
			},
			Inputs: &seguepb.ShardContents{FlushSequence: 1},
		},
	}
	f.transfers = &countingStore{Store: f.store}
	env := &node.Env{
		Registration: &seguepb.NodeRegistration{
			Capabilities: []string{node.CapabilityFlush, node.CapabilityCompact, node.CapabilityIndex},
		},
		Logger: slog.New(
			slog.DiscardHandler,
		),
		Store:   f.transfers,
		Catalog: catalog.New(f.store.NewClient()),
		Codecs:  allCodecs,
	}
	var err error
	env.Cache, err = filecache.New(f.cacheDirectory, env.Store, env.Logger)
	require.NoError(t, err)
	f.worker = newWorker(env, Config{ThreadCount: 4, MaxTaskCount: 1})
	f.worker.log = f.log
	f.setPacer(func(_ context.Context, byteCount int) error {
		f.pacedBytes.Add(int64(byteCount))
		return nil
	})
	f.storeGate(gate.New(2))
	env.Gate = gate.NewKeeper(env.Catalog, 2)
	return f
}

func (f *fixture) setPacer(pacer objstore.Pacer) {
	f.worker.newPacer = func(bool) objstore.Pacer { return pacer }
}

func (f *fixture) storeGate(state *seguepb.Gate) {
	_, err := f.worker.env.Catalog.UpdateCluster(f.t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.Gate = state
		return nil
	})
	require.NoError(f.t, err)
}

func (f *fixture) getSchema() *seguepb.Schema { return f.template.GetCollection().GetSchema() }

// appendRecord logs rowCount random rows, in a random record version, whose keys are below keyCount.
func (f *fixture) appendRecord(operation record.Operation, rowCount, keyCount int) {
	rows := columnartest.FillRows(f.random, f.getSchema(), record.NewBatch(f.getSchema(), operation), rowCount)
	rows[0] = schema.NewColumn(schema.FindPrimaryKey(f.getSchema()))
	positions, start := column.Column{
		FieldID: schema.PositionFieldID,
		Width:   8,
	}, schema.MakePosition(
		f.log.end,
		1+f.random.IntN(100),
	)
	for row := range rowCount {
		rows[0].Append(fmt.Appendf(nil, "%08d", f.random.IntN(keyCount)))
		positions.AppendInt64(int64(start) + int64(row))
	}
	recordCodec := allCodecs.Records[f.random.IntN(2)]
	data, err := recordCodec.Encode(f.getSchema(), record.Mutation{Operation: operation, Rows: rows})
	require.NoError(f.t, err)
	f.log.entries = append(
		f.log.entries,
		wal.Entry{Position: start, RowCount: rowCount, Version: recordCodec.Version(), Data: data},
	)
	f.log.end++
	for row, text := range columnartest.FormatRows(append(rows, positions)) {
		if key := string(rows[0].Bytes(row)); operation == record.Delete {
			delete(f.liveRows, key)
		} else {
			f.liveRows[key] = text
		}
	}
}

func (f *fixture) newTask() *seguepb.Task {
	task := proto.CloneOf(f.template)
	task.AttemptId = catalog.NewAttemptID(1)
	return task
}

func (f *fixture) newFlushTask() *seguepb.Task {
	task := f.newTask()
	task.Operation = &seguepb.Task_Flush{Flush: &seguepb.FlushTask{EndSequence: f.log.end}}
	return task
}

func (f *fixture) newRewriteTask() *seguepb.Task {
	task := f.newTask()
	task.Operation = &seguepb.Task_Rewrite{Rewrite: &seguepb.RewriteTask{}}
	return task
}

func (f *fixture) runTask(task *seguepb.Task) *seguepb.TaskResult {
	f.transfers.byteCount.Store(0)
	f.pacedBytes.Store(0)
	result, err := f.worker.RunTask(f.t.Context(), task)
	require.NoError(f.t, err)
	if task.GetFlush() != nil {
		require.Zero(f.t, f.pacedBytes.Load(), "a flush is exempt from the budget")
	} else {
		require.Equal(f.t, f.transfers.byteCount.Load(), f.pacedBytes.Load(), "every other transfer is paced")
	}
	require.Equal(f.t, result.GetInputRowCount(), countRows(result.GetSegments())+result.GetDroppedRowCount())
	for _, file := range catalog.ListFiles(&seguepb.ShardContents{Segments: result.GetSegments(), TombstoneFiles: result.GetTombstoneFiles()}) {
		require.Equal(f.t, format.GetVersion(task.GetWriteGeneration(), format.Kind(file.GetKind())), file.GetVersion())
		_, attemptID, err := catalog.ParseDataKey(file.GetKey())
		require.NoError(f.t, err)
		require.Equal(f.t, task.GetAttemptId(), attemptID)
	}
	return result
}

func countRows(segments []*seguepb.Segment) (rowCount uint64) {
	for _, stored := range segments {
		rowCount += stored.GetRowCount()
	}
	return rowCount
}

func (f *fixture) commitFlush() *seguepb.TaskResult {
	result, contents := f.runTask(f.newFlushTask()), f.template.GetInputs()
	contents.Segments = append(contents.Segments, result.GetSegments()...)
	contents.TombstoneFiles, contents.FlushSequence = append(
		contents.TombstoneFiles,
		result.GetTombstoneFiles()...), f.log.end
	return result
}

// commitRewrite rewrites the segments from index first on.
func (f *fixture) commitRewrite(first int) *seguepb.TaskResult {
	task, contents := f.newRewriteTask(), f.template.GetInputs()
	task.Inputs.Segments = task.Inputs.Segments[first:]
	result := f.runTask(task)
	require.Equal(f.t, countRows(task.GetInputs().GetSegments()), result.GetInputRowCount())
	contents.Segments = append(contents.Segments[:first], result.GetSegments()...)
	return result
}

func (f *fixture) commitTombstoneMerge(keepAll bool) *seguepb.TaskResult {
	task := f.newTask()
	task.Operation = &seguepb.Task_MergeTombstones{MergeTombstones: &seguepb.MergeTombstonesTask{KeepAll: keepAll}}
	result := f.runTask(task)
	require.LessOrEqual(f.t, len(result.GetTombstoneFiles()), 1)
	f.template.Inputs.TombstoneFiles = result.GetTombstoneFiles()
	return result
}

// commitCodebook trains a codebook for a collection of collectionRowCount rows and activates it.
func (f *fixture) commitCodebook(fieldID uint32, collectionRowCount uint64) {
	collection := f.template.GetCollection()
	schema.FindField(f.getSchema(), fieldID).Metric = seguepb.Metric_METRIC_L2
	task := f.newTask()
	task.Operation = &seguepb.Task_Train{Train: &seguepb.TrainTask{
		FieldId:            fieldID,
		CodebookId:         uint64(len(collection.GetCodebooks()) + 1),
		CollectionRowCount: collectionRowCount,
	}}
	trained := f.runTask(task).GetCodebook()
	if previous := schema.FindActiveCodebook(collection, fieldID); previous != nil {
		previous.Active = false
	}
	trained.Active = true
	collection.Codebooks = append(collection.Codebooks, trained)
}

func (f *fixture) readFile(reference *seguepb.FileReference) []byte {
	data, _, err := f.store.Get(f.t.Context(), reference.GetKey())
	require.NoError(f.t, err)
	require.True(
		f.t,
		proto.Equal(
			reference,
			catalog.NewFileReference(
				reference.GetKey(),
				format.Kind(reference.GetKind()),
				reference.GetVersion(),
				data,
			),
		),
	)
	return data
}

func (f *fixture) readSegment(stored *seguepb.Segment) column.Batch {
	var files [][]byte
	for _, file := range stored.GetFiles() {
		files = append(files, f.readFile(file))
	}
	reader, err := allCodecs.Segments[stored.GetFiles()[0].GetVersion()-1].Open(f.getSchema(), files)
	require.NoError(f.t, err)
	require.EqualValues(f.t, stored.GetRowCount(), reader.RowCount())
	rows := segment.NewBatch(f.getSchema())
	for index := range rows {
		if columnar.IsVectorField(f.getSchema(), rows[index].FieldID) {
			values, err := reader.ReadVectorRange(rows[index].FieldID, 0, reader.RowCount())
			require.NoError(f.t, err)
			rows[index].Data = column.Cast[byte](values)
		} else {
			rows[index], err = reader.ReadColumn(rows[index].FieldID)
			require.NoError(f.t, err)
		}
	}
	return rows
}

func (f *fixture) readLists(reference *seguepb.IndexReference) ([]uint32, *ivf.Codebook) {
	decoded, err := codebook.Decode(
		f.readFile(f.template.GetCollection().GetCodebooks()[reference.GetCodebookId()-1].GetFile()),
	)
	require.NoError(f.t, err)
	opened, err := allCodecs.Indexes[reference.GetFile().GetVersion()-1].Open(f.readFile(reference.GetFile()), decoded)
	require.NoError(f.t, err)
	return opened.AppendLists(nil), ivf.NewCodebook(decoded)
}

// requireModelRows checks that the contents have exactly the model's rows of the shard. Like a replica,
// it applies a tombstone file only to the segments that state that they need it.
func (f *fixture) requireModelRows() {
	isInShard := func(key string) bool {
		return schema.ContainsHash(f.template.GetShard().GetRange(), schema.HashKey([]byte(key)))
	}
	var actual []string
	for _, stored := range f.template.GetInputs().GetSegments() {
		latestPositions := map[string]schema.Position{}
		for _, file := range f.template.GetInputs().GetTombstoneFiles() {
			if stored.GetDeletesAppliedSequence() >= file.GetEndSequence() {
				continue
			}
			set, err := allCodecs.Tombstones[file.GetFile().GetVersion()-1].Decode(f.readFile(file.GetFile()))
			require.NoError(f.t, err)
			for row, position := range set.Positions {
				key := string(set.Keys.Bytes(row))
				latestPositions[key] = max(latestPositions[key], position)
			}
		}
		rows := f.readSegment(stored)
		for row, text := range columnartest.FormatRows(rows) {
			if key := string(
				rows.Keys().Bytes(row),
			); isInShard(key) &&
				schema.Position(rows[len(rows)-1].Int64(row)) >= latestPositions[key] {
				actual = append(actual, text)
			}
		}
	}
	maps.DeleteFunc(f.liveRows, func(key, _ string) bool { return !isInShard(key) })
	require.Equal(f.t, slices.Sorted(maps.Values(f.liveRows)), slices.Sorted(slices.Values(actual)))
}

// replaceIndex gives a segment an index of version 1 with the given lists.
func (f *fixture) replaceIndex(stored *seguepb.Segment, trained *ivf.Codebook, lists []uint32) {
	vectors := column.NewVectors(
		column.Cast[float32](f.readSegment(stored).Find(embeddingFieldID).Data),
		trained.Dimension(),
	)
	data, err := allCodecs.Indexes[0].Encode(
		rabitq.BuildInput{Codebook: trained.Codebook, Vectors: vectors, Lists: lists},
	)
	require.NoError(f.t, err)
	require.NoError(f.t, objstore.Create(f.t.Context(), f.store, "replaced.index", data, nil))
	stored.Indexes[0].File = catalog.NewFileReference("replaced.index", format.KindIndex, 1, data)
}
