package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

func TestClassDependsOnTheFormOfASearchAndNotOnItsValues(t *testing.T) {
	makeFilter := func(fieldID uint32, values ...int64) *seguepb.Expression {
		field := &seguepb.Field{Id: fieldID, Type: seguepb.DataType_DATA_TYPE_INT64}
		return filter.MatchValues(field, &column.Column{FieldID: fieldID, Width: 8, Data: column.Cast[byte](values)})
	}
	computeClass := func(change func(*milvusapi.SearchRequest)) uint64 {
		request := makeSearch(0, 10, 1)
		request.Filter = makeFilter(102, 1, 2)
		change(request)
		plan := readPlan{options: request.ReadOptions, search: &seguepb.Search{
			MaxDistance: request.MaxDistance, MinProbeCount: uint32(request.MinProbeCount),
		}}
		return plan.computeClassID(1)
	}
	baseClass := computeClass(func(*milvusapi.SearchRequest) {})
	require.Equal(t, baseClass, computeClass(func(r *milvusapi.SearchRequest) {
		r.Filter, r.Limit = makeFilter(102, 7, 8, 9), 1
	}))
	for name, change := range map[string]func(*milvusapi.SearchRequest){
		"no filter":   func(r *milvusapi.SearchRequest) { r.Filter = nil },
		"other field": func(r *milvusapi.SearchRequest) { r.Filter = makeFilter(103, 1, 2) },
		"longer list": func(r *milvusapi.SearchRequest) { r.Filter = makeFilter(102, 1, 2, 3, 4) },
		"limit":       func(r *milvusapi.SearchRequest) { r.Limit = 40 },
		"range":       func(r *milvusapi.SearchRequest) { r.MaxDistance = new(float32(1)) },
		"nprobe":      func(r *milvusapi.SearchRequest) { r.MinProbeCount = 64 },
	} {
		require.NotEqual(t, baseClass, computeClass(change), name)
	}
}

func TestClassOutlastsARetrainingOfTheSameSize(t *testing.T) {
	plan := planSearch(makeCollection(), makeSearch(0, 10, 3))
	computeID := func(codebookID uint64, fieldID, listCount uint32) uint64 {
		return plan.computeClassID(
			computePoolID(1, &seguepb.CodebookReference{Id: codebookID, FieldId: fieldID, ListCount: listCount}),
		)
	}
	require.Equal(t, computeID(1, 101, 5000), computeID(2, 101, 5500))
	require.NotEqual(t, computeID(1, 101, 5000), computeID(2, 101, 10_000))
	require.NotEqual(t, computeID(1, 101, 5000), computeID(2, 102, 5000))
}
