package milvusapi

import (
	"context"
	"errors"
	"strconv"
)

// Java, Node and pymilvus's Collection resend on another connection, without a call of Connect or a header. A renewed
// connection overlaps with its predecessor, which can break at any later time and on another proxy. So every write of
// a connection without a Connect looks for an equal write without a delivery notice.

// unmarkedResends is the part of a connectionHistory for such resends.
type unmarkedResends struct {
	hasConnectCall bool
	// issuedIdentifiers has the results of Connect. The Node clients of one process share a connection.
	issuedIdentifiers map[string]bool
	// revokedCollectionIDs has the collections whose tokens a write of this connection has revoked. No attempt of a
	// connection that had broken by then can be logged later. A later lookup finds only admitted attempts.
	revokedCollectionIDs map[uint64]bool
}

func (h *connectionHistory) mayHaveUnmarkedResend(ctx context.Context, sdk resendingSDK) bool {
	if sdk != pythonSDK && sdk != javaOrNodeSDK {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.hasConnectCall || findNodeCallKey(ctx) != "" && !h.issuedIdentifiers[getHeader(ctx, "identifier")]
}

// issueIdentifier returns the identifier of a client that has called Connect on this connection.
func (h *connectionHistory) issueIdentifier() int64 {
	identifier := newClientIdentifier()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.issuedIdentifiers = addHistoryKey(h.issuedIdentifiers, strconv.FormatInt(identifier, 10))
	return identifier
}

func (h *connectionHistory) hasRevokedTokens(collection *Collection) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.revokedCollectionIDs[collection.GetCollection().GetId()]
}

// recordUnmarkedResult records the revocation of a lookup that every log has answered.
func (h *connectionHistory) recordUnmarkedResult(request *WriteRequest, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if (err == nil || errors.Is(err, ErrWriteNotFound)) && len(request.ExcludedContentHashes) > 0 {
		if h.revokedCollectionIDs == nil {
			h.revokedCollectionIDs = map[uint64]bool{}
		}
		h.revokedCollectionIDs[request.Collection.GetCollection().GetId()] = true
	}
}
