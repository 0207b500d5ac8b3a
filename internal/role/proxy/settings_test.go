package proxy

import (
	"context"
	"errors"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// storeLoadState changes every record and the directory in the bucket, and sends no routing.
func (f *nameFixture) storeLoadState(revision uint64, state string) {
	f.source.router.readRecord = func(_ context.Context, collectionID uint64) (*seguepb.CollectionRecord, error) {
		record := proto.CloneOf(f.routing.GetCollections()[collectionID-1].GetCollection())
		record.Header = &seguepb.RecordHeader{Epoch: 1, Revision: revision}
		record.Attributes = map[string][]byte{"milvus.load_state": []byte(state)}
		// The routes are parallel to the routing's shards, so the proxy must not adopt these.
		record.Shards = nil
		return record, nil
	}
	f.storeDirectory(revision, map[string]uint64{"first": 1, "second": 2}, 1)
}

func TestProxyWithoutRoutingReadsChangedSettingsFromTheBucket(t *testing.T) {
	f := newNameFixture(t)
	f.storeLoadState(2, "released")
	for _, level := range []commonpb.ConsistencyLevel{commonpb.ConsistencyLevel_Strong, commonpb.ConsistencyLevel_Bounded} {
		_, err := f.queryName("live", level, "id >= 0")
		require.ErrorIs(t, err, milvusapi.ErrCollectionNotLoaded, level)
		f.source.router.applyRouting(f.routing, 1)
	}
	f.storeLoadState(3, "loaded")
	f.requireAnswer("live", commonpb.ConsistencyLevel_Bounded, "first")
	listed, err := f.ShowCollections(t.Context(), &milvuspb.ShowCollectionsRequest{Type: milvuspb.ShowType_InMemory})
	require.NoError(t, err)
	require.Equal(t, []string{"first", "second"}, listed.GetCollectionNames())
}

func TestProxyWithoutRoutingAndWithoutTheRecordRefusesReads(t *testing.T) {
	t.Parallel()
	f := newNameFixture(t)
	f.storeLoadState(2, "released")
	f.source.router.readRecord = func(context.Context, uint64) (*seguepb.CollectionRecord, error) {
		return nil, errors.New("injected failure")
	}
	_, err := f.queryName("first", commonpb.ConsistencyLevel_Strong, "id >= 0")
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	require.Nil(t, (&nameResolver{router: f.source.router, logs: f.source}).PeekCollection("first"))

	f.routing.DirectoryRevision = 2
	f.source.router.applyRouting(f.routing, 1)
	f.requireAnswer("first", commonpb.ConsistencyLevel_Strong, "first")
}

func TestListWithAnUnroutedNameIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newNameFixture(t)
	f.storeDirectory(2, map[string]uint64{"first": 1, "second": 2, "third": 3}, 1)
	_, err := f.ShowCollections(t.Context(), &milvuspb.ShowCollectionsRequest{})
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
}

func TestMoveOfAnotherNameToACollectionDoesNotInterruptItsRequests(t *testing.T) {
	f := newNameFixture(t)
	collection := f.source.router.table.Load().byName["first"]
	for index, movedName := range []string{"live", "first"} {
		revision := uint64(2 + index)
		f.source.router.readRecord = func(context.Context, uint64) (*seguepb.CollectionRecord, error) {
			record := proto.CloneOf(collection.GetCollection())
			record.Header = &seguepb.RecordHeader{Epoch: 1, Revision: revision}
			predecessors := []*seguepb.CollectionRecord{f.routing.GetCollections()[1].GetCollection()}
			return record, catalog.AddPredecessors(record, movedName, predecessors)
		}
		f.storeDirectory(revision, map[string]uint64{"first": 1, "second": 2}, 1)
		require.NoError(t, f.source.ReadNames(t.Context()))
		require.Equal(t, movedName == "first", errors.Is(f.source.router.checkName(collection), milvusapi.ErrStaleName))
	}
}

func TestProxyWithoutTheBucketTakesARecordOnlyFromALeaderThatHasItsDirectory(t *testing.T) {
	routes := &router{readRecord: func(ctx context.Context, _ uint64) (*seguepb.CollectionRecord, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	for leaderEpoch, isAccepted := range map[uint64]bool{1: false, 2: true, 3: true} {
		bubble.RunTest(t, func(t *testing.T) {
			routes.getLeaderRecord = func(context.Context, uint64) (*seguepb.CollectionRecord, error) {
				return &seguepb.CollectionRecord{Header: &seguepb.RecordHeader{Epoch: leaderEpoch}}, nil
			}
			ctx, cancel := context.WithTimeout(t.Context(), settingsTimeout)
			defer cancel()
			record, err := routes.fetchRecord(ctx, 1, &seguepb.RecordHeader{Epoch: 2})
			require.Equal(t, isAccepted, err == nil && record != nil && ctx.Err() == nil, leaderEpoch)
		})
	}
}
