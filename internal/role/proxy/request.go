package proxy

import (
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/filter"
	"github.com/segue-db/segue/internal/schema"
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
	shared   []byte
	request  seguepb.ReadRequest
	search   seguepb.Search
	shardIDs []uint32
}

func (e *requestEncoder) release() {
	if e.request.Reset(); cap(e.shared) <= maxPooledBytes {
		requestEncoders.Put(e)
	}
}

func (r *read) hasFilterPerCall() bool { return r.keys.Len() > maxSharedKeyCount && len(r.shards) > 1 }

func (e *requestEncoder) encodeSharedPart(r *read, now time.Duration) (err error) {
	e.request = seguepb.ReadRequest{
		CollectionId: r.route.collection.GetCollection().GetId(), Strong: r.options.Strong, Count: r.isCount, Search: r.search,
		OutputFieldIds: r.options.OutputFieldIDs, Limit: uint32(r.options.Offset + r.options.Limit),
		TimeoutMs: uint32(min((r.deadline-now).Milliseconds()+1, math.MaxUint32)),
	}
	if !r.hasFilterPerCall() {
		e.request.Filter = r.options.Filter
	}
	e.shared, err = proto.MarshalOptions{}.MarshalAppend(e.shared[:0], &e.request)
	return err
}

// buildCallPart returns the fields that are specific to c. They are valid until the next call.
func (e *requestEncoder) buildCallPart(c *call) *seguepb.ReadRequest {
	r := c.read
	var hashCount uint64
	e.shardIDs = e.shardIDs[:0]
	for _, index := range c.shardIndexes {
		shard := &r.route.shards[index]
		e.shardIDs = append(e.shardIDs, shard.GetId())
		hashCount += shard.GetRange().GetEnd() - shard.GetRange().GetStart()
	}
	e.request = seguepb.ReadRequest{ShardIds: e.shardIDs}
	if r.hasFilterPerCall() {
		var keyRows []uint32
		for _, index := range c.shardIndexes {
			keyRows = append(keyRows, r.shards[index].keyRows...)
		}
		slices.Sort(keyRows)
		keys := r.keys.Select(keyRows)
		e.request.Filter = filter.And(filter.MatchValues(schema.FindPrimaryKey(r.route.collection.GetCollection().GetSchema()), &keys), r.keyRemainder)
	}
	if r.search != nil {
		// A list of keys need not be spread evenly over the hash space.
		if e.search.HashFraction = float32(hashCount) / schema.HashSpace; r.hasKeys {
			e.search.HashFraction = 1
		}
		e.request.Search = &e.search
	}
	return &e.request
}
