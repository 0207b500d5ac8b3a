package milvusapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
)

// groupBackend answers each compound search with the next element of labels, which has the group of each hit.
type groupBackend struct {
	*memoryBackend
	labels [][]string
}

func (b *groupBackend) SearchCompound(
	_ context.Context,
	_ *Collection,
	request *CompoundRequest,
) (SearchResult, error) {
	labels := b.labels[0]
	b.labels = b.labels[1:]
	rows := column.Batch{{Width: 8}, {FieldID: request.Groupings[0].GetFieldId()}}
	for key, label := range labels {
		rows[0].AppendInt64(int64(key))
		rows[1].Append([]byte(label))
	}
	return SearchResult{
		Rows:      rows,
		Distances: make([]float32, len(labels)),
		HitCounts: []uint32{uint32(len(labels))},
	}, nil
}

func TestGroupedSearchIsRepeatedIfAGroupDisappearsBetweenItsReads(t *testing.T) {
	_, memory := newIndexedServer(t)
	request := makeSearch(t, []float32{1, 0}, "group_by_field", "label", "group_size", "2")
	backend := &groupBackend{memory, [][]string{{"a", "b"}, {"a", "a"}, {"a", "c"}, {"a", "c", "a"}}}
	response, err := NewServer(backend).Search(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []int64{0, 2, 1}, response.GetResults().GetIds().GetIntId().GetData())
	require.Equal(t, []string{"a", "a", "c"},
		response.GetResults().GetGroupByFieldValue().GetScalars().GetStringData().GetData())

	for range maxPinAttempts {
		backend.labels = append(backend.labels, []string{"a", "b"}, []string{"a"})
	}
	_, err = NewServer(backend).Search(t.Context(), request)
	require.ErrorIs(t, err, ErrUnavailable)
}
