package query

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (f *fixture) changeSchema(change *seguepb.SchemaChange) {
	var err error
	f.collection, err = f.mirror.UpdateCollection(f.t.Context(), collectionID,
		func(stored *seguepb.CollectionRecord) error { return schema.ApplyChange(stored, change, 1) })
	require.NoError(f.t, err)
}

func (f *fixture) createPartition(name string) {
	f.changeSchema(&seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: name}})
}

func (f *fixture) dropPartition(name string) {
	f.changeSchema(&seguepb.SchemaChange{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: name}})
}

// appendPartitionRow logs a put of key into the partition with partitionID.
func (f *fixture) appendPartitionRow(key, partitionID int64) {
	rows, records := schema.NewBatch(f.collection.GetSchema()), recordv1.Codec{}
	rows[0].AppendInt64(key)
	rows[1].AppendInt64(partitionID)
	data, err := records.Encode(f.collection.GetSchema(), record.Mutation{Operation: record.Upsert, Rows: rows})
	require.NoError(f.t, err)
	object, _ := chunk.EncodeData(chunk.Identity{Sequence: f.logEnd}, nil, []*seguepb.LogRecord{
		{CollectionId: collectionID, Range: wholeRange, RowCount: 1, Version: records.Version(), Data: data},
	})
	require.NoError(f.t, objstore.Create(f.t.Context(), f.store, catalog.FormatChunkKey(0, f.logEnd), object, nil))
	f.logEnd++
}

// sendDirective is assignManifest with a wait that is far below wal.MaxStaleness.
func (f *fixture) sendDirective(manifest *seguepb.Manifest) {
	f.component.ApplyDirective(
		&seguepb.NodeDirective{Replicas: []*seguepb.ReplicaAssignment{{Collection: f.collection, Manifest: manifest}}},
	)
	time.Sleep(100 * time.Millisecond)
}

// dropPartitionBehindMove serves keys 1 and 2 in a partition. It then moves key 1 out and drops the partition, while
// the node cannot read the log.
func (f *fixture) dropPartitionBehindMove() *seguepb.Manifest {
	f.createPartition("old")
	manifest := f.commitManifest(segmentv1.Codec{})
	f.appendPartitionRow(1, 1)
	f.appendPartitionRow(2, 1)
	f.assignManifest(manifest)
	f.nodeStore.SetInterceptor(func(_ context.Context, request objstore.Request, send func() error) error {
		if strings.HasPrefix(request.Key, catalog.FormatChunkKey(0, 1)[:4]) {
			return errors.New("unreachable")
		}
		return send()
	})
	f.appendPartitionRow(1, 0)
	f.dropPartition("old")
	return manifest
}

func (f *fixture) requireMovedRowAfterCatchUp() {
	f.nodeStore.SetInterceptor(nil)
	time.Sleep(5 * time.Second)
	response := f.countRowsAtEpoch(false, f.collection.GetSchema().GetEpoch())
	require.Empty(f.t, response.GetErrorMessage())
	require.EqualValues(f.t, 1, response.GetCount())
}

func TestPartitionDropAppliesAfterTheWritesThatPrecedeIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.sendDirective(f.dropPartitionBehindMove())
		epoch := f.collection.GetSchema().GetEpoch()
		require.EqualValues(t, 2, f.countRowsAtEpoch(false, epoch-1).GetCount())
		require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRowsAtEpoch(false, epoch).GetError())
		f.requireMovedRowAfterCatchUp()
	})
}

func TestFilesThatOmitADroppedPartitionServeAfterTheWritesThatPrecedeTheDrop(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.dropPartitionBehindMove()
		// The flush of the first two chunks has omitted both rows.
		f.sendDirective(f.updateManifest(func(manifest *seguepb.Manifest) {
			manifest.Contents = &seguepb.ShardContents{FlushSequence: 3}
		}))
		response := f.countRowsAtEpoch(false, f.collection.GetSchema().GetEpoch()-1)
		require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, response.GetError())
		f.requireMovedRowAfterCatchUp()
	})
}

func TestReadOfANewTTLWaitsForTheWritesThatPrecedeIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		manifest := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(manifest)
		f.nodeStore.SetInterceptor(
			func(context.Context, objstore.Request, func() error) error { return errors.New("unreachable") })
		f.appendChunk(recordv1.Codec{})
		f.changeSchema(&seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 60}})
		f.sendDirective(manifest)
		require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRowsAtEpoch(false, 2).GetError())
		f.requireMovedRowAfterCatchUp()
	})
}

func TestLaggingReplicaAnswersWhileDropsFollowEachOther(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createPartition("kept")
		manifest := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(manifest)
		f.nodeStore.SetInterceptor(func(_ context.Context, _ objstore.Request, send func() error) error {
			time.Sleep(300 * time.Millisecond)
			return send()
		})
		epoch := f.collection.GetSchema().GetEpoch() + 1
		for range 60 {
			f.createPartition("tenant")
			f.dropPartition("tenant")
			f.sendDirective(manifest)
		}
		require.Empty(t, f.countRowsAtEpoch(false, epoch).GetErrorMessage())
	})
}
