package maintenance

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// requireReplayUnderFault repairs a lost segment whose rows the log has, after a call of injectFault.
func requireReplayUnderFault(t *testing.T, injectFault func(c *testCluster)) {
	runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 4 << 10}, func(t *testing.T, c *testCluster) {
		c.writeDeletes()
		c.writeChunk(1, makeKeys(500, 200), record.Upsert)
		c.compact(1)
		time.Sleep(settleDelay)
		merged := c.getContents(1, 1).GetSegments()
		c.replaceObject(merged[len(merged)-1].GetFiles()[0].GetKey(), nil)
		injectFault(c)
		require.Len(t, c.repair().GetRepaired(), 1)
		requireVectors(t, c.expected[1], searchAllRows(t.Context(), c.loadReplica(nil, c.newCache(t.TempDir()), 1)))
	})
}

func TestDamagedResponseForEachChunkCostsARepairNoRow(t *testing.T) {
	var mutex sync.Mutex
	damagedKeys := map[string]bool{}
	requireReplayUnderFault(t, func(c *testCluster) {
		c.leaderStore.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
			mutex.Lock()
			defer mutex.Unlock()
			intact, _, err := c.store.Get(ctx, request.Key)
			isFirstGet := request.Method == "GET" && err == nil && !damagedKeys[request.Key]
			if isFirstGet && strings.HasPrefix(request.Key, catalog.LogsPrefix) {
				damagedKeys[request.Key] = true
				c.corruptObject(request.Key)
				defer c.replaceObject(request.Key, intact)
			}
			return apply()
		})
	})
	require.NotEmpty(t, damagedKeys)
}

// damagedInputWorker reports a corrupt input in the first two tasks that repeat a part of a merged segment.
type damagedInputWorker struct {
	seguepb.WorkerServer
	replayCount atomic.Int32
}

func (w *damagedInputWorker) RunTask(ctx context.Context, task *seguepb.Task) (*seguepb.TaskResult, error) {
	if task.GetFlush().GetOmitsStoredRows() && w.replayCount.Add(1) <= 2 {
		err := format.NewCorruptError(format.KindChunk, "the checksum is %08x", w.replayCount.Load())
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return w.WorkerServer.RunTask(ctx, task)
}

func TestDamagedResponseToAWorkerCostsARepairNoRow(t *testing.T) {
	worker := &damagedInputWorker{}
	requireReplayUnderFault(t, func(c *testCluster) {
		c.change(func() { worker.WorkerServer, c.realWorker = c.realWorker, worker })
	})
	require.Greater(t, worker.replayCount.Load(), int32(2))
}
