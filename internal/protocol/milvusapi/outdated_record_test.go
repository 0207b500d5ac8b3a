package milvusapi

import (
	"context"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/transport/precondition"
)

func (*memoryBackend) HasGeneration(context.Context, uint32) (bool, error) { return true, nil }

// alterationRecorder keeps the last alteration, and does not apply it.
type alterationRecorder struct {
	*memoryBackend
	hasGeneration bool
	request       *seguepb.AlterCollectionRequest
	hasRevision   bool
}

func (r *alterationRecorder) HasGeneration(context.Context, uint32) (bool, error) {
	return r.hasGeneration, nil
}

func (r *alterationRecorder) AlterCollection(ctx context.Context, request *seguepb.AlterCollectionRequest) error {
	pairs, _ := metadata.FromOutgoingContext(ctx)
	r.request, r.hasRevision = request, len(pairs.Get(precondition.RecordRevisionKey)) > 0
	return nil
}

func dropProperty(t *testing.T, backend Backend, name string) {
	request := &milvuspb.AlterCollectionRequest{CollectionName: testCollectionName, DeleteKeys: []string{name}}
	_, err := NewServer(backend).AlterCollection(t.Context(), request)
	require.NoError(t, err)
}

func TestLeaderDecidesWhetherACollectionHasAPartitionOrATTL(t *testing.T) {
	for _, hasGeneration := range []bool{false, true} {
		_, backend := newTestServer(t, makeSchema())
		recorder := &alterationRecorder{memoryBackend: backend, hasGeneration: hasGeneration}
		_, err := NewServer(recorder).DropPartition(t.Context(),
			&milvuspb.DropPartitionRequest{CollectionName: testCollectionName, PartitionName: "de"})
		require.NoError(t, err)
		require.NotNil(t, recorder.request)
		require.Equal(t, hasGeneration, recorder.request.GetSchemaChange() != nil)

		recorder.request = nil
		dropProperty(t, recorder, TTLProperty)
		require.Equal(t, hasGeneration, recorder.request.GetSchemaChange() != nil)
	}
}

func TestDropOfAnOverridingPropertyConflictsWithARecordThatHasIt(t *testing.T) {
	for name := range overriddenKeys {
		_, backend := newTestServer(t, makeSchema())
		recorder := &alterationRecorder{memoryBackend: backend}
		dropProperty(t, recorder, name)
		require.True(t, recorder.hasRevision)
		require.Contains(t, recorder.request.GetAttributes(), originalPrefix+name)
	}
}

// newPartitionedServer has the partitions "de" and "fr", with the IDs 1 and 2.
func newPartitionedServer(t *testing.T) (*Server, *memoryBackend) {
	server, backend := newTestServer(t, makeSchema())
	for _, name := range []string{"de", "fr"} {
		change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: name}}
		require.NoError(t, schema.ApplyChange(backend.collection.GetCollection(), change, 1))
	}
	return server, backend
}

func releaseFirstPartition(t *testing.T, server *Server) {
	_, err := server.ReleasePartitions(t.Context(),
		&milvuspb.ReleasePartitionsRequest{CollectionName: testCollectionName, PartitionNames: []string{"de"}})
	require.NoError(t, err)
}

func TestReadOfAllPartitionsExcludesOnlyTheReleasedOnesThatExist(t *testing.T) {
	server, backend := newPartitionedServer(t)
	releaseFirstPartition(t, server)
	actual, err := selectLoadedPartitions(backend.collection, nil)
	require.NoError(t, err)
	expected := filter.ExcludeGroups(schema.FindHiddenField(getSchema(backend.collection), schema.PartitionField),
		&column.Column{Width: 8, Data: schema.EncodeInt64(1)})
	require.True(t, proto.Equal(expected, actual), actual)

	drop := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: "de"}}
	require.NoError(t, schema.ApplyChange(backend.collection.GetCollection(), drop, 1))
	actual, err = selectLoadedPartitions(backend.collection, nil)
	require.NoError(t, err)
	require.Nil(t, actual)
}

func TestLoadOfAPartitionReleasesNoOtherOneOfANewCollection(t *testing.T) {
	server, backend := newPartitionedServer(t)
	_, err := server.LoadPartitions(t.Context(),
		&milvuspb.LoadPartitionsRequest{CollectionName: testCollectionName, PartitionNames: []string{"de"}})
	require.NoError(t, err)
	require.Empty(t, listReleasedPartitionIDs(backend.collection))
}

//nolint:staticcheck // The Java SDK uses these fields.
func TestShowPartitionsHasTheLoadProgressOfEachPartition(t *testing.T) {
	server, backend := newPartitionedServer(t)
	backend.collection.Shards = []*seguepb.ShardRoute{{Addresses: []string{"query-1"}}}
	releaseFirstPartition(t, server)
	response, err := server.ShowPartitions(t.Context(), &milvuspb.ShowPartitionsRequest{
		CollectionName: testCollectionName, PartitionNames: []string{"de", "fr"}, Type: milvuspb.ShowType_InMemory,
	})
	require.NoError(t, err)
	require.Equal(t, []int64{0, 100}, response.GetInMemoryPercentages())
}
