package milvusapi

import (
	"context"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestDroppedLevelReturnsToThatOfTheCreation(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	backend.collection.Collection.Attributes[consistencyKey] = []byte("Strong")
	for _, overrides := range [][]string{nil, {"Eventually", "Session"}} {
		for _, level := range overrides {
			_, err := server.AlterCollection(t.Context(), &milvuspb.AlterCollectionRequest{
				CollectionName: testCollectionName, Properties: makePairs(consistencyProperty, level),
			})
			require.NoError(t, err)
		}
		_, err := server.AlterCollection(t.Context(), &milvuspb.AlterCollectionRequest{
			CollectionName: testCollectionName, DeleteKeys: []string{consistencyProperty},
		})
		require.NoError(t, err)
		require.Equal(t, commonpb.ConsistencyLevel_Strong, getConsistencyLevel(backend.collection))
	}
}

func TestCreationThatTheFirstReleaseServedCanBeRepeated(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	backend.collection.Collection.Attributes[propertyPrefix+descriptionProperty] = []byte(`"shoes"`)
	backend.collection.Collection.Attributes[propertyPrefix+consistencyProperty] = []byte(`"0"`)
	for description, expected := range map[string]error{"shoes": nil, "hats": ErrAlreadyExists} {
		request := makeCreation(t, makeSchema())
		request.Properties = makePairs(
			isolationProperty,
			"false",
			descriptionProperty,
			description,
			consistencyProperty,
			"0",
		)
		_, err := server.CreateCollection(t.Context(), request)
		require.ErrorIs(t, err, expected)
	}
}

func TestOnlyAPlainListOfAnEarlierKeyIsRefused(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	previous := &seguepb.CollectionRecord{
		Schema: &seguepb.Schema{Fields: []*seguepb.Field{{Name: "label", PrimaryKey: true}}},
	}
	require.NoError(t, catalog.AddPredecessors(
		backend.collection.Collection, testCollectionName, []*seguepb.CollectionRecord{previous}))
	client := milvuspb.NewMilvusServiceClient(connectClient(t, server))
	for text, expectedCode := range map[string]int32{`label in ['a]', "b"]`: 109, `label in ['a'] and stock in [1]`: 0} {
		response, err := client.Delete(
			t.Context(),
			&milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: text},
		)
		require.NoError(t, err)
		require.Equal(t, expectedCode, response.GetStatus().GetCode(), text)
	}
}

// leaderlessBackend answers no alteration.
type leaderlessBackend struct{ *memoryBackend }

func (leaderlessBackend) AlterCollection(ctx context.Context, _ *seguepb.AlterCollectionRequest) error {
	<-ctx.Done()
	return NewError(ErrUnavailable, "no leader")
}

func TestLoadOfALoadedCollectionSucceedsWithoutALeader(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		for state, expected := range map[string]error{loadedValue: nil, releasedValue: ErrUnavailable} {
			_, backend := newTestServer(t, makeSchema())
			backend.collection.Collection.Attributes[loadStateKey] = []byte(state)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			request := &milvuspb.LoadCollectionRequest{CollectionName: testCollectionName}
			_, err := NewServer(leaderlessBackend{backend}).LoadCollection(ctx, request)
			cancel()
			require.ErrorIs(t, err, expected, state)
		}
	})
}

func TestLoadWithoutALeaderReturnsBeforeAShortDeadline(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		_, backend := newTestServer(t, makeSchema())
		backend.collection.Collection.Attributes[loadStateKey] = []byte(loadedValue)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request := &milvuspb.LoadCollectionRequest{CollectionName: testCollectionName}
		_, err := NewServer(leaderlessBackend{backend}).LoadCollection(ctx, request)
		require.NoError(t, err)
		deadline, _ := ctx.Deadline()
		require.Positive(t, time.Until(deadline))
	})
}

func TestPropertyOfTheCreationCanBeDropped(t *testing.T) {
	backend := &memoryBackend{}
	server, creation := NewServer(backend), makeCreation(t, makeSchema())
	creation.Properties = makePairs(consistencyProperty, "Strong", descriptionProperty, "temporary")
	_, err := server.CreateCollection(t.Context(), creation)
	require.NoError(t, err)
	_, err = server.AlterCollection(t.Context(), &milvuspb.AlterCollectionRequest{
		CollectionName: testCollectionName, DeleteKeys: []string{consistencyProperty, descriptionProperty},
	})
	require.NoError(t, err)
	require.Equal(t, commonpb.ConsistencyLevel_Bounded, getConsistencyLevel(backend.collection))
	require.Empty(t, encodeSchema(backend.collection).GetDescription())
}
