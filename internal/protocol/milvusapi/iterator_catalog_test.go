package milvusapi

import (
	"context"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// filterViewBackend has the view of the first page only for its filter. Its first page has the expiry bound -5.
type filterViewBackend struct {
	sortedBackend
	firstFilter *seguepb.Expression
	iterations  []*seguepb.Iteration
}

func (b *filterViewBackend) Search(
	ctx context.Context, collection *Collection, request *SearchRequest,
) (SearchResult, error) {
	if b.iterations = append(b.iterations, request.Iteration); b.firstFilter == nil {
		b.firstFilter = request.Iteration.GetFilter()
	}
	result, err := b.sortedBackend.Search(ctx, collection, request)
	result.Fingerprint = new(uint32(0))
	result.Views = []*seguepb.IterationView{{EndSequence: 9, ExpiryBoundUnixMs: new(int64(-5))}}
	if !proto.Equal(b.firstFilter, request.Iteration.GetFilter()) {
		*result.Fingerprint = 1
	}
	return result, err
}

func changePartitions(t *testing.T, collection *Collection, created, dropped, releasedIDs string) {
	record := collection.GetCollection()
	change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: created}}
	require.NoError(t, schema.ApplyChange(record, change, 1))
	change.Change = &seguepb.SchemaChange_DroppedPartition{DroppedPartition: dropped}
	require.NoError(t, schema.ApplyChange(record, change, 1))
	record.Attributes[releasedPartitionsKey] = []byte(releasedIDs)
}

func TestIteratorKeepsTheCatalogAndTheExpiryBoundOfItsFirstPage(t *testing.T) {
	maskKey := func(collection *Collection) {
		appendStringField(t, collection, "tier")
		appendStringField(t, collection, "other")
	}
	releasePartition := func(collection *Collection) { changePartitions(t, collection, "archive", "", "[1]") }
	createPartitions := func(collection *Collection) {
		changePartitions(t, collection, "stable", "", "[]")
		changePartitions(t, collection, "staging", "", "[]")
	}
	for name, test := range map[string]struct {
		text            string
		partitionNames  []string
		prepare, change func(*Collection)
		needsToken      bool
	}{
		"masked key":               {text: `tier == "gold"`, change: maskKey},
		"masked key of other type": {text: "tier > 5", change: maskKey},
		"first partition": {
			partitionNames: []string{defaultPartition},
			change:         func(collection *Collection) { changePartitions(t, collection, "today", "", "[]") },
		},
		"loaded partition": {
			prepare: releasePartition, needsToken: true,
			change: func(collection *Collection) { changePartitions(t, collection, "archive", "", "[]") },
		},
		"dropped partition": {
			prepare: releasePartition, needsToken: true,
			change: func(collection *Collection) { changePartitions(t, collection, "archive", "archive", "[1]") },
		},
		"dropped named partition": {
			partitionNames: []string{defaultPartition, "staging"}, prepare: createPartitions, needsToken: true,
			change: func(collection *Collection) { changePartitions(t, collection, "other", "staging", "[]") },
		},
		"recreated named partition": {
			partitionNames: []string{"staging", "stable", "staging"}, prepare: createPartitions, needsToken: true,
			change: func(collection *Collection) {
				changePartitions(t, collection, "stable", "staging", "[]")
				changePartitions(t, collection, "staging", "", "[]")
			},
		},
		"metric": {needsToken: true, change: func(collection *Collection) {
			schema.FindFieldByName(getSchema(collection), "vector").Metric = seguepb.Metric_METRIC_INNER_PRODUCT
		}},
	} {
		for _, hasToken := range []bool{true, test.needsToken} {
			_, rows := newTestServer(t, makeSchema())
			backend := &filterViewBackend{sortedBackend: sortedBackend{rows, []float32{1, 2, 3}}}
			schema.FindFieldByName(getSchema(rows.collection), "vector").Metric = seguepb.Metric_METRIC_L2
			if test.prepare != nil {
				test.prepare(rows.collection)
			}
			first, second := makePageRequest(t, "", 1, ""), makePageRequest(t, "", 1, "1")
			for _, request := range []*milvuspb.SearchRequest{first, second} {
				request.Dsl, request.PartitionNames = test.text, test.partitionNames
			}
			response, err := NewServer(backend).Search(t.Context(), first)
			require.NoError(t, err, name)
			if second.GuaranteeTimestamp = response.GetSessionTs(); hasToken {
				token := response.GetResults().GetSearchIteratorV2Results().GetToken()
				second.SearchParams = append(second.SearchParams, makePairs("search_iter_id", token)...)
			}
			test.change(rows.collection)

			response, err = NewServer(backend).Search(t.Context(), second)
			require.NoError(t, err, name)
			require.Equal(t, []float32{2}, response.GetResults().GetScores(), name)
			if hasToken {
				require.Len(t, backend.iterations, 2, name)
				require.EqualValues(t, -5, backend.iterations[1].GetExpiryBoundUnixMs(), name)
			}
		}
	}
}

func TestTokenKeepsItsSettingsAfterItsViewsAndBeforeItsLastKey(t *testing.T) {
	token := iterationToken{
		handle: handleMarker | 1, views: []*seguepb.IterationView{{EndSequence: 9}}, lastKey: []byte("k"),
		settings: &firstPageSettings{catalogState{17, seguepb.Metric_METRIC_COSINE, true, []uint64{0, 10}, nil}, 255},
	}
	// 0.6.0 removes the last key, and reads views until a hash start does not rise.
	const text = "segue4000000000000001.1.0.9.0.0.sff.11.3.1.0.a.0.0.k6b"
	require.Equal(t, text, token.formatToken())
	require.Equal(t, text, parseToken(text, 0).formatToken())

	token.settings.namedIDs = []uint64{0, 0, 10}
	const namedText = "segue4000000000000001.1.0.9.0.0.p0.0.a.0.0.sff.11.3.1.0.a.0.0.k6b"
	require.Equal(t, namedText, token.formatToken())
	require.Equal(t, namedText, parseToken(namedText, 0).formatToken())
}
