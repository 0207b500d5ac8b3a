package maintenance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const taskDuration = 100 * time.Millisecond

// testConnection answers the RPCs of one simulated node.
type testConnection struct {
	grpc.ClientConnInterface
	cluster *testCluster
	nodeID  string
}

func (n testConnection) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	c := n.cluster
	if file, isRestore := request.(*seguepb.FileReference); isRestore {
		return c.restoreCachedFile(file)
	}
	c.mutex.Lock()
	isPaused, intercept, realWorker := !c.nodes[n.nodeID].pausedAt.IsZero(), c.interceptTask, c.realWorker
	task, isTask := request.(*seguepb.Task)
	if isTask {
		c.tasks, c.taskNodeIDs = append(c.tasks, task), append(c.taskNodeIDs, n.nodeID)
	} else if !isPaused {
		for _, file := range request.(*seguepb.PrefetchRequest).GetFiles() {
			c.prefetched[file.GetKey()] = true
		}
	}
	c.mutex.Unlock()
	if isPaused {
		<-ctx.Done()
	}
	if !syncutil.Sleep(ctx, taskDuration) {
		return status.FromContextError(ctx.Err()).Err()
	}
	if !isTask {
		return c.checkPrefetchedFiles(ctx, n.nodeID, request.(*seguepb.PrefetchRequest))
	}
	result := response.(*seguepb.TaskResult)
	if realWorker != nil {
		realResult, err := realWorker.RunTask(ctx, task)
		proto.Merge(result, realResult)
		return err
	}
	if err := c.runTask(ctx, task, result); err != nil {
		return status.Error(codes.DataLoss, err.Error())
	}
	if intercept != nil {
		return intercept(ctx, task, result)
	}
	return nil
}

func (c *testCluster) readLog(
	collectionID uint64,
	shard *seguepb.Shard,
	fromSequence, endSequence uint64,
) (rows []testRow, tombstones map[uint64]uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	tombstones = map[uint64]uint64{}
	for _, chunk := range c.chunks[fromSequence-1 : min(endSequence-1, uint64(len(c.chunks)))] {
		if chunk.collectionID != collectionID {
			continue
		}
		for _, row := range selectInRange(chunk.rows, shard.GetRange()) {
			if tombstones[row.key] = row.position; !chunk.isDelete {
				rows = append(rows, row)
			}
		}
	}
	return rows, tombstones
}

func (c *testCluster) readContents(
	ctx context.Context,
	contents *seguepb.ShardContents,
) (rows []testRow, tombstones map[uint64]uint64, err error) {
	tombstones = map[uint64]uint64{}
	for _, file := range catalog.ListFiles(contents) {
		data, _, err := c.store.Get(ctx, file.GetKey())
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", file.GetKey(), err)
		}
		switch format.Kind(file.GetKind()) {
		case format.KindSegment:
			rows = append(rows, decodeRows(data)...)
		case format.KindTombstone:
			for _, row := range decodeRows(data) {
				tombstones[row.key] = max(tombstones[row.key], row.position)
			}
		}
	}
	return rows, tombstones, nil
}

func selectLive(rows []testRow, tombstones map[uint64]uint64) []testRow {
	return slices.DeleteFunc(slices.Clone(rows), func(row testRow) bool { return row.position < tombstones[row.key] })
}

// taskWriter writes a task's outputs, and keeps the first error.
type taskWriter struct {
	store     objstore.Store
	task      *seguepb.Task
	result    *seguepb.TaskResult
	fileCount int
	err       error
}

func (w *taskWriter) writeFile(kind format.Kind, data []byte) *seguepb.FileReference {
	w.fileCount++
	version := format.GetVersion(w.task.GetWriteGeneration(), kind)
	key := catalog.FormatDataKey(
		w.task.GetCollection().GetId(),
		w.task.GetAttemptId(),
		fmt.Sprintf("%d.%s.v%d", w.fileCount, kind, version),
	)
	if _, err := w.store.Put(context.Background(), key, data, objstore.PutOptions{}); err != nil {
		w.err = err
	}
	return catalog.NewFileReference(key, kind, version, data)
}

func (w *taskWriter) writeRun(rows []testRow, tombstones map[uint64]uint64, appliedSequence uint64) {
	live := selectLive(selectInRange(rows, w.task.GetShard().GetRange()), tombstones)
	w.result.InputRowCount, w.result.DroppedRowCount = uint64(len(rows)), uint64(len(rows)-len(live))
	hashRange := w.task.GetShard().GetRange()
	for _, partition := range schema.BisectRange(hashRange, w.task.GetRewrite().GetPartitionDepth()) {
		w.writeSegments(selectInRange(live, partition), partition, appliedSequence)
	}
}

func (w *taskWriter) writeSegments(rows []testRow, hashRange *seguepb.HashRange, appliedSequence uint64) {
	for part := range slices.Chunk(rows, int(w.task.GetTargetSegmentBytes()/testRowBytes)) {
		segment := &seguepb.Segment{
			Id: fmt.Sprintf(
				"%s-%d",
				w.task.GetAttemptId(),
				w.fileCount,
			),
			RowCount:               uint64(len(part)),
			Range:                  hashRange,
			DeletesAppliedSequence: appliedSequence,
			Files:                  []*seguepb.FileReference{w.writeFile(format.KindSegment, encodeRows(part))},
		}
		if codebook := schema.FindActiveCodebook(w.task.GetCollection(), vectorFieldID); codebook != nil {
			segment.Indexes = []*seguepb.IndexReference{
				{FieldId: vectorFieldID, CodebookId: codebook.GetId(), File: w.writeFile(format.KindIndex, []byte{1})},
			}
		}
		w.result.Segments = append(w.result.Segments, segment)
	}
}

func (w *taskWriter) writeTombstones(tombstones map[uint64]uint64, endSequence uint64) {
	var rows []testRow
	for key, position := range tombstones {
		rows = append(rows, testRow{key, position})
	}
	if len(rows) > 0 {
		w.result.TombstoneFiles = []*seguepb.TombstoneFile{
			{
				File:           w.writeFile(format.KindTombstone, encodeRows(rows)),
				EndSequence:    endSequence,
				TombstoneCount: uint64(len(rows)),
			},
		}
	}
}

func (c *testCluster) runTask(ctx context.Context, task *seguepb.Task, result *seguepb.TaskResult) error {
	writer := &taskWriter{store: c.store, task: task, result: result}
	rows, tombstones, err := c.readContents(ctx, task.GetInputs())
	if err != nil {
		return err
	}
	switch {
	case task.GetFlush() != nil:
		from, end := task.GetInputs().GetFlushSequence(), task.GetFlush().GetEndSequence()
		if c.maxFlushChunkCount != 0 && task.GetFlush().GetMayEndEarly() && from+c.maxFlushChunkCount < end {
			end = from + c.maxFlushChunkCount
			result.EarlyEndSequence = end
		}
		rows, tombstones = c.readLog(task.GetCollection().GetId(), task.GetShard(), from, end)
		writer.writeRun(rows, tombstones, end)
		writer.writeTombstones(tombstones, end)
	case task.GetRewrite() != nil:
		writer.writeRun(rows, tombstones, task.GetInputs().GetFlushSequence())
	case task.GetMergeTombstones() != nil:
		var endSequence uint64
		for _, file := range task.GetInputs().GetTombstoneFiles() {
			endSequence = max(endSequence, file.GetEndSequence())
		}
		writer.writeTombstones(tombstones, endSequence)
	case task.GetTrain() != nil:
		result.Codebook = &seguepb.CodebookReference{
			Id: task.GetTrain().
				GetCodebookId(),
			FieldId:   vectorFieldID,
			ListCount: 16,
			File:      writer.writeFile(format.KindCodebook, []byte{1}),
			Metric:    schema.FindField(task.GetCollection().GetSchema(), vectorFieldID).GetMetric(),
		}
	default:
		for _, file := range task.GetCopy().GetFiles() {
			data, _, err := c.store.Get(ctx, file.GetKey())
			if err != nil {
				return err
			}
			copied := proto.CloneOf(file)
			copied.Key = writer.writeFile(format.KindCodebook, data).GetKey()
			result.Copies = append(result.Copies, copied)
		}
	}
	return writer.err
}

func (c *testCluster) countTasks(matches func(*seguepb.Task) bool) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, task := range c.tasks {
		if matches(task) {
			count++
		}
	}
	return count
}

func isRewrite(task *seguepb.Task) bool { return task.GetRewrite() != nil }

func isFlush(task *seguepb.Task) bool { return task.GetFlush() != nil }

// holdTasks makes the matching tasks wait after they have written their outputs, until release is called.
func (c *testCluster) holdTasks(matches func(*seguepb.Task) bool) (release func()) {
	released := make(chan struct{})
	c.change(func() {
		c.interceptTask = func(ctx context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
			if matches(task) {
				syncutil.SleepOrWake(ctx, time.Hour, released)
			}
			return ctx.Err()
		}
	})
	return func() { close(released) }
}
