package milvusapi

import (
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// eventualTimestamp is what pymilvus sends if it has written nothing to the collection.
	eventualTimestamp = 1
	// boundedTimestamp is the legacy way to ask for bounded staleness. Larger values are times.
	boundedTimestamp = 2
	// maxStaleness is the age of a write beyond which every read reflects it.
	maxStaleness = 5 * time.Second
	// MaxAliasAge is the age of a proxy's names up to which it may conclude that a collection has no alias.
	MaxAliasAge = 500 * time.Millisecond
	// aliasPropagationDelay is at least MaxAliasAge on a clock that is 10% slower.
	aliasPropagationDelay = MaxAliasAge * 10 / 9
)

// NameView is a proxy's copy of the names. Its methods do not block.
type NameView interface {
	// GetRouting returns every collection and alias. The caller must not modify the result.
	GetRouting() *seguepb.Routing
	// GetNameAge bounds the age of a completed name change that a later GetRouting can lack.
	GetNameAge() time.Duration
}

// readRequest is what searches and queries have in common.
type readRequest interface {
	GetConsistencyLevel() commonpb.ConsistencyLevel
	GetUseDefaultConsistency() bool
	GetGuaranteeTimestamp() uint64
}

// isStrong maps the five Milvus levels to Segue's two. The clock can only strengthen a read: it lets
// a client that sends the timestamp of its last write see that write at the Bounded level.
func isStrong(collection *Collection, request readRequest) bool {
	return isStrongLevel(collection, request, request.GetGuaranteeTimestamp())
}

// isStrongLevel is isStrong with timestamp in place of the request's guarantee_timestamp.
func isStrongLevel(collection *Collection, request readRequest, timestamp uint64) bool {
	level := request.GetConsistencyLevel()
	if request.GetUseDefaultConsistency() {
		level = getConsistencyLevel(collection)
	} else if level == commonpb.ConsistencyLevel_Strong {
		// Strong is also the value of an absent level, beside which only the timestamp counts.
		return timestamp != eventualTimestamp && timestamp != boundedTimestamp
	}
	switch level {
	case commonpb.ConsistencyLevel_Eventually:
		return false
	case commonpb.ConsistencyLevel_Bounded:
		return timestamp > boundedTimestamp && time.Since(time.UnixMilli(int64(timestamp>>logicalBits))) < maxStaleness
	case commonpb.ConsistencyLevel_Customized:
		return timestamp != eventualTimestamp
	}
	return true
}

// mayLackOwnWrite reports whether a read must be strong because timestamp may not be that of its client's last write.
// The SDKs that send one keep it per name, so it omits the writes through an alias or a former name.
func mayLackOwnWrite(names NameView, collection *Collection, request readRequest, timestamp uint64) bool {
	if !request.GetUseDefaultConsistency() || timestamp == 0 {
		return false
	}
	mayHaveOtherName := names.GetNameAge() >= MaxAliasAge ||
		hasHadOtherName(names.GetRouting(), collection.GetCollection().GetId())
	return mayHaveOtherName && getConsistencyLevel(collection) != commonpb.ConsistencyLevel_Eventually
}

// hasHadOtherName reports whether a collection may have had several names within maxStaleness.
func hasHadOtherName(routing *seguepb.Routing, collectionID uint64) bool {
	for _, aliasedID := range routing.GetAliases() {
		if aliasedID == collectionID {
			return true
		}
	}
	return time.Since(time.UnixMilli(routing.GetNameLossUnixMs()[collectionID])) < maxStaleness
}
