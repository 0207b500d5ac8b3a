package audit

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// splitRandomly returns the records after random splits, and every shard that they have had.
func splitRandomly(random *rand.Rand, flushPercent int) (records catalog.CollectionRecords, shards []*seguepb.Shard) {
	records = catalog.CollectionRecords{
		Collection: &seguepb.CollectionRecord{},
		Manifests:  map[uint32]*seguepb.Manifest{},
	}
	addShard := func(shard *seguepb.Shard, parent *seguepb.Manifest) {
		contents := &seguepb.ShardContents{}
		proto.Merge(contents, parent.GetContents())
		if random.IntN(100) < flushPercent {
			contents.Segments = append(contents.Segments, &seguepb.Segment{Range: shard.GetRange()})
		}
		records.Manifests[shard.GetId()] = &seguepb.Manifest{Contents: contents}
		shards = append(shards, shard)
	}
	count := 1 + random.Uint64N(5)
	for index := range count {
		hashRange := &seguepb.HashRange{
			Start: index * schema.HashSpace / count,
			End:   (index + 1) * schema.HashSpace / count,
		}
		addShard(&seguepb.Shard{Id: uint32(index), Log: uint32(index), Range: hashRange}, nil)
	}
	records.Collection.Shards = append(records.Collection.Shards, shards...)
	for range random.IntN(30) {
		parent := records.Collection.Shards[random.IntN(len(records.Collection.Shards))]
		children := compaction.PlanChildren(records.Collection, parent)
		compaction.CommitSplit(records.Collection, parent.GetId(), children)
		for _, child := range children {
			addShard(child, records.Manifests[parent.GetId()])
		}
	}
	return records, shards
}

func TestRecoveredShardIsRightOrUnknown(t *testing.T) {
	for seed := range uint64(300) {
		flushPercent := int(seed%3) * 50
		records, shards := splitRandomly(rand.New(rand.NewPCG(seed, 0)), flushPercent)
		for _, expected := range shards {
			recovered, isKnown := recoverShards(records, []uint32{expected.GetId()})
			require.True(t, isKnown || flushPercent < 100, "seed %d, shard %d", seed, expected.GetId())
			require.True(
				t,
				!isKnown || proto.Equal(expected, recovered[0]),
				"seed %d, shard %d",
				seed,
				expected.GetId(),
			)
		}
	}
}

func TestSealedShardIsRecoveredWithoutSegments(t *testing.T) {
	for seed := range uint64(100) {
		records, shards := splitRandomly(rand.New(rand.NewPCG(seed, 0)), 0)
		for _, expected := range shards {
			records.Manifests[expected.GetId()].SealedShard = expected
			recovered, isKnown := recoverShards(records, []uint32{expected.GetId()})
			require.True(t, isKnown && proto.Equal(expected, recovered[0]), "seed %d, shard %d", seed, expected.GetId())
		}
	}
}
