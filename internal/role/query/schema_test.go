package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestShardWithAnUnknownFieldTypeIsNotServed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		manifest := f.commitManifest(segmentv1.Codec{})
		f.collection.Schema.Fields = append(f.collection.Schema.Fields, &seguepb.Field{Id: 101, Name: "new", Type: 77})
		f.assignManifest(manifest)
		require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRows(false).GetError())
	})
}

// addField stores a further field in the bucket, without a directive.
func (f *fixture) addField() {
	field := &seguepb.Field{
		Name:     fmt.Sprint("field", f.collection.GetSchema().GetEpoch()),
		Type:     schema.TypeInt64,
		Nullable: true,
	}
	change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{AddedField: field}}
	var err error
	f.collection, err = f.mirror.UpdateCollection(
		f.t.Context(),
		collectionID,
		func(record *seguepb.CollectionRecord) error {
			return schema.ApplyChange(record, change, 1)
		},
	)
	require.NoError(f.t, err)
}

func (f *fixture) countRowsAtEpoch(isStrong bool, epoch uint64) *seguepb.ReadResponse {
	return f.sendRequests(&seguepb.ReadRequest{
		CollectionId: collectionID,
		ShardIds:     []uint32{0},
		Count:        true,
		Strong:       isStrong,
		SchemaEpoch:  epoch,
		TimeoutMs:    1000,
	})
}

func TestReplicaWithoutALeaderReadsTheSchemaOfALongerRecord(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.addField()
		f.appendChunk(recordv1.Codec{})
		response := f.countRowsAtEpoch(true, 1)
		require.Empty(t, response.GetErrorMessage())
		require.EqualValues(t, 2, response.GetCount())
	})
}

func TestReplicaRefusesALaterEpochUntilItHasReadItAndAnEarlierOneIfStrong(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.addField()
		require.Contains(t, f.countRowsAtEpoch(false, 1).GetErrorMessage(), "has schema epoch 0, and the proxy has 1")
		time.Sleep(time.Second)
		require.Empty(t, f.countRowsAtEpoch(false, 1).GetErrorMessage())
		require.Empty(t, f.countRowsAtEpoch(false, 0).GetErrorMessage())
		require.Equal(t, seguepb.ReadError_READ_ERROR_UNAVAILABLE, f.countRowsAtEpoch(true, 0).GetError())
	})
}
