package proxy

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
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

func TestRefusedReadSkipsOnlyTheReplicasThatHaveRefusedOthersMeanwhile(t *testing.T) {
	collection := makeCollection(startNodes(t, 3))
	target := newTestReader(t, Config{}, collection).router.table.Load().byID[1]
	nodes := target.shards[0].nodes
	newRefusedRead := func(node *queryNode, startTime time.Duration) *read {
		refused := &call{node: node, startTime: startTime, shardIndexes: []uint32{0}, state: callFailed}
		refused.getResponse().Error = seguepb.ReadError_READ_ERROR_OVERLOADED
		node.refusals.recordRefusal(queueKey{}, readClock())
		r := &read{route: target}
		r.calls = []*call{refused}
		return r
	}
	newRefusedRead(nodes[2], readClock())
	time.Sleep(time.Millisecond)

	startTime := readClock()
	newRefusedRead(nodes[1], startTime)
	refused := newRefusedRead(nodes[0], startTime)
	require.Same(t, nodes[2], refused.chooseNode(0, readClock()))
	newRefusedRead(nodes[2], startTime)
	require.Nil(t, refused.chooseNode(0, readClock()))
	require.NotNil(t, (&read{route: target}).chooseNode(0, readClock()))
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
	r.resetShards(reader.router.table.Load().byID[1])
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

func TestLateRefusalOfAnEarlierReadExcludesNoReplica(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes)
	target := newTestReader(t, Config{}, collection).router.table.Load().byID[1]
	busyNode, idleNode := target.shards[0].nodes[0], target.shards[0].nodes[1]
	earlier := &read{admission: admission{startTime: readClock()}}
	earlier.referenceCount.Store(2)

	refused := &call{node: busyNode, startTime: earlier.startTime + 1, shardIndexes: []uint32{0}, state: callFailed}
	refused.getResponse().Error = seguepb.ReadError_READ_ERROR_OVERLOADED
	r := &read{route: target}
	r.calls = []*call{refused}

	frame, err := proto.Marshal(&seguepb.ReadResponse{Error: seguepb.ReadError_READ_ERROR_OVERLOADED})
	require.NoError(t, err)
	require.NoError(t, idleNode.finishCall(&call{read: earlier, node: idleNode}, frame, refused.startTime+1))
	require.Same(t, idleNode, r.chooseNode(0, readClock()))
}

func TestRefusalExcludesAReplicaOnlyForItsCollectionAndClass(t *testing.T) {
	collection := makeCollection(startNodes(t, 2))
	otherCollection := proto.CloneOf(collection)
	otherCollection.Name, otherCollection.Collection.Id = "other", 2
	reader := newTestReader(t, Config{}, collection)
	reader.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{collection, otherCollection}}, 1)
	admitRead := func(collection *milvusapi.Collection, class readClass) *read {
		admitted, err := reader.admitRead(collection, &readPlan{class: class}, &reader.metrics.count, time.Time{})
		require.NoError(t, err)
		return admitted
	}
	r := admitRead(collection, lightRead)
	r.resetShards(r.admittedRoute)
	nodes := r.route.shards[0].nodes
	r.calls = []*call{{node: nodes[0], startTime: r.startTime, shardIndexes: []uint32{0}, state: callFailed}}
	r.calls[0].getResponse().Error = seguepb.ReadError_READ_ERROR_OVERLOADED
	frame, err := proto.Marshal(r.calls[0].getResponse())
	require.NoError(t, err)
	chooseAfterRefusal := func(later *read) *queryNode {
		require.NoError(t, nodes[1].finishCall(&call{read: later, node: nodes[1]}, frame, readClock()))
		return r.chooseNode(0, readClock())
	}
	require.Same(t, nodes[1], chooseAfterRefusal(admitRead(otherCollection, lightRead)))
	require.Same(t, nodes[1], chooseAfterRefusal(admitRead(collection, heavyRead)))
	require.Nil(t, chooseAfterRefusal(admitRead(collection, lightRead)))

	nodes[1].refusals.expireEntries(readClock() + 2*refusalRetention)
	require.Empty(t, nodes[1].refusals.startTimes)
}

func TestKnownBugRefusedReadFailsWithoutAskingEveryReplica(t *testing.T) {
	reader := newTestReader(t, Config{}, makeCollection(startNodes(t, 2)))
	now := readClock()
	r := &read{reader: reader, deadline: now + time.Minute}
	r.resetShards(reader.router.table.Load().byID[1])
	nodes := r.route.shards[0].nodes
	r.calls = []*call{{node: nodes[0], startTime: now, shardIndexes: []uint32{0}, state: callFailed}}
	r.calls[0].getResponse().Error = seguepb.ReadError_READ_ERROR_OVERLOADED
	require.Same(t, nodes[1], r.chooseNode(0, now))

	nodes[1].refusals.recordRefusal(r.getQueueKey(), now+1)
	var violation error
	if r.chooseNode(0, now+2) == nil {
		violation = errors.New("the read does not ask the second replica, which has refused only another read")
	}
	knownbug.ExpectFailure(t, "BUG-742", violation)
}
