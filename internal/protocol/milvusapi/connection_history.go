package milvusapi

import (
	"context"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/unary"
)

// reconnectWindow covers the longest backoff of pymilvus, 3 s, and the encoding and transfer of its resend.
const reconnectWindow = 10 * time.Second

// maxHistorySetSize bounds the sets of a connection that is never renewed.
const maxHistorySetSize = 1 << 14

// connectionHistory is what the earlier calls of one gRPC connection show about whether a write is a resend.
type connectionHistory struct {
	mutex sync.Mutex
	// reconnectTime is that of the last Connect.
	reconnectTime time.Time
	// describedNames has the names that the client has described after that Connect.
	describedNames map[string]bool
	// hasSentRows is set by an insert or upsert with followsReconnect, whose schema is from before that Connect.
	hasSentRows bool
	// answeredHashes has the content hashes of the writes that were answered as possible resends.
	answeredHashes map[uint64]bool
	unmarkedResends

	// nodeCallKey is that of the latest write of the Node SDK. The next fields describe the writes that share it.
	nodeCallKey string
	// nodeCallCount counts those that are no resends.
	nodeCallCount int
	// nodeCallCountsAtSuccess has, by ResendID, nodeCallCount at the write's success, or 0 before that.
	nodeCallCountsAtSuccess map[chunk.RequestID]int
}

func getConnectionHistory(ctx context.Context) *connectionHistory {
	return unary.GetConnectionState[connectionHistory](ctx)
}

// recordCall tells a new pymilvus client from one that reconnects, as it does before each resend. Both call Connect,
// but only a new one needs the schema of a collection before its first insert or upsert there.
func recordCall(ctx context.Context, request any) {
	_, isConnect := request.(*milvuspb.ConnectRequest)
	description, isDescription := request.(*milvuspb.DescribeCollectionRequest)
	if !isConnect && !isDescription {
		return
	}
	h := getConnectionHistory(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if name := description.GetCollectionName(); isConnect {
		h.reconnectTime, h.hasSentRows, h.hasConnectCall = time.Now(), false, true
		h.describedNames, h.answeredHashes = nil, nil
	} else if time.Since(h.reconnectTime) < reconnectWindow && catalog.CollectionNamePattern.MatchString(name) {
		h.describedNames = addHistoryKey(h.describedNames, name)
	}
}

type followsReconnectKey struct{}

// markReconnectedWrite decides followsReconnect at the arrival of a write, which can outlast reconnectWindow.
func markReconnectedWrite(ctx context.Context, request any) context.Context {
	put, isPut := request.(putRequest)
	_, isDelete := request.(*milvuspb.DeleteRequest)
	if !isPut && !isDelete {
		return ctx
	}
	h := getConnectionHistory(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A delete needs no schema, so the description of any collection is the only sign of a new client.
	isNewClient := isDelete && len(h.describedNames) > 0 || isPut && h.describedNames[put.GetCollectionName()]
	if isNewClient && !h.hasSentRows || time.Since(h.reconnectTime) >= reconnectWindow {
		return ctx
	}
	return context.WithValue(ctx, followsReconnectKey{}, true)
}

func followsReconnect(ctx context.Context) bool { return ctx.Value(followsReconnectKey{}) != nil }

// recordUnkeyedWrite reports whether this connection has answered an equal write as a possible resend, and
// whether rows or a description have preceded this write since the last Connect.
func (h *connectionHistory) recordUnkeyedWrite(hash uint64, sendsRows bool) (isAnswered, followsSchemaUse bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	followsSchemaUse = h.hasSentRows || len(h.describedNames) > 0
	h.hasSentRows = h.hasSentRows || sendsRows
	return h.answeredHashes[hash], followsSchemaUse
}

// recordAnswer lets the later equal calls of this connection apply: a resend would use a new connection.
func (h *connectionHistory) recordAnswer(hash uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.answeredHashes = addHistoryKey(h.answeredHashes, hash)
}

// addHistoryKey returns set with key. It replaces a full set, since a missing key only causes a lookup.
func addHistoryKey[Key comparable](set map[Key]bool, key Key) map[Key]bool {
	if set == nil || len(set) >= maxHistorySetSize {
		set = map[Key]bool{}
	}
	set[key] = true
	return set
}

// recordNodeWrite reports whether a write is a new call although an earlier one had its ID. That is so if the earlier
// one has succeeded, and another call has begun since under the same timestamp: the client's clock stands still.
func (h *connectionHistory) recordNodeWrite(callKey string, id chunk.RequestID) (reusesID bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.nodeCallKey != callKey {
		h.nodeCallKey, h.nodeCallCountsAtSuccess = callKey, map[chunk.RequestID]int{}
	}
	countAtSuccess, isKnown := h.nodeCallCountsAtSuccess[id]
	reusesID = countAtSuccess != 0 && countAtSuccess < h.nodeCallCount
	if !isKnown || reusesID {
		h.nodeCallCount++
	}
	h.nodeCallCountsAtSuccess[id] = countAtSuccess
	return reusesID
}

func (h *connectionHistory) recordNodeSuccess(id chunk.RequestID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if countAtSuccess, isKnown := h.nodeCallCountsAtSuccess[id]; isKnown && countAtSuccess == 0 {
		h.nodeCallCountsAtSuccess[id] = h.nodeCallCount
	}
}
