package wal

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

func TestLargeBatchFromTheOwnerIsReserved(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		sequence := c.appendValues(strings.Repeat("x", 2*tailReadBytes))
		tailMemory := &c.client.totalTailMemory
		tailMemory.getLimitBytes = func() int64 { return 2 * tailReadBytes }
		// The bucket cannot supply the batch.
		require.NoError(c, c.client.windowLimiter.sectionMemory.weights.Acquire(c.ctx, maxRecordBytes))
		require.NoError(c, c.client.ReadRange(c.ctx, testSelector, sequence, sequence+1, func(Batch) error {
			require.False(c, tailMemory.weights.TryAcquire(1))
			return nil
		}))
	})
}

// appendRandomChunks appends one chunk for each list of record sizes, and returns the records' data and the log's end.
func (c *testCluster) appendRandomChunks(sizesByChunk ...[]int) (values []string, end uint64) {
	random := rand.NewChaCha8([32]byte{})
	for _, sizes := range sizesByChunk {
		var records []Record
		for _, size := range sizes {
			data := make([]byte, size)
			_, _ = random.Read(data)
			values, records = append(values, string(data)), append(records, makeRecords(string(data))...)
		}
		sequence, err := c.client.Append(c.ctx, testLog, records)
		require.NoError(c, err)
		end = sequence + 1
	}
	return values, end
}

// interceptBatches passes each response of ReadTail to visit before it is sent.
func (o *testOwner) interceptBatches(visit func(*seguepb.LogBatch)) {
	o.setRPCInterceptor(func(_ context.Context, _ string, call func() (any, error)) (any, error) {
		response, err := call()
		if batch, isBatch := response.(*seguepb.LogBatch); isBatch && err == nil {
			visit(batch)
		}
		return response, err
	})
}

func TestLargeChunksComeFromTheOwnerInSmallResponses(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		expected, end := c.appendRandomChunks(
			[]int{1}, []int{batchPartBytes, 1, batchPartBytes - 1, tailBatchBytes + 1, 7},
			[]int{tailBatchBytes / 2}, []int{tailBatchBytes/2 + 1}, []int{5 * batchPartBytes}, []int{1},
		)
		c.client.bucketDown.Store(true)
		owner.interceptBatches(
			func(batch *seguepb.LogBatch) { assert.LessOrEqual(c, proto.Size(batch), tailBatchBytes) },
		)
		startTime := time.Now()
		values, err := c.readRange(1, end)
		require.NoError(c, err)
		require.True(c, slices.Equal(expected, values))
		require.Less(c, time.Since(startTime), tailHedgeDelay)
	})
}

func TestReaderWithoutPartsGetsALargeChunkInOneResponse(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		expected, end := c.appendRandomChunks([]int{2 * tailBatchBytes})
		batch, err := owner.ReadTail(c.ctx, &seguepb.ReadTailRequest{
			Log: testLog, Selector: &seguepb.LogSelector{CollectionId: testCollection, Range: fullRange},
			FromSequence: end - 1, EndSequence: end,
		})
		require.NoError(c, err)
		require.True(c, slices.Equal(expected, []string{string(batch.GetRecords()[0].GetData())}))
	})
}

func TestReadTailRequestHasOnlyTheFieldsThatThePreviousReleaseAccepts(t *testing.T) {
	require.Equal(t, 4, (&seguepb.ReadTailRequest{}).ProtoReflect().Descriptor().Fields().Len())
}

func TestBatchWithAnInvalidPartComesFromTheBucket(t *testing.T) {
	for name, changePart := range map[string]func(*seguepb.LogBatch){
		"other term":              func(part *seguepb.LogBatch) { part.FenceSequence++ },
		"other chunk":             func(part *seguepb.LogBatch) { part.FromSequence++ },
		"a response without data": func(part *seguepb.LogBatch) { part.DataPart = nil },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				expected, end := c.appendRandomChunks([]int{5*batchPartBytes + 8})
				owner.interceptBatches(func(batch *seguepb.LogBatch) {
					if len(batch.DataPart) == 8 {
						clear(batch.DataPart)
						changePart(batch)
					}
				})
				readCount := c.countChunkReads()
				values, err := c.readRange(1, end)
				require.NoError(c, err)
				require.True(c, slices.Equal(expected, values))
				require.Positive(c, readCount.Load())
				require.True(c, c.client.totalTailMemory.weights.TryAcquire(maxRecordBytes))
			})
		})
	}
}
