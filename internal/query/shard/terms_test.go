package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/text"
)

func TestTermCountsOfAPartIgnoreLaterRowsAndDeletes(t *testing.T) {
	const rowCount = 10_000
	rows := &RowSet{Terms: []*text.Index{text.NewGrowingIndex(&seguepb.Analyzer{})}}
	values, deletes := column.Column{}, newDeleteSet(rowCount)
	var parts []Part
	for row := range rowCount {
		// Each even row has three terms, and each odd row one.
		values.Append([]byte([]string{"all even even", "all"}[row%2]))
		if row%5 == 4 {
			deletes.markDeleted(uint32(row / 2))
		}
		if rows.Terms[0].AppendRows(&values); row%1111 == 0 {
			parts = append(parts, Part{rows, row + 1, *deletes})
		}
	}
	for _, part := range parts {
		var liveCount, evenCount uint64
		for row := range part.RowCount {
			if !part.IsDeleted(uint32(row)) {
				liveCount, evenCount = liveCount+1, evenCount+uint64(1-row%2)
			}
		}
		require.EqualValues(t, part.CountLiveRows(), liveCount)
		require.Equal(t, liveCount, part.CountLiveRowsWithTerm(0, []byte("all"), nil))
		require.Equal(t, evenCount, part.CountLiveRowsWithTerm(0, []byte("even"), nil))
		require.Equal(t, liveCount+2*evenCount, part.CountLiveTerms(0, nil))
	}
}
