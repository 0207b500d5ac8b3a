package shard_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/text"
	"github.com/segue-db/segue/internal/storage/filecache"
)

const wideSegmentRowCount = 2000

// loadWideSegment loads one segment of the key and fields, whose values come from appendValue.
func loadWideSegment(
	t *testing.T, fields []*seguepb.Field, appendValue func(values *column.Column, row int),
) (*testCluster, *shard.View) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.schema.Fields = append([]*seguepb.Field{schema.FindPrimaryKey(c.schema)}, fields...)
	rows := segment.NewBatch(c.schema)
	for row := range wideSegmentRowCount {
		rows[0].AppendInt64(int64(row))
		for index := range fields {
			appendValue(&rows[1+index], row)
		}
		rows[len(rows)-1].AppendInt64(int64(row))
	}
	files, err := testCodecs.Segments[1].Encode(c.schema, rows)
	require.NoError(t, err)
	c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) {
		contents.Segments = []*seguepb.Segment{{
			Id: "segment", RowCount: wideSegmentRowCount, Range: wholeRange,
			Files: []*seguepb.FileReference{c.storeFile(format.KindSegment, 2, files[0].Data)},
		}}
	})
	return c, acquireView(t, c.loadWithoutUpdates())
}

// listCacheMappings returns the mappings of the files in the cache directory, named or not.
func (c *testCluster) listCacheMappings() (mappings []*procfs.ProcMap) {
	process, err := procfs.NewProc(os.Getpid())
	require.NoError(c.t, err)
	all, err := process.ProcMaps()
	require.NoError(c.t, err)
	for _, mapped := range all {
		if strings.Contains(mapped.Pathname, c.cacheDirectory) {
			mappings = append(mappings, mapped)
		}
	}
	return mappings
}

func (c *testCluster) isInCacheFile(address unsafe.Pointer) bool {
	for _, mapped := range c.listCacheMappings() {
		if mapped.StartAddr <= uintptr(address) && uintptr(address) < mapped.EndAddr {
			return true
		}
	}
	return false
}

func TestDecodedColumnsOfASegmentShareOneFile(t *testing.T) {
	var fields []*seguepb.Field
	for index := range uint32(20) {
		fields = append(
			fields,
			&seguepb.Field{Id: 200 + index, Name: fmt.Sprint("text", index), Type: schema.TypeString},
		)
	}
	c, view := loadWideSegment(t, fields, func(values *column.Column, row int) {
		values.Append(fmt.Append(nil, row*int(values.FieldID)))
	})
	require.Len(t, c.listCacheMappings(), 2)
	for index, field := range fields {
		const row = wideSegmentRowCount - 1
		require.True(t, c.isInCacheFile(unsafe.Pointer(&view.Parts[0].Table.Columns[1+index].Offsets[0])))
		require.Equal(t, fmt.Sprint(row*field.GetId()), string(view.Parts[0].GetValue(1+index, row)))
		require.NoError(t, view.Parts[0].VerifyValue(1+index, row))
	}
}

// loadSparseSegment also returns a search for the term that all rows have, and its postings.
func loadSparseSegment(t *testing.T) (*testCluster, *shard.View, *seguepb.ReadRequest, []text.Posting) {
	field := &seguepb.Field{Id: 200, Name: "sparse", Type: seguepb.DataType_DATA_TYPE_SPARSE_FLOAT_VECTOR}
	c, view := loadWideSegment(t, []*seguepb.Field{field}, func(values *column.Column, row int) {
		values.Append(schema.AppendSparseElement(schema.AppendSparseElement(nil, 0, float32(1+row)), uint32(1+row), 1))
	})
	query := text.ConvertSparseVector(schema.AppendSparseElement(nil, 0, 1))
	search := &seguepb.Search{FieldId: field.GetId(), SparseQueries: []*seguepb.SparseQuery{query}}
	postings := view.Parts[0].Terms[1].FindPostings(query.GetTerms()[0], wideSegmentRowCount)
	require.Len(t, postings, wideSegmentRowCount)
	return c, view, &seguepb.ReadRequest{Search: search, Limit: 1}, postings
}

func TestTermIndexOfASegmentIsInAFileUntilItIsSearched(t *testing.T) {
	c, view, request, postings := loadSparseSegment(t)
	require.True(t, c.isInCacheFile(unsafe.Pointer(&postings[0])))
	require.Equal(t, 8*(wideSegmentRowCount+1), view.Parts[0].Terms[1].CountBuiltBytes())
	residency := c.enableResidency()
	for range 2 {
		response := executor.Execute(t.Context(), []*shard.View{view}, request)
		require.Equal(t, []float32{-wideSegmentRowCount}, response.GetDistances(), response.GetErrorMessage())
		residency.Update(t.Context())
	}
	require.False(t, c.isInCacheFile(unsafe.Pointer(&postings[0])))
	require.NotZero(t, view.FindResidentColumns(0)&filter.GetColumnSet(1))
}

func TestLoadEstimateOfSparseRowsIsIndependentOfTheirTerms(t *testing.T) {
	c, _, _, _ := loadSparseSegment(t)
	require.EqualValues(t, (12+8)*wideSegmentRowCount, c.loadWithoutUpdates().EstimateLoadBytes())
}

func TestSparseSearchFailsIfItsTermIndexHasChangedSilently(t *testing.T) {
	const postingBytes, termEntryBytes = 8, 24
	// The offsets from the first posting are those of the last posting's value and of the term's first posting index.
	for _, offset := range []int{postingBytes*wideSegmentRowCount - 4, -termEntryBytes * (wideSegmentRowCount + 2)} {
		_, view, request, postings := loadSparseSegment(t)
		flipMappedBit(t, (*byte)(unsafe.Add(unsafe.Pointer(&postings[0]), offset)))
		response := executor.Execute(t.Context(), []*shard.View{view}, request)
		require.Contains(t, response.GetErrorMessage(), filecache.ErrDamaged.Error())
	}
}
