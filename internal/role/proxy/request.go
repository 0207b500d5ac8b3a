package proxy

import (
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

const (
	// maxSharedKeyCount is the longest key list that is sent whole to every shard that owns a key of it.
	maxSharedKeyCount = 16
	maxPooledBytes    = 64 << 10
)

var requestEncoders = sync.Pool{New: func() any { return &requestEncoder{} }}

// requestEncoder builds the requests of one round of calls. The fields that all calls share are encoded
// once. Each call appends its own, and Protobuf decodes the concatenation as one message.
type requestEncoder struct {
	shared      []byte
	sharedError error
	request     seguepb.ReadRequest
	// call is the call that AppendBinary encodes. callFilter is nil if the filter is shared.
	call       *call
	callFilter *seguepb.Expression
}

func (e *requestEncoder) release() {
	if e.request, e.call, e.callFilter = (seguepb.ReadRequest{}), nil, nil; cap(e.shared) <= maxPooledBytes {
		requestEncoders.Put(e)
	}
}

func (r *read) hasFilterPerCall() bool { return r.keys.Len() > maxSharedKeyCount && len(r.shards) > 1 }

func (e *requestEncoder) encodeSharedPart(r *read, now time.Duration) {
	e.request = seguepb.ReadRequest{
		CollectionId: r.route.collection.GetCollection().
			GetId(),
		Strong:           r.options.Strong,
		Count:            r.isCount,
		TermStatistics:   r.termStatistics,
		Search:           r.search,
		OutputFieldIds:   r.options.OutputFieldIDs,
		Limit:            uint32(r.options.Offset + r.options.Limit),
		ReadIndexes:      r.readIndexes,
		TimeoutMs:        uint32(min((r.deadline-now).Milliseconds()+1, math.MaxUint32)),
		RequiredFeatures: uint64(r.requiredFeatures),
		Iteration:        r.iteration,
		Rank:             r.rank,
		SchemaEpoch:      r.schemaEpoch,
	}
	if r.isPinned() {
		e.request.ViewPin = &seguepb.ViewPin{Id: getPinState(r.options.Pin).id, IsLastRead: r.options.Pin.IsLastRead}
	}
	if r.compound != nil {
		e.request.SubSearches = r.compound.messages
	}
	if !r.hasFilterPerCall() {
		e.request.Filter = r.options.Filter
	}
	e.shared, e.sharedError = proto.MarshalOptions{}.MarshalAppend(e.shared[:0], &e.request)
}

// AppendBinary appends the request of e.call.
func (e *requestEncoder) AppendBinary(buffer []byte) ([]byte, error) {
	c, r := e.call, e.call.read
	shardIDs := make([]uint32, 0, 16)
	for _, index := range c.shardIndexes {
		shardIDs = append(shardIDs, r.route.shards[index].GetId())
	}
	buffer = readcodec.AppendCallFields(append(buffer, e.shared...), c.requestID, shardIDs, c.hashFraction)
	if e.sharedError != nil || e.callFilter == nil {
		return buffer, e.sharedError
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, &seguepb.ReadRequest{Filter: e.callFilter})
}

// selectCall makes AppendBinary encode c.
func (e *requestEncoder) selectCall(c *call) {
	r := c.read
	if e.call, c.hashFraction = c, c.getHashFraction(); r.hasFilterPerCall() {
		var keyRows []uint32
		for _, index := range c.shardIndexes {
			keyRows = append(keyRows, r.shards[index].keyRows...)
		}
		slices.Sort(keyRows)
		keys := r.keys.Select(keyRows)
		e.callFilter = filter.And(
			filter.MatchValues(schema.FindPrimaryKey(r.route.collection.GetCollection().GetSchema()), &keys),
			r.keyRemainder,
		)
	}
}
