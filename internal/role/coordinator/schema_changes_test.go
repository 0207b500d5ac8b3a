package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

var (
	fieldAddition = &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{
		AddedField: &seguepb.Field{Name: "score", Type: schema.TypeInt64, Nullable: true},
	}}
	partitionCreation = &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: "de"}}
	partitionDrop     = &seguepb.SchemaChange{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: "de"}}
)

// runWithChangeableSchema runs test with one collection on generation 3.
func runWithChangeableSchema(t *testing.T, test func(c *testCluster, collectionID uint64)) {
	runSimulation(t, Config{}, func(c *testCluster) {
		_, err := catalog.New(c.store).UpdateCluster(c.ctx, func(record *seguepb.ClusterRecord) error {
			record.Gate = gate.New(schema.ChangeGeneration)
			return nil
		})
		require.NoError(c, err)
		c.startNodes(schema.ChangeGeneration, 2)
		test(c, c.createCollection("items", 1))
	})
}

func (c *testCluster) newSchemaCall(collectionID uint64, change *seguepb.SchemaChange) catalogCall {
	request := &seguepb.AlterCollectionRequest{CollectionId: collectionID, SchemaChange: change}
	return func(ctx context.Context) codes.Code { return getCode(c.getLeader().AlterCollection(ctx, request)) }
}

// getSchemaEpochs returns those of the collection's record and of the directory.
func (c *testCluster) getSchemaEpochs(collectionID uint64) []uint64 {
	mirror := c.getTerm().mirror
	return []uint64{
		mirror.GetCollection(collectionID).
			GetSchema().
			GetEpoch(),
		mirror.GetDirectory().GetSchemaEpochs()[collectionID],
	}
}

func TestAddedFieldReturnsAfterTheDirectorySwapAndEveryBarrierAlsoIfItIsRepeated(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		addField, current := c.newSchemaCall(items, fieldAddition), c.getTerm()
		heal := c.failPuts(catalog.DirectoryKey)
		c.requireAttempt(codes.Unavailable, addField)
		require.Equal(c, []uint64{1, 0}, c.getSchemaEpochs(items))
		heal()
		c.setLastLogBarrier(errOutage)
		c.requireAttempt(codes.Unavailable, addField)
		require.Equal(c, []uint64{1, 1}, c.getSchemaEpochs(items))
		c.takeBarrierLogs()
		current.editor.runLogBarrier = current.runLogBarrier
		c.requireAttempt(codes.OK, addField)
		require.Equal(c, allLogs, c.takeBarrierLogs())
		require.Equal(c, []uint64{1, 1}, c.getSchemaEpochs(items))
	})
}

func TestLeaderPublishesAnEpochThatOnlyTheRecordHas(t *testing.T) {
	for _, replacesLeader := range []bool{false, true} {
		runWithChangeableSchema(t, func(c *testCluster, items uint64) {
			time.Sleep(time.Minute)
			// This is the state after a call that has ended between its swaps.
			_, err := c.getTerm().mirror.UpdateCollection(c.ctx, items, func(record *seguepb.CollectionRecord) error {
				return c.getTerm().editor.applySchemaChange(c.ctx, record, fieldAddition, nil)
			})
			require.NoError(c, err)
			if replacesLeader {
				c.replaceLeader()
			}
			time.Sleep(time.Minute)
			require.Equal(c, []uint64{1, 1}, c.getSchemaEpochs(items))
			c.takeBarrierLogs()
			c.requireAttempt(codes.OK, c.newSchemaCall(items, partitionCreation))
			require.Equal(c, allLogs, c.takeBarrierLogs(), "the added field has had its barrier")
		})
	}
}

func TestPartitionNameIsNotReusedBeforeTheBarrierOfItsDrop(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		create, current := c.newSchemaCall(items, partitionCreation), c.getTerm()
		c.requireAttempt(codes.OK, create)
		c.setLastLogBarrier(errOutage)
		c.requireAttempt(codes.Unavailable, c.newSchemaCall(items, partitionDrop))
		c.requireAttempt(codes.Unavailable, create)
		require.Empty(c, current.mirror.GetCollection(items).GetSchema().GetPartitions())
		current.editor.runLogBarrier = current.runLogBarrier
		c.requireAttempt(codes.OK, create)
		require.EqualValues(c, 2, schema.FindPartition(current.mirror.GetCollection(items).GetSchema(), "de").GetId())
	})
}

func TestExpiryContinuesUnderTheNextLeader(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		const ttl = time.Minute
		change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: int64(ttl.Seconds())}}
		c.requireAttempt(codes.OK, c.newSchemaCall(items, change))
		c.replaceLeader()
		time.Sleep(5 * ttl)
		cutoff := time.UnixMilli(c.getTerm().mirror.GetCollection(items).GetRowRemoval().GetCutoffUnixMs())
		require.WithinRange(c, cutoff, time.Now().Add(-ttl*12/10), time.Now().Add(-ttl*11/10))
	})
}

func TestTTLThatIsSetAgainRemovesNoLiveRowWhileTheLeadersClockIsAhead(t *testing.T) {
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		// The clocks of the proxies stay at this time, so the leader's is one hour ahead after the first change.
		proxyTime := time.Now()
		for _, ttlSeconds := range []int64{60, 0, 60, 30} {
			change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: ttlSeconds}}
			c.requireAttempt(codes.OK, c.newSchemaCall(items, change),
				precondition.ProxyTimeKey, fmt.Sprint(proxyTime.UnixMilli()))
			if ttlSeconds == 0 {
				time.Sleep(time.Hour)
			}
		}
		time.Sleep(10 * time.Second)
		require.Less(
			c,
			c.getTerm().mirror.GetCollection(items).GetRowRemoval().GetCutoffUnixMs(),
			proxyTime.UnixMilli(),
		)
	})
}
