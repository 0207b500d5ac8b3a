package keyindex

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestVersionedIndexFindsTheHighestRowOfEachPrefix(t *testing.T) {
	const rowCount = 300
	random, index := rand.New(rand.NewPCG(1, 1)), NewVersioned(rowCount)
	// Few distinct hashes force collisions of both the slot and the tag.
	hashKey := func(key string) Hash { return HashKey([]byte(key[len(key)-1:])) }
	var keys column.Column
	var prefixes []column.Column
	var texts []string
	for row := range rowCount {
		texts = append(texts, fmt.Sprint(random.IntN(120)))
		keys.Append([]byte(texts[row]))
		prefixes = append(prefixes, keys)
		index.Insert(&keys, row, hashKey(texts[row]))
	}
	lastRows := map[string]int{}
	for row, prefix := range prefixes {
		lastRows[texts[row]] = row + 1
		for number := range 130 {
			key := fmt.Sprint(number)
			require.Equal(
				t,
				lastRows[key]-1,
				index.Find(&prefix, []byte(key), hashKey(key)),
				"key %s in %d rows",
				key,
				row+1,
			)
		}
	}
}

func TestTombstoneCoversOnlyLowerPositionsOfItsKey(t *testing.T) {
	makeSet := func(positions ...schema.Position) tombstone.Set {
		set := tombstone.Set{Positions: positions}
		for index := range positions {
			set.Keys.Append([]byte{'a' + byte(index)})
		}
		return set
	}
	tombstones := MergeTombstones([]tombstone.Set{{}, makeSet(10, 5), makeSet(7, 20, 3)}, column.MaxDataBytes)
	require.Equal(t, []tombstone.Set{makeSet(10, 20, 3)}, tombstones.ListSets())
	require.True(t, tombstones.CoversRow([]byte("a"), 9))
	require.False(t, tombstones.CoversRow([]byte("a"), 10))
	require.True(t, tombstones.CoversRow([]byte("b"), 19))
	require.False(t, tombstones.CoversRow([]byte("d"), 0))
	require.False(t, MergeTombstones(nil, column.MaxDataBytes).CoversRow([]byte("a"), 0))
}
