package keyindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
)

// newMember returns a member in which every fifth row is deleted.
func newMember(keys []int64) Member {
	return Member{
		Keys:      &column.Column{Width: 8, Data: column.Cast[byte](keys)},
		IsDeleted: func(row uint32) bool { return row%5 == 4 }, LiveRowCount: len(keys) - len(keys)/5,
	}
}

func TestEachSetFindsTheLiveRowsOfItsOwnMembers(t *testing.T) {
	const keyCount = 500
	random := rand.New(rand.NewPCG(1, 2))
	sets, memberLists := []Set{{}}, [][]Member{nil}
	for step := range 100 {
		members := slices.DeleteFunc(slices.Clone(memberLists[step]), func(Member) bool { return random.IntN(10) == 0 })
		var keys []int64
		for _, key := range random.Perm(keyCount)[:random.IntN(100)] {
			keys = append(keys, int64(key))
		}
		members = slices.Insert(members, random.IntN(len(members)+1), newMember(keys))
		if step%7 == 0 {
			_, err := sets[step].ReplaceMembers(append(slices.Clone(members), newMember([]int64{1, 2, 1})), nil)
			require.ErrorIs(t, err, ErrDuplicateKey)
		}
		next, err := sets[step].ReplaceMembers(members, nil)
		require.NoError(t, err)
		sets, memberLists = append(sets, next), append(memberLists, members)
	}
	for step, members := range memberLists {
		expected := map[int64][]Location{}
		for index, member := range members {
			for row, key := range column.Cast[int64](member.Keys.Data) {
				if !member.IsDeleted(uint32(row)) {
					expected[key] = append(expected[key], Location{index, uint32(row)})
				}
			}
		}
		for key := range int64(keyCount) {
			candidates := sets[step].AppendCandidates(nil, HashKey(column.Cast[byte]([]int64{key})))
			actual := slices.DeleteFunc(candidates, func(location Location) bool {
				return members[location.Member].Keys.Int64(int(location.Row)) != key
			})
			require.ElementsMatch(t, expected[key], actual, "step %d, key %d", step, key)
		}
	}
}
