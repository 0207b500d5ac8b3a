package proxy

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func countRequests(nodes []*mockNode) (count int64) {
	for _, mock := range nodes {
		count += mock.requestCount.Load()
	}
	return count
}

// The refusals take longer than the retry delay, after which a read forgets its other failures.
func TestReadAsksEachOverloadedReplicaAtMostOnce(t *testing.T) {
	nodes := startNodes(t, 4)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	for _, mock := range nodes {
		mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			time.Sleep(4 * maxReadRetryDelay)
			return refuseWith(seguepb.ReadError_READ_ERROR_OVERLOADED)(response)
		})
	}
	_, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{})
	require.ErrorIs(t, err, errReadOverload)
	assert.LessOrEqual(t, countRequests(nodes), int64(len(nodes)))
}

func TestRefusedReadDoesNotWaitForASilentReplica(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	nodes[0].setHook(refuseWith(seguepb.ReadError_READ_ERROR_OVERLOADED))
	nodes[1].setHook(dropResponse)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := r.Count(ctx, collection, milvusapi.ReadOptions{})
	require.ErrorIs(t, err, errReadOverload)
}

func TestShortSilenceStallsOnlyTheRecentCallsOfABacklog(t *testing.T) {
	const now, silence = time.Minute, 4 * minSilence
	node := newQueryNode("")
	node.callCount.Store(1000)
	node.progressTime.Store(int64(now - silence))
	assert.True(t, (&call{node: node, startTime: now - silence}).isStalled(now, minHedgeDelay))
	oldCall := &call{node: node, startTime: now - time.Second}
	assert.False(t, oldCall.isStalled(now, minHedgeDelay))
	assert.True(t, oldCall.isStalled(now+time.Second, minHedgeDelay))
}

func TestRefusedReadWaitsForABrieflySilentReplica(t *testing.T) {
	const startTime = time.Minute
	reader := newTestReader(t, Config{}, makeCollection(startNodes(t, 2)))
	r := &read{reader: reader, deadline: 2 * startTime}
	r.admittedRoute = reader.router.table.Load().byID[1]
	r.resetShards(r.admittedRoute)
	nodes := r.route.shards[0].nodes
	r.calls = []*call{
		{node: nodes[0], startTime: startTime, shardIndexes: []uint32{0}, state: callFailed},
		{node: nodes[1], startTime: startTime, shardIndexes: []uint32{0}, state: callPending},
	}
	r.calls[0].getResponse().Error = seguepb.ReadError_READ_ERROR_OVERLOADED
	nodes[1].callCount.Store(1)
	nodes[1].progressTime.Store(int64(startTime))

	_, err := r.dispatchCalls(startTime + 900*time.Millisecond)
	require.NoError(t, err)
	_, err = r.dispatchCalls(startTime + 1100*time.Millisecond)
	require.ErrorIs(t, err, errReadOverload)
}

func TestRefusedReadsFailOnlyAfterEachHasAskedEveryReplica(t *testing.T) {
	const readCount = 200
	nodes := startNodes(t, 3)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	for _, mock := range nodes {
		mock.setHook(refuseWith(seguepb.ReadError_READ_ERROR_OVERLOADED))
	}
	var clients sync.WaitGroup
	for range minReadLimit {
		clients.Go(func() {
			for range readCount / minReadLimit {
				_, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{})
				assert.ErrorIs(t, err, errReadOverload)
			}
		})
	}
	clients.Wait()
	for _, mock := range nodes {
		assert.EqualValues(t, readCount, mock.requestCount.Load())
	}
}
