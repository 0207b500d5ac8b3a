package milvusapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// An insert that finds one of its keys in use skips IDs: first minSkippedIDCount, and then ever more.
	minSkippedIDCount, maxSkippedIDCount = 1 << 10, 1 << 34
	skipGrowthFactor                     = 16
	// maxLookupKeyCount bounds the keys of one read of checkKeysUnused.
	maxLookupKeyCount = 1 << 16
)

var errKeyInUse = NewError(ErrUnavailable, "an automatic key belongs to an existing row")

// keyGenerator turns ascending IDs into the automatic keys of one insert.
type keyGenerator struct {
	field    *seguepb.Field
	rowCount int
	// hashRanges is nil to use every ID, or has the ranges that a key must hash to.
	hashRanges []*seguepb.HashRange
}

// generateKeys sets keys to the first usable IDs of [firstID, endID), and returns the first of those. The range
// can hold fewer than rowCount.
func (g *keyGenerator) generateKeys(keys *column.Column, firstID, endID int64) (firstUsedID int64, err error) {
	*keys = column.Column{FieldID: keys.FieldID, Width: keys.Width}
	var key []byte
	for id := firstID; id < endID && keys.Len() < g.rowCount; id++ {
		if g.field.GetType() == schema.TypeInt64 {
			key = binary.LittleEndian.AppendUint64(key[:0], uint64(id))
		} else {
			key = strconv.AppendInt(key[:0], id, 10)
		}
		if g.field.GetType() != schema.TypeInt64 && len(key) > int(g.field.GetMaxLength()) {
			return 0, newInvalidError("field %q: the automatic key %s exceeds max_length %d",
				g.field.GetName(), key, g.field.GetMaxLength())
		}
		if g.isUsable(key) {
			firstUsedID = cmp.Or(firstUsedID, id)
			keys.Append(key)
		}
	}
	return firstUsedID, nil
}

func (g *keyGenerator) isUsable(key []byte) bool {
	if g.hashRanges == nil {
		return true
	}
	hash := schema.HashKey(key)
	return slices.ContainsFunc(g.hashRanges, func(hashRange *seguepb.HashRange) bool {
		return schema.ContainsHash(hashRange, hash)
	})
}

// listLogRanges returns the ranges of all shards on the log that has hash. No split changes their union.
func listLogRanges(shards []*seguepb.Shard, hash uint64) (hashRanges []*seguepb.HashRange) {
	selected := slices.IndexFunc(shards, func(shard *seguepb.Shard) bool {
		return schema.ContainsHash(shard.GetRange(), hash)
	})
	for _, shard := range shards {
		if selected >= 0 && shard.GetLog() == shards[selected].GetLog() {
			hashRanges = append(hashRanges, shard.GetRange())
		}
	}
	return hashRanges
}

// insertWithAutomaticKeys writes request, and sets its keys. With an idempotency key, every attempt takes only IDs
// of the log that the key selects. That log keeps one attempt, whose first ID determines all of its keys.
func (s *Server) insertWithAutomaticKeys(ctx context.Context, request *WriteRequest, rowCount int) error {
	collection := request.Collection
	generator := keyGenerator{field: schema.FindPrimaryKey(getSchema(collection)), rowCount: rowCount}
	callKey := findIdempotencyKey(ctx, collection)
	if callKey != "" {
		if err := s.checkWritesBeforeLosses(ctx, collection, request.getSentMutation()); err != nil {
			return err
		}
		request.ResendID = deriveResendID(callKey, collection, request.getSentMutation())
		shards := collection.GetCollection().GetShards()
		generator.hashRanges = listLogRanges(shards, schema.HashKey(request.ResendID[:]))
	}
	request.addReloadObserver(func(current *Collection, _ column.Batch) { collection = current })
	request.CheckKeys = func(ctx context.Context, keys *column.Column) error {
		return s.checkKeysUnused(ctx, collection, keys)
	}
	for skippedIDCount := minSkippedIDCount; ; skippedIDCount *= skipGrowthFactor {
		err := s.insertWithNewKeys(ctx, &generator, request)
		if !errors.Is(err, errKeyInUse) || skippedIDCount > maxSkippedIDCount {
			return err
		}
		if _, err := s.backend.AllocateIDs(ctx, skippedIDCount); err != nil {
			return err
		}
	}
}

// checkKeysUnused returns errKeyInUse if a row has one of keys. An upsert or an import may have supplied it.
func (s *Server) checkKeysUnused(ctx context.Context, collection *Collection, keys *column.Column) error {
	for rows := range slices.Chunk(listRowIndexes(keys.Len()), maxLookupKeyCount) {
		page := keys.Select(rows)
		options := makeKeyLookup(collection, &page)
		options.Limit = 1
		stored, err := s.backend.Query(ctx, collection, options)
		if err != nil {
			return err
		}
		if stored.Len() > 0 {
			return errKeyInUse
		}
	}
	return nil
}

func (s *Server) insertWithNewKeys(ctx context.Context, generator *keyGenerator, request *WriteRequest) error {
	rows := request.Rows
	firstID, err := s.allocateKeys(ctx, generator, rows.Keys())
	if err != nil {
		return err
	}
	if request.ResendID != (chunk.RequestID{}) {
		request.FirstAutomaticID = firstID
	}
	content := record.Mutation{Operation: record.Insert, Rows: request.getSentMutation().Rows[1:]}
	result, err := s.writeUnlessEqual(ctx, *request, content)
	if err != nil || result.FirstAutomaticID == request.FirstAutomaticID {
		return err
	}
	_, err = generator.generateKeys(rows.Keys(), result.FirstAutomaticID, math.MaxInt64)
	return err
}

// allocateKeys reserves ever larger ranges of IDs until one has enough usable ones.
func (s *Server) allocateKeys(ctx context.Context, generator *keyGenerator, keys *column.Column) (int64, error) {
	for idCount := generator.rowCount; ; idCount *= 2 {
		firstID, err := s.backend.AllocateIDs(ctx, idCount)
		if err != nil {
			return 0, err
		}
		firstUsedID, err := generator.generateKeys(keys, firstID, firstID+int64(idCount))
		if err != nil || keys.Len() == generator.rowCount {
			return firstUsedID, err
		}
	}
}
