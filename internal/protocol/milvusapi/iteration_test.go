package milvusapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// viewBackend is a sortedBackend that applies filters on the key, and describes its view.
type viewBackend struct {
	sortedBackend
	fingerprint, outputFingerprint uint32
	// canRestore makes a request for the view at sequence 9 return fingerprints of 0.
	canRestore, hasFailedCall bool
	// hasViewCopy does the same for a request that avoids rebuilt views.
	hasViewCopy  bool
	renewalCount int
}

func (b *viewBackend) Search(
	ctx context.Context, collection *Collection, request *SearchRequest,
) (SearchResult, error) {
	unlimited := *request
	unlimited.Limit = len(b.distances)
	all, searchError := b.sortedBackend.Search(ctx, collection, &unlimited)
	program, err := filter.Compile(getSchema(collection), request.Filter)
	if err := errors.Join(searchError, err); err != nil {
		return all, err
	}
	table := filter.Table{Columns: schema.NewBatch(getSchema(collection)), Indexes: &filter.Indexes{}}
	table.Columns[0].Data = all.Rows[0].Data
	var selection filter.Selection
	selection.Bind(program, &table, all.Rows.Len(), nil)
	rows := selection.AppendRows(nil)
	rows = rows[:min(len(rows), request.Limit)]
	result := SearchResult{
		Rows: column.Batch{all.Rows[0].Select(rows)}, HitCounts: []uint32{uint32(len(rows))},
		Fingerprint: new(b.fingerprint), HasFailedCall: b.hasFailedCall, RenewViewCopy: func() { b.renewalCount++ },
		Views: []*seguepb.IterationView{{EndSequence: 9, OutputFingerprint: b.outputFingerprint}},
	}
	for _, row := range rows {
		result.Distances = append(result.Distances, all.Distances[row])
	}
	result.Views[0].IsRebuilt = b.hasViewCopy && !request.AvoidsRebuiltViews
	views := request.Iteration.GetViews()
	if b.canRestore && len(views) == 1 && views[0].GetEndSequence() == 9 ||
		b.hasViewCopy && request.AvoidsRebuiltViews {
		*result.Fingerprint, result.Views[0].OutputFingerprint = 0, 0
	}
	return result, nil
}

// iterateRanges returns the keys that Java's SearchIterator reads. That of pymilvus differs only by parentheses.
func iterateRanges(t *testing.T, server *Server, text string, radius *float32, roundDecimal int) (keys []int64) {
	const width, maxEmptyPages = 0.05, 21
	var lastScore float32
	var lastKeys []int64
	var timestamp uint64
	for emptyCount := 0; emptyCount < maxEmptyPages && len(keys) < 1000; {
		request := makeSearch(t, []float32{1, 0}, "topk", "7", "metric_type", "L2", "iterator", "True",
			"round_decimal", fmt.Sprint(roundDecimal))
		request.Dsl, request.GuaranteeTimestamp = text, timestamp
		pageRadius := radius
		if timestamp != 0 {
			list, _ := json.Marshal(lastKeys)
			request.Dsl += " and id not in " + string(list)
			request.SearchParams = append(request.SearchParams, makePairs("range_filter", fmt.Sprint(lastScore))...)
			if guess := lastScore + width*float32(emptyCount+1); radius == nil || guess < *radius {
				pageRadius = &guess
			}
		}
		if pageRadius != nil {
			request.SearchParams = append(request.SearchParams, makePairs("radius", fmt.Sprint(*pageRadius))...)
		}
		response, err := server.Search(t.Context(), request)
		require.NoError(t, err)
		timestamp = response.GetSessionTs()
		emptyCount++
		for index, key := range response.Results.Ids.GetIntId().GetData() {
			if score := response.Results.Scores[index]; score != lastScore {
				lastScore, lastKeys = score, nil
			}
			keys, lastKeys, emptyCount = append(keys, key), append(lastKeys, key), 0
		}
	}
	return keys
}

func TestFirstIteratorProtocolReturnsEachRowWithinTheRadiusOnce(t *testing.T) {
	_, rows := newTestServer(t, makeSchema())
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		backend := &viewBackend{sortedBackend: sortedBackend{memoryBackend: rows}, fingerprint: random.Uint32()}
		for range 60 {
			center := []float32{-3, -0.05, 5, 400, 3e7}[random.IntN(5)]
			backend.distances = append(backend.distances, center+random.Float32()/10)
		}
		slices.Sort(backend.distances)
		boundary := backend.distances[20+random.IntN(40)]
		radius := []*float32{nil, &boundary, new(getNextDistance(boundary))}[random.IntN(3)]
		var expected []int64
		for key, distance := range backend.distances {
			if (key < 30 || key > 33) && (radius == nil || distance < *radius) {
				expected = append(expected, int64(key))
			}
		}
		require.Equal(t, expected, iterateRanges(t, NewServer(backend), "id < 30 or id > 33", radius, random.IntN(4)-1))
	}
}

// startIterator returns the request for the second page.
func startIterator(ctx context.Context, t *testing.T) (*viewBackend, *milvuspb.SearchRequest) {
	_, rows := newTestServer(t, makeSchema())
	backend := &viewBackend{sortedBackend: sortedBackend{rows, []float32{1, 2, 3}}}
	response, err := NewServer(backend).Search(ctx, makePageRequest(t, "L2", 1, ""))
	require.NoError(t, err)
	request, token := makePageRequest(t, "L2", 1, "1"), response.Results.SearchIteratorV2Results.Token
	request.SearchParams = append(request.SearchParams, makePairs("search_iter_id", token)...)
	return backend, request
}

func TestPageFromAnotherViewIsRestoredOrRefused(t *testing.T) {
	for _, fingerprints := range [][2]uint32{{1, 1}, {0, 1}} {
		backend, request := startIterator(t.Context(), t)
		backend.fingerprint, backend.outputFingerprint = fingerprints[0], fingerprints[1]
		_, err := NewServer(backend).Search(t.Context(), request)
		require.ErrorContains(t, err, "the search iterator has expired")

		backend.hasFailedCall = true
		_, err = NewServer(backend).Search(t.Context(), request)
		require.ErrorIs(t, err, ErrUnavailable)

		backend.canRestore = true
		response, err := NewServer(backend).Search(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []float32{2}, response.Results.Scores)
	}
}

func TestPageComesFromTheCopyOfALostView(t *testing.T) {
	for _, userAgent := range []string{"grpc-go/1.71.0", "grpc-python/1.71.0"} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", userAgent))
		backend, request := startIterator(ctx, t)
		backend.fingerprint, backend.hasViewCopy = 1, true
		response, err := NewServer(backend).Search(ctx, request)
		require.NoError(t, err)
		require.Equal(t, []float32{2}, response.Results.Scores)
	}
}

func TestOnlyAnAcceptedPageRenewsTheCopyOfItsView(t *testing.T) {
	backend, request := startIterator(t.Context(), t)
	for _, backend.fingerprint = range []uint32{0, 1} {
		_, err := NewServer(backend).Search(t.Context(), request)
		require.Equal(t, backend.fingerprint == 0, err == nil)
		require.Equal(t, 1, backend.renewalCount)
	}
}

func TestIteratorOfTheGoSDKSurvivesALostView(t *testing.T) {
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", "grpc-go/1.71.0"))
	backend, request := startIterator(ctx, t)
	backend.fingerprint, backend.canRestore = 1, true
	_, err := NewServer(backend).Search(ctx, request)
	require.NoError(t, err)
}

func TestIteratorsWithTheSameRadiusHaveTheirOwnIDs(t *testing.T) {
	backend, _ := startIterator(t.Context(), t)
	request := makeSearch(t, []float32{1, 0}, "topk", "1", "metric_type", "L2", "iterator", "True", "radius", "5")
	countIDs := func(iteratorCount int, getFingerprint func() uint32) int {
		ids := map[uint64]bool{}
		for range iteratorCount {
			backend.fingerprint = getFingerprint()
			response, err := NewServer(backend).Search(t.Context(), request)
			require.NoError(t, err)
			ids[response.GetSessionTs()>>fingerprintBits] = true
		}
		return len(ids)
	}
	require.Greater(t, countIDs(20, rand.Uint32), 10)
	// Iterators over the same rows may share a view, but each must have a choice if its ID is in use.
	require.Equal(t, radiusIDChoices, countIDs(500, func() uint32 { return 7 }))
}

func TestRowFilterIsNotSplitWithinAStringLiteral(t *testing.T) {
	collection := &Collection{Collection: &seguepb.CollectionRecord{Schema: &seguepb.Schema{
		Fields: []*seguepb.Field{{Name: "id", PrimaryKey: true}},
	}}}
	for text, expected := range map[string]string{
		`a or b and id not in ["x and id not in ["]`:      `(a or b) and id not in ["x and id not in ["]`,
		`a == 'é"' and id not in ["\" and id not in []"]`: `(a == 'é"') and id not in ["\\\" and id not in []"]`,
		`id not in ['x and id not in [']`:                 `id not in ['x and id not in [']`,
	} {
		require.Equal(t, expected, correctKeyExclusion(collection, text))
	}
}
