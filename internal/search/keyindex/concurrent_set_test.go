package keyindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

func TestConcurrentInsertionsOfMembersWithEqualKeysLoseNoRow(t *testing.T) {
	keys := make([]int64, 5000)
	for row := range keys {
		keys[row] = int64(row)
	}
	var members []Member
	for range 8 {
		members = append(members, newMember(keys))
	}
	checkpoint := preempt.NewCheckpoint(preempt.WithConcurrency(t.Context(), 4))
	set, err := new(Set).ReplaceMembers(members, &checkpoint)
	require.NoError(t, err)
	for row := range uint32(len(keys)) {
		candidates := set.AppendCandidates(nil, HashKey(column.Cast[byte](keys[row:row+1])))
		for index, member := range members {
			if !member.IsDeleted(row) {
				require.Contains(t, candidates, Location{index, row})
			}
		}
	}
	_, err = new(Set).ReplaceMembers(append(members, newMember([]int64{7, 8, 7})), &checkpoint)
	require.ErrorIs(t, err, ErrDuplicateKey)
}
