package worker

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

func (f *fixture) requireFailure(ctx context.Context, task *seguepb.Task, expected error, code codes.Code) {
	f.t.Helper()
	result, err := f.worker.RunTask(ctx, task)
	require.Nil(f.t, result)
	require.ErrorIs(f.t, err, expected)
	require.Equal(f.t, code, status.Code(err))
}

func TestNoNewFormatIsWrittenBeforeTheGateIsCommitted(t *testing.T) {
	f := newFixture(t, 1, columnartest.NewSmallSchema(4))
	f.appendRecord(record.Insert, 10, 100)
	f.template.WriteGeneration = 2
	for _, state := range []seguepb.GateState{gate.Open, gate.Proposed, gate.Armed} {
		f.storeGate(&seguepb.Gate{State: state, Generation: 1, TargetGeneration: 2})
		f.requireFailure(t.Context(), f.newFlushTask(), gate.ErrRefused, codes.FailedPrecondition)
	}
	require.Zero(t, f.transfers.byteCount.Load())
	f.storeGate(gate.New(2))
	f.commitFlush()
}

func TestANodeRefusesAFormatForWhichItHasNoCodec(t *testing.T) {
	f := newFixture(t, 1, columnartest.NewSmallSchema(4))
	f.template.WriteGeneration = 2
	for range 10 {
		f.appendRecord(record.Insert, 10, 100)
	}
	flushTask := f.newFlushTask()
	f.commitFlush()
	f.transfers.byteCount.Store(0)
	f.worker.env.Codecs = codec.Set{
		Segments:   allCodecs.Segments[:1],
		Records:    allCodecs.Records[:1],
		Indexes:    allCodecs.Indexes[:1],
		Tombstones: allCodecs.Tombstones[:1],
	}
	// With write generation 1, the unsupported versions are those of the records and the input segment.
	for _, generation := range []uint32{0, 1, 2, 3} {
		for _, task := range []*seguepb.Task{flushTask, f.newRewriteTask()} {
			task.WriteGeneration = generation
			f.requireFailure(t.Context(), task, format.ErrUnsupportedVersion, codes.FailedPrecondition)
		}
	}
	require.Zero(t, f.transfers.byteCount.Load())
}

func TestANodeRefusesAnInvalidTaskOrAnotherRolesTask(t *testing.T) {
	f := newFlushedFixture(t, 4, 10)
	for _, damage := range []func(*seguepb.Task){
		func(task *seguepb.Task) { task.AttemptId = "" },
		func(task *seguepb.Task) { task.AttemptId = "a/b" },
		func(task *seguepb.Task) { task.Collection.Schema = nil },
		func(task *seguepb.Task) { task.Shard = nil },
		func(task *seguepb.Task) { task.GetFlush().EndSequence = 0 },
		func(task *seguepb.Task) { task.Operation = &seguepb.Task_Train{Train: &seguepb.TrainTask{FieldId: 1}} },
	} {
		task := f.newFlushTask()
		damage(task)
		f.requireFailure(t.Context(), task, ErrInvalidTask, codes.InvalidArgument)
	}
	f.worker.env.Registration.Capabilities = []string{node.CapabilityLog, node.CapabilityFlush}
	f.requireFailure(t.Context(), f.newRewriteTask(), ErrMissingCapability, codes.FailedPrecondition)
	f.requireFailure(t.Context(), f.newTask(), ErrMissingCapability, codes.FailedPrecondition)
}

func TestADamagedOrMissingInputFailsTheTask(t *testing.T) {
	f := newFlushedFixture(t, 4, 200)
	f.commitCodebook(embeddingFieldID, 5000)
	f.commitRewrite(0)
	f.appendRecord(record.Delete, 5, 100)
	f.template.Inputs.TombstoneFiles = nil
	f.commitFlush()
	for _, file := range catalog.ListFiles(f.template.GetInputs()) {
		intact := f.readFile(file)
		require.NoError(t, f.store.Delete(t.Context(), file.GetKey()))
		f.requireFailure(t.Context(), f.newRewriteTask(), objstore.ErrNotFound, codes.NotFound)
		damaged := slices.Clone(intact)
		damaged[len(damaged)/2] ^= 1
		etag, err := f.store.Put(t.Context(), file.GetKey(), damaged, objstore.PutOptions{})
		require.NoError(t, err)
		f.requireFailure(t.Context(), f.newRewriteTask(), format.ErrCorrupt, codes.DataLoss)
		_, err = f.store.Put(t.Context(), file.GetKey(), intact, objstore.PutOptions{IfMatch: etag})
		require.NoError(t, err)
	}
	task := f.newRewriteTask()
	task.Inputs.Segments[0].RowCount--
	f.requireFailure(t.Context(), task, format.ErrCorrupt, codes.DataLoss)
}

func TestAFailedOrAmbiguousUploadIsNeverASuccess(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newFlushedFixture(t, 4, 500)
		f.template.WriteGeneration, f.template.TargetSegmentBytes = 2, 8<<10
		task := f.newRewriteTask()
		result := f.runTask(task)
		require.Greater(t, len(result.GetSegments()), uploadDepth)
		for _, stored := range result.GetSegments() {
			suffix := strings.TrimPrefix(
				stored.GetFiles()[0].GetKey(),
				catalog.FormatDataKey(7, task.GetAttemptId(), ""),
			)
			for _, isApplied := range []bool{false, true} {
				f.store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
					if request.Method != "PUT" || !strings.HasSuffix(request.Key, "-"+suffix) ||
						strings.Contains(request.Key, task.GetAttemptId()) {
						return apply()
					}
					if isApplied {
						_ = apply()
					}
					return errors.New("connection reset")
				})
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				f.requireFailure(ctx, f.newRewriteTask(), context.DeadlineExceeded, codes.DeadlineExceeded)
				cancel()
			}
		}
		repeated, err := f.worker.RunTask(t.Context(), task)
		require.NoError(t, err, "the attempt's keys hold identical bytes")
		require.EqualExportedValues(t, result, repeated)
		// The attempt's keys hold other bytes than this task writes.
		task.TargetSegmentBytes *= 2
		f.requireFailure(t.Context(), task, objstore.ErrPreconditionFailed, codes.AlreadyExists)
	})
}

func TestAnUploadWhoseResponseIsLostIsConfirmedByReadingItBack(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newFixture(t, 1, columnartest.NewSmallSchema(4))
		f.template.TargetSegmentBytes = 4 << 10
		var attemptedKeys sync.Map
		f.store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			err := apply()
			if _, isRetry := attemptedKeys.LoadOrStore(request.Key, true); !isRetry {
				return errors.New("connection reset")
			}
			return err
		})
		f.appendRecord(record.Insert, 500, 1000)
		f.commitFlush()
		f.requireModelRows()
	})
}

func TestAFlushDoesNotWaitForBackgroundWorkAndADrainCancelsIt(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := newFlushedFixture(t, 4, 200)
		f.commitCodebook(embeddingFieldID, 5000)
		f.setPacer(func(ctx context.Context, _ int) error {
			<-ctx.Done()
			return ctx.Err()
		})
		rewriteTask, rewriteErrors := f.newRewriteTask(), make(chan error, 1)
		go func() {
			_, err := f.worker.RunTask(t.Context(), rewriteTask)
			rewriteErrors <- err
		}()
		synctest.Wait()
		f.requireFailure(t.Context(), f.newRewriteTask(), ErrBusy, codes.ResourceExhausted)
		for range cap(f.worker.background.threads.slots) {
			f.worker.background.threads.slots <- struct{}{}
		}
		f.appendRecord(record.Insert, 10, 100)
		require.Len(t, f.commitFlush().GetSegments()[0].GetIndexes(), 1)

		drained, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, f.worker.Run(drained))
		require.Equal(t, codes.Unavailable, status.Code(<-rewriteErrors))
		f.requireFailure(t.Context(), f.newFlushTask(), ErrDraining, codes.Unavailable)
	})
}

func TestAFlushReadsChunksFromTheBucketWhenTheLogHasNoOwner(t *testing.T) {
	f := newFixture(t, 1, columnartest.NewSmallSchema(4))
	for index := range 9 {
		f.appendRecord(record.Operation(1+index%3), 20, 60)
	}
	for _, entry := range f.log.entries {
		sequence, hashRange := entry.Position.Sequence(), f.template.GetShard().GetRange()
		// The rows of another collection put the entry at the position that the model has.
		precedingRowCount := uint32(entry.Position - schema.MakePosition(sequence, 0))
		data, _ := chunk.EncodeData(chunk.Identity{Sequence: sequence}, nil, []*seguepb.LogRecord{
			{
				CollectionId: 6,
				Range:        hashRange,
				RowCount:     precedingRowCount,
				Version:      1,
				Data:         []byte("other collection"),
			},
			{
				CollectionId: 7,
				Range:        hashRange,
				RowCount:     uint32(entry.RowCount),
				Version:      entry.Version,
				Data:         entry.Data,
			},
		})
		require.NoError(t, objstore.Create(t.Context(), f.store, catalog.FormatChunkKey(0, sequence), data, nil))
	}
	env := f.worker.env
	env.Log, env.Metrics = wal.NewClient(
		wal.ClientConfig{Store: f.store, Catalog: env.Catalog, Logger: env.Logger},
	), prometheus.NewRegistry()
	defer env.Log.Close()
	component, err := New(env, Config{})
	require.NoError(t, err)
	f.worker = component.(*worker)
	f.commitFlush()
	f.requireModelRows()
}

// BenchmarkTask measures a flush and a conversion of 100,000 128-d rows with 4 threads and a store in memory.
func BenchmarkTask(b *testing.B) {
	const rowCount = 100_000
	f := newFlushedFixture(b, 128, 50_000)
	f.commitCodebook(embeddingFieldID, 10_000_000)
	b.Logf("list count: %d", f.template.GetCollection().GetCodebooks()[0].GetListCount())
	f.template.Inputs.Segments = nil
	for range rowCount / 1000 {
		f.appendRecord(record.Insert, 1000, distinctKeyCount)
	}
	flushTask := f.newFlushTask()
	f.commitFlush()
	f.template.WriteGeneration = 2
	f.transfers.Store = discardingStore{f.store}
	for name, task := range map[string]*seguepb.Task{"flush": flushTask, "conversion": f.newRewriteTask()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := f.worker.RunTask(b.Context(), task)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.N*rowCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}

type discardingStore struct{ objstore.Store }

func (discardingStore) Put(context.Context, string, []byte, objstore.PutOptions) (string, error) {
	return "", nil
}

func TestOnlyAWorkerWithoutClientsUsesEveryProcessor(t *testing.T) {
	for capability, expectedCount := range map[string]int{node.CapabilityIndex: 8, node.CapabilityLog: 4} {
		env := &node.Env{Registration: &seguepb.NodeRegistration{Capabilities: []string{capability}}}
		require.Equal(t, expectedCount, getDefaultThreadCount(env, 8), capability)
	}
}
