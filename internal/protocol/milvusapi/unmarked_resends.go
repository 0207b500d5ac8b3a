package milvusapi

import (
	"errors"
	"time"
)

// Java, Node and pymilvus's Collection resend on a new connection, without a call of Connect or a header. The first
// writes of a renewed connection look the same, so all of these look for an equal write without a delivery notice.

// unmarkedResendWindow covers the longest backoff of these SDKs, 3 s, and the transfer of a resend.
const unmarkedResendWindow = 5 * time.Second

// unmarkedResends is the part of a connectionHistory for such resends.
type unmarkedResends struct {
	hasConnectCall bool
	// windowEndTime is zero until a write has ended.
	windowEndTime time.Time
	// revokedCollectionIDs has the collections whose tokens a write of this connection has revoked. No attempt of a
	// connection that had broken by then can be logged later, so one revocation suffices.
	revokedCollectionIDs map[uint64]bool
}

func (h *connectionHistory) mayHaveUnmarkedResend(sdk resendingSDK) bool {
	if sdk != pythonSDK && sdk != javaOrNodeSDK {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.hasConnectCall && (h.windowEndTime.IsZero() || time.Now().Before(h.windowEndTime))
}

func (h *connectionHistory) hasRevokedTokens(collection *Collection) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.revokedCollectionIDs[collection.GetCollection().GetId()]
}

// recordUnmarkedResult starts the window at the end of the first write, and again at each refusal, which the SDK retries.
func (h *connectionHistory) recordUnmarkedResult(request *WriteRequest, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.windowEndTime.IsZero() && !errors.Is(err, ErrWriteNotFound) || errors.Is(err, ErrUnavailable) {
		h.windowEndTime = time.Now().Add(unmarkedResendWindow)
	}
	if err == nil && len(request.ExcludedContentHashes) > 0 {
		if h.revokedCollectionIDs == nil {
			h.revokedCollectionIDs = map[uint64]bool{}
		}
		h.revokedCollectionIDs[request.Collection.GetCollection().GetId()] = true
	}
}
