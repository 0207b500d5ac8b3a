package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

const largeRecordBytes = 5 << 20

// storeLargeCollection bypasses the limit on collection metadata, like fe14de3 and a3fa6a5.
func (c *testCluster) storeLargeCollection() {
	enlargeRecord := func(record *seguepb.CollectionRecord) error {
		record.Attributes = map[string][]byte{"large": make([]byte, largeRecordBytes)}
		return nil
	}
	_, err := c.getTerm().mirror.UpdateCollection(c.ctx, c.createCollection("items", 256), enlargeRecord)
	require.NoError(c, err)
	time.Sleep(time.Second)
}

func (c *testCluster) getMaxDirectiveBytes(id string) (sizeBytes int) {
	c.runLocked(func() { sizeBytes = c.nodes[id].maxDirectiveBytes })
	return sizeBytes
}

func TestDirectiveHasALargeStoredRecordOnce(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.storeLargeCollection()
		replicas := c.getDirective("query-0").GetReplicas()
		require.Len(c, replicas, 256)
		for _, replica := range replicas {
			require.Equal(c, largeRecordBytes, len(replica.GetCollection().GetAttributes()["large"]))
		}
		require.Less(c, c.getMaxDirectiveBytes("query-0"), 2*largeRecordBytes)
	})
}
