package milvusapi

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// inlineMemoryBackend fails its next inline search with nextError.
type inlineMemoryBackend struct {
	*memoryBackend
	mutex        sync.Mutex
	startedCount int
	nextError    error
}

func (b *inlineMemoryBackend) FindCachedCollection(ctx context.Context, name string) (*Collection, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.FindCollection(ctx, name)
}

func (b *inlineMemoryBackend) PeekCollection(name string) *Collection {
	collection, _ := b.FindCachedCollection(context.Background(), name)
	return collection
}

func (b *inlineMemoryBackend) Search(
	ctx context.Context,
	collection *Collection,
	request *SearchRequest,
) (SearchResult, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.memoryBackend.Search(ctx, collection, request)
}

func (b *inlineMemoryBackend) GetNameAge() time.Duration { return 0 }

func (b *inlineMemoryBackend) GetRouting() *seguepb.Routing { return nil }

func (b *inlineMemoryBackend) StartSearch(collection *Collection, request *SearchRequest, caller SearchCaller) bool {
	result, _ := b.Search(caller.GetContext(), collection, request)
	b.mutex.Lock()
	err := b.nextError
	b.startedCount, b.nextError = b.startedCount+1, nil
	b.mutex.Unlock()
	caller.FinishSearch(result, err)
	caller.Flush()
	return true
}

func (b *inlineMemoryBackend) runLocked(action func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	action()
}

func newInlineServer(t testing.TB) (*Server, *inlineMemoryBackend) {
	server, backend := newTestServer(t, makeSchema())
	_, err := server.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	inlineBackend := &inlineMemoryBackend{memoryBackend: backend}
	return NewServer(inlineBackend), inlineBackend
}

func listInlineSearches(t testing.TB) (requests []*milvuspb.SearchRequest) {
	for _, modify := range []func(*milvuspb.SearchRequest){
		func(*milvuspb.SearchRequest) {},
		func(r *milvuspb.SearchRequest) { r.Dsl, r.OutputFields = `price > 1 and label == "né"`, []string{"*"} },
		func(r *milvuspb.SearchRequest) { r.GuaranteeTimestamp, r.OutputFields = 1, []string{"color", "label"} },
		func(r *milvuspb.SearchRequest) {
			r.SearchParams = append(r.SearchParams, makePairs("params", `{"nprobe": 8, "radius": 4}`, "round_decimal", "1")...)
		},
		func(r *milvuspb.SearchRequest) {
			r.Dsl = "id > {lowest}"
			r.ExprTemplateValues = map[string]*schemapb.TemplateValue{"lowest": {Val: &schemapb.TemplateValue_Int64Val{Int64Val: 1}}}
		},
		func(r *milvuspb.SearchRequest) {
			vector := column.Cast[byte]([]float32{3, 4})
			r.SearchInput = &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: encodeMessage(t, &commonpb.PlaceholderGroup{
				Placeholders: []*commonpb.PlaceholderValue{{Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{vector, vector}}},
			})}
		},
	} {
		request := makeSearch(t, []float32{1, float32(len(requests))}, "metric_type", "L2")
		modify(request)
		requests = append(requests, request)
	}
	return requests
}

func TestInlineSearchHasTheResponseOfTheOrdinaryOne(t *testing.T) {
	server, backend := newInlineServer(t)
	client, requests := milvuspb.NewMilvusServiceClient(connectClient(t, server)), listInlineSearches(t)
	for _, request := range append(requests, requests...) {
		expected, err := server.Search(t.Context(), request)
		require.NoError(t, err)
		actual, err := client.Search(t.Context(), request)
		require.NoError(t, err)
		assert.True(t, proto.Equal(expected, actual), "%v\n%v", expected, actual)
	}
	backend.runLocked(func() { assert.Equal(t, 2*len(requests), backend.startedCount) })
}

func TestCachedTemplateHidesNoError(t *testing.T) {
	server, backend := newInlineServer(t)
	client, request := milvuspb.NewMilvusServiceClient(connectClient(t, server)), listInlineSearches(t)[0]
	getReason := func(request *milvuspb.SearchRequest, headers ...string) string {
		response, err := client.Search(metadata.AppendToOutgoingContext(t.Context(), headers...), request)
		require.NoError(t, err)
		return response.GetStatus().GetReason()
	}
	require.Empty(t, getReason(request))
	assert.Contains(t, getReason(request, DatabaseHeader, "default", DatabaseHeader, "other"), "database not found")
	assert.Contains(t, getReason(makeSearch(t, []float32{1, 2, 3}, "metric_type", "L2")), "dimension 3")
	backend.runLocked(func() { backend.nextError = ErrStaleName })
	assert.Empty(t, getReason(request), "a stale name repeats the search")
	backend.runLocked(func() {
		backend.collection = proto.CloneOf(backend.collection)
		backend.collection.Collection.Attributes[loadStateKey] = []byte(releasedValue)
	})
	assert.Contains(t, getReason(request), "was released")
}

// FuzzSearchTemplate requires that a template accepts only what Server.Search accepts, with the same meaning.
func FuzzSearchTemplate(f *testing.F) {
	for _, request := range listInlineSearches(f) {
		f.Add(encodeMessage(f, request))
	}
	server, backend := newInlineServer(f)
	var templates templateCache
	f.Fuzz(func(t *testing.T, encoded []byte) {
		encodedTemplate, arguments, isValid := splitSearchRequest(encoded, nil)
		if !isValid {
			return
		}
		var actual SearchRequest
		template := templates.findTemplate(backend, encodedTemplate)
		if template == nil || template.fillSearch(nil, &actual, arguments) != nil {
			return
		}
		request := &milvuspb.SearchRequest{}
		require.NoError(t, proto.Unmarshal(encoded, request))
		require.NoError(t, checkMessage(request))
		_, err := server.Search(t.Context(), request)
		require.NoError(t, err)
		expected := *backend.lastSearch
		require.True(t, proto.Equal(expected.Filter, actual.Filter))
		expected.Filter, actual.Filter = nil, nil
		require.Equal(t, expected, actual)
	})
}
