package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// startOwnerOfNumberedChunks returns an owner that has loaded the IDs of putNumberedChunks, half of them from archives.
func (c *testCluster) startOwnerOfNumberedChunks(end uint64, limits Limits) *testOwner {
	c.putNumberedChunks(end)
	c.archiveAndTrim(firstSequence, end/2)
	owner := c.startOwner("a", limits)
	<-owner.findTerm(testLog).resendWindowLoaded
	return owner
}

// handLogOver returns when the successor has loaded the request IDs.
func (c *testCluster) handLogOver(previous, successor *testOwner) {
	c.assignLog(successor, previous, successor)
	<-successor.findTerm(testLog).resendWindowLoaded
	successor.waitUntilActive()
}

func TestResendAfterAHandoverWaitsForNoReadOfAnEarlierChunk(t *testing.T) {
	// The IDs need two parts.
	const end = uint64(transferPartBytes/(2*requestIDBytes) + 100)
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwnerOfNumberedChunks(end, Limits{}), c.addOwner("b", Limits{})
		lastSequence, err := c.resendRequest(1 << 32)
		require.NoError(c, err)
		successor.blockRequests(func(request objstore.Request) bool { return isChunkRequest(request, "GET", end-1) })
		c.assignLog(successor, previous, successor)
		sequence, err := c.resendRequest(1 << 32)
		require.NoError(c, err)
		assert.Equal(c, lastSequence, sequence)
		c.requireDeduplicated(firstSequence, end/2, end-1)
		successor.findTerm(testLog).editRequests(func(table *requestTable) {
			assert.EqualValues(c, end, table.countIDs())
		})
	})
}

func TestSuccessorReadsTheBucketIfTheTransferFails(t *testing.T) {
	for name, interceptTransfer := range map[string]func(ctx context.Context, handle func() (any, error)) error{
		"d58eb88": func(context.Context, func() (any, error)) error { return status.Error(codes.Unimplemented, "") },
		"pause":   func(ctx context.Context, _ func() (any, error)) error { <-ctx.Done(); return ctx.Err() },
		"error after a part": func(_ context.Context, handle func() (any, error)) error {
			_, _ = handle()
			return errInjected
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				previous := c.startOwnerOfNumberedChunks(600, Limits{})
				// The part that precedes the error lacks these IDs.
				previous.findTerm(testLog).editRequests(func(table *requestTable) { table.chunks = table.chunks[:10] })
				previous.setRPCInterceptor(func(
					ctx context.Context, method string, handle func() (any, error),
				) (any, error) {
					if method == "TransferRequestIDs" {
						return nil, interceptTransfer(ctx, handle)
					}
					return handle()
				})
				c.handLogOver(previous, c.addOwner("b", Limits{}))
				assert.EqualValues(c, 1, previous.getCallCount("TransferRequestIDs").Load())
				c.requireDeduplicated(firstSequence, 300, 599)
			})
		})
	}
}

func (t *term) editRequests(edit func(*requestTable)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	edit(&t.requests)
}

func TestSuccessorReadsTheBucketIfAnotherOwnerFollowsThePredecessor(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwnerOfNumberedChunks(10, Limits{}), c.addOwner("b", Limits{})
		c.assignLog(successor, previous, successor)
		identity := chunk.Identity{Log: testLog, Sequence: 11, OwnerNonce: 1}
		c.putChunk(11, chunk.EncodeFence(identity))
		identity.Sequence++
		data, _ := chunk.EncodeData(identity, []chunk.RequestID{makeNumberedID(12)}, makeRequest(0, 0, false).Records)
		c.putChunk(12, data)
		c.requireDeduplicated(12, 9)
		assert.EqualValues(c, 1, previous.getCallCount("TransferRequestIDs").Load())
	})
}

func TestOwnerThatStillLoadsRequestIDsTransfersNone(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(recoveryChunkCount + 10)
		previous := c.addOwner("a", Limits{})
		previous.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if isChunkRequest(request, "GET", 2) {
				return errInjected
			}
			return apply()
		})
		c.assignLog(previous, previous)
		previous.waitUntilActive()
		time.Sleep(time.Second)
		successor := c.addOwner("b", Limits{})
		c.handLogOver(previous, successor)
		assert.EqualValues(c, 1, previous.getCallCount("TransferRequestIDs").Load())
		c.requireDeduplicated(2)
	})
}

func TestTransferredRequestIDsKeepTheirAge(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		limits := Limits{RequestCount: 2}
		previous, successor := c.startOwnerOfNumberedChunks(10, limits), c.addOwner("b", limits)
		time.Sleep(ResendWindow - 10*time.Second)
		c.handLogOver(previous, successor)
		time.Sleep(5 * time.Second)
		c.requireDeduplicated(firstSequence, 9)
		time.Sleep(10 * time.Second)
		successor.findTerm(testLog).editRequests(func(table *requestTable) {
			assert.Equal(c, 2, table.countIDs())
			assert.EqualValues(c, 8, table.start)
		})
	})
}

func TestPrependedTableKeepsTheNewerRequestsAndNotices(t *testing.T) {
	makeID := func(suffix byte) chunk.RequestID { return chunk.RequestID{0: 1, 15: suffix} }
	older := &requestTable{start: 3}
	older.chunks = []chunkRequests{{sequence: 4, ids: []chunk.RequestID{makeID(1), makeID(2)}}}
	older.indexChunks()
	table := &requestTable{start: 5}
	for sequence := uint64(6); sequence <= 7; sequence++ {
		ids := []chunk.RequestID{makeID(byte(sequence))}
		table.addChunk(&chunk.Index{Identity: chunk.Identity{Sequence: sequence}, RequestIDs: ids}, 0)
	}
	table.indexRequests(chunkRequests{sequence: 8, ids: []chunk.RequestID{makeNoticeID(makeID(1))}})
	table.prependTable(older, 5)

	assert.EqualValues(t, 3, table.start)
	assert.Len(t, table.chunks, 3)
	for suffix, expectedSequence := range map[byte]uint64{1: 4, 2: 4, 6: 6, 7: 7} {
		logged, _ := table.findRequest(makeID(suffix), false)
		assert.Equal(t, loggedRequest{makeID(suffix), expectedSequence}, logged)
	}
	undelivered, _ := table.findUndelivered(makeID(0))
	assert.Equal(t, makeID(2), undelivered.id)
}
