package coordinator

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestOutdatedRecordIsRestoredWithItsLastSplit(t *testing.T) {
	for _, hasCopy := range []bool{true, false} {
		runWithChangeableSchema(t, func(c *testCluster, items uint64) {
			key := catalog.FormatCollectionKey(items)
			c.requireAttempt(codes.OK, c.newSchemaCall(items, newPartitionCreation("first")))
			earlier, _, err := c.store.Get(c.ctx, key)
			require.NoError(c, err)
			_, err = c.getTerm().mirror.UpdateCollection(c.ctx, items, func(record *seguepb.CollectionRecord) error {
				parent := record.GetShards()[0]
				compaction.CommitSplit(record, parent.GetId(), compaction.PlanChildren(record, parent))
				return nil
			})
			require.NoError(c, err)
			time.Sleep(time.Second)
			mirror := c.electAfterFault(func() {
				c.putRecordAndShadow(key, earlier)
				if !hasCopy {
					c.runLocked(func() { delete(c.values, formatRecordCopyName(items)) })
				}
			})
			damages := mirror.ListDamages(items)
			damage := damages[len(damages)-1]
			require.Equal(c, key, damage.Key)
			require.Equal(c, !hasCopy, damage.LacksSchemaChanges)
			if hasCopy {
				require.Len(c, damage.Copy.(*seguepb.CollectionRecord).GetShards(), 2)
			}
		})
	}
}

func TestSchemaChangesDoNotWaitForEtcdInTurn(t *testing.T) {
	const callCount = 20
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		// The periodic store holds this slot while it waits for etcd.
		slot := c.getTerm().collectionProgress.slot
		require.NoError(c, slot.Acquire(c.ctx, 1))
		defer slot.Release(1)
		ctx, cancel := context.WithTimeout(c.ctx, callCount/2*schemaChangeStoreTimeout)
		defer cancel()
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() {
				assert.Equal(
					c,
					codes.OK,
					c.newSchemaCall(items, newPartitionCreation(fmt.Sprint("tenant_", index)))(ctx),
				)
			})
		}
		calls.Wait()
	})
}
