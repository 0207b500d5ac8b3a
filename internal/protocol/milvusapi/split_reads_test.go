package milvusapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// limitedBackend refuses an answer as a query node does. Row n has the dynamic key "tag" n, and the distance |n - x|
// from the vector (x, 0).
type limitedBackend struct {
	*memoryBackend
	rows           column.Batch
	maxAnswerBytes int
	isDeleted      map[uint32]bool
	// beforeExactSearch may be nil.
	beforeExactSearch func()
}

func newLimitedServer(t *testing.T, rowCount, keyBytes, maxAnswerBytes int) (*Server, *limitedBackend) {
	_, created := newTestServer(t, &schemapb.CollectionSchema{EnableDynamicField: true, Fields: []*schemapb.FieldSchema{
		{
			Name:         "id",
			DataType:     schemapb.DataType_VarChar,
			IsPrimaryKey: true,
			TypeParams:   makePairs("max_length", "65535"),
		},
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: makePairs("dim", "2")},
	}})
	b := &limitedBackend{memoryBackend: created, maxAnswerBytes: maxAnswerBytes, isDeleted: map[uint32]bool{}}
	b.rows = schema.NewBatch(getSchema(b.collection))
	for row := range rowCount {
		b.rows[0].Append(fmt.Appendf(nil, "%04d%s", row, strings.Repeat("k", keyBytes-4)))
		b.rows[1].Append(make([]byte, 8))
		b.rows[2].Append(fmt.Appendf(nil, `{"tag":%d,"text":"%0100d"}`, row, 0))
	}
	return NewServer(b), b
}

func (b *limitedBackend) findRows(expression *seguepb.Expression) []uint32 {
	program, err := filter.Compile(getSchema(b.collection), expression)
	if err != nil {
		panic(err)
	}
	var selection filter.Selection
	checkpoint := preempt.NewCheckpoint(context.Background())
	selection.Bind(program, &filter.Table{Columns: b.rows, Indexes: &filter.Indexes{}}, b.rows.Len(), &checkpoint)
	return slices.DeleteFunc(listRowIndexes(b.rows.Len()), func(row uint32) bool {
		return b.isDeleted[row] || !selection.Matches(row)
	})
}

// selectPage returns the part of rows that options asks for.
func (b *limitedBackend) selectPage(rows []uint32, options ReadOptions) ([]uint32, error) {
	rows = rows[:min(len(rows), options.Offset+options.Limit)]
	if len(rows)*(len(b.rows[0].Bytes(0))+100*len(options.OutputFieldIDs)) > b.maxAnswerBytes {
		return nil, newInvalidError("the result of %d rows exceeds the limit of %d bytes", len(rows), b.maxAnswerBytes)
	}
	return rows[min(len(rows), options.Offset):], nil
}

func (b *limitedBackend) Query(_ context.Context, _ *Collection, options ReadOptions) (column.Batch, error) {
	rows, err := b.selectPage(b.findRows(options.Filter), options)
	return b.rows.Select(rows), err
}

func (b *limitedBackend) Search(_ context.Context, _ *Collection, search *SearchRequest) (SearchResult, error) {
	if search.Exact && b.beforeExactSearch != nil {
		b.beforeExactSearch()
	}
	var result SearchResult
	var hitRows []uint32
	for vector := range slices.Chunk(search.Vectors, 2) {
		getDistance := func(row uint32) float32 { return max(float32(row)-vector[0], vector[0]-float32(row)) }
		rows := b.findRows(search.Filter)
		slices.SortStableFunc(rows, func(left, right uint32) int {
			return cmp.Compare(getDistance(left), getDistance(right))
		})
		rows, err := b.selectPage(rows, search.ReadOptions)
		if err != nil {
			return result, err
		}
		for _, row := range rows {
			result.Distances = append(result.Distances, getDistance(row))
		}
		hitRows, result.HitCounts = append(hitRows, rows...), append(result.HitCounts, uint32(len(rows)))
	}
	result.Rows = b.rows.Select(hitRows)
	return result, nil
}

func formatTags(first, count, step int) [][]byte {
	tags := [][]byte{}
	for index := range count {
		tags = append(tags, fmt.Appendf(nil, `{"tag":%d}`, first+index*step))
	}
	return tags
}

func TestQueryWithASmallResultIsReadInParts(t *testing.T) {
	server, _ := newLimitedServer(t, 300, 4, 2000)
	for _, test := range []struct{ offset, limit, expectedCount int }{
		{0, -1, 150}, {0, 70, 70}, {100, 10, 10}, {100, 70, 50}, {150, 10, 0}, {200, 10, 0},
	} {
		result, err := server.Query(t.Context(), &milvuspb.QueryRequest{
			CollectionName: testCollectionName, Expr: "tag % 2 == 0", OutputFields: []string{"tag"},
			QueryParams: makePairs("offset", strconv.Itoa(test.offset), "limit", strconv.Itoa(test.limit)),
		})
		require.NoError(t, err, test)
		tags := result.GetFieldsData()[0].GetScalars().GetJsonData().GetData()
		require.Equal(t, formatTags(2*test.offset, test.expectedCount, 2), tags, test)
	}
}

func TestSearchWithASmallResultIsReadInParts(t *testing.T) {
	server, backend := newLimitedServer(t, 300, 4, 2000)
	searchTags := func(offset string) [][]byte {
		request := makeSearch(t, []float32{300, 0}, "topk", "50", "offset", offset, "metric_type", "L2")
		request.Dsl, request.OutputFields = "tag % 2 == 0", []string{"tag"}
		result, err := server.Search(t.Context(), request)
		require.NoError(t, err)
		return result.GetResults().GetFieldsData()[0].GetScalars().GetJsonData().GetData()
	}
	require.Equal(t, formatTags(298, 50, -2), searchTags("0"))
	require.Equal(t, formatTags(58, 30, -2), searchTags("120"))

	backend.beforeExactSearch = func() { backend.isDeleted[298] = true }
	require.Equal(t, formatTags(296, 50, -2), searchTags("0"), "a hit is deleted between the parts")
}

func TestDeleteByFilterAdaptsItsPagesToLongKeys(t *testing.T) {
	const keyBytes, rowCount = 60_000, maxDeletePageBytes/60_000 + 10
	for _, maxAnswerBytes := range []int{100 * keyBytes, 2 * maxDeletePageBytes} {
		server, backend := newLimitedServer(t, rowCount, keyBytes, maxAnswerBytes)
		request := &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "tag > 0"}
		result, err := server.Delete(t.Context(), request)
		require.NoError(t, err)
		require.EqualValues(t, rowCount-1, result.GetDeleteCnt())
		for _, mutation := range backend.mutations {
			require.LessOrEqual(t, len(mutation.Rows.Keys().Data), maxDeletePageBytes)
		}
	}
}
