package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// DeleteValue implements registry.
func (c *testCluster) DeleteValue(_ context.Context, name string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.etcdDown {
		return errOutage
	}
	delete(c.values, name)
	return nil
}

func newPartitionCreation(name string) *seguepb.SchemaChange {
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: name}}
}

// electAfterLostChange rolls a record with a partition back with its shadow to before change, at once after that call.
// It returns the last record, and the damage that a new leader finds.
func (c *testCluster) electAfterLostChange(
	collectionID uint64, change *seguepb.SchemaChange, fault func(),
) (*seguepb.CollectionRecord, catalog.Damage) {
	key := catalog.FormatCollectionKey(collectionID)
	c.requireAttempt(codes.OK, c.newSchemaCall(collectionID, newPartitionCreation("first")))
	earlier, _, err := c.store.Get(c.ctx, key)
	require.NoError(c, err)
	c.requireAttempt(codes.OK, c.newSchemaCall(collectionID, change))
	last := c.getTerm().mirror.GetCollection(collectionID)
	c.electAfterFault(func() {
		c.putRecordAndShadow(key, earlier)
		fault()
	})
	damages := c.electAfterFault(func() {}).ListDamages(collectionID)
	require.Len(c, damages, 1)
	return last, damages[0]
}

var lostSchemaChanges = []*seguepb.SchemaChange{
	newPartitionCreation("second"),
	{Change: &seguepb.SchemaChange_AddedField{
		AddedField: &seguepb.Field{Name: "price", Type: schema.TypeInt64, Nullable: true},
	}},
	{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: "first"}},
	{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 1_000_000}},
}

func TestOutdatedRecordIsRestoredWithItsLastSchema(t *testing.T) {
	for _, change := range lostSchemaChanges {
		for deletedCount := range 3 {
			runWithChangeableSchema(t, func(c *testCluster, items uint64) {
				key := catalog.FormatCollectionKey(items)
				last, damage := c.electAfterLostChange(items, change, func() {
					for _, deleted := range []string{key, catalog.ShadowsPrefix + key}[:deletedCount] {
						require.NoError(c, c.store.Delete(c.ctx, deleted))
					}
				})
				require.False(c, damage.LacksSchemaChanges)
				mirror := c.getTerm().mirror
				require.NoError(c, mirror.RestoreRecord(c.ctx, damage, damage.Copy))
				require.NoError(c, mirror.ClaimCollection(c.ctx, items))
				require.NoError(c, mirror.CheckIntact(items))
				require.True(c, proto.Equal(last.GetSchema(), mirror.GetCollection(items).GetSchema()), change)
			})
		}
	}
}

func TestOutdatedRecordWithoutItsLastSchemaIsNotRestorable(t *testing.T) {
	for index, change := range lostSchemaChanges {
		faults := []func(c *testCluster){
			func(c *testCluster) { delete(c.values, formatRecordCopyName(1)) },
			// A leader of 0.7.0 stores no counts.
			func(c *testCluster) {
				progress := &seguepb.BucketProgress{}
				require.NoError(c, proto.Unmarshal(c.values[node.CollectionProgressValue], progress))
				progress.SchemaChangeCounts = nil
				c.values[node.CollectionProgressValue], _ = proto.Marshal(progress)
			},
		}
		if index > 0 {
			// The directory has the epoch.
			faults = append(faults, func(c *testCluster) { clear(c.values) })
		}
		for _, fault := range faults {
			runWithChangeableSchema(t, func(c *testCluster, items uint64) {
				_, damage := c.electAfterLostChange(items, change, func() { c.runLocked(func() { fault(c) }) })
				require.True(c, damage.LacksSchemaChanges, change)
			})
		}
	}
}

func TestRestoredRecordRepeatsNoRemovalRevision(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		c.setTTL(items, time.Minute)
		earlier, _, err := c.store.Get(c.ctx, catalog.FormatCollectionKey(items))
		require.NoError(c, err)
		time.Sleep(10 * time.Minute)
		lostRevision := c.getTerm().mirror.GetCollection(items).GetRowRemoval().GetRevision()
		mirror := c.electAfterFault(func() { c.putRecordAndShadow(catalog.FormatCollectionKey(items), earlier) })
		damage := mirror.ListDamages(items)[0]
		require.NoError(c, mirror.RestoreRecord(c.ctx, damage, damage.Copy))
		require.Greater(c, mirror.GetCollection(items).GetRowRemoval().GetRevision(), lostRevision)
	})
}

func TestCopyOfARecordLeavesEtcdWithItsCollection(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		c.setTTL(items, time.Hour)
		c.runLocked(func() { require.Contains(c, c.values, formatRecordCopyName(items)) })
		_, err := c.getTerm().mirror.UpdateDirectory(c.ctx, func(directory *seguepb.Directory) error {
			clear(directory.Collections)
			return nil
		})
		require.NoError(c, err)
		time.Sleep(time.Second)
		c.runLocked(func() { require.NotContains(c, c.values, formatRecordCopyName(items)) })
	})
}
