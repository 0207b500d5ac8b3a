package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
)

// startOwnerAfterDamage replaces the objects at keys with data, or deletes them, while the log changes its owner.
// The requests 2 and 3 are archived, and 4 to 7 are flushed. It returns the first key's previous content.
func (c *testCluster) startOwnerAfterDamage(data []byte, keys ...string) (owner *testOwner, original []byte) {
	owner = c.startOwner("a", Limits{})
	c.appendNumberedRequests(8)
	c.archiveAndTrim(firstSequence, 4)
	original = c.readObject(keys[0])
	owner.kill()
	for _, key := range keys {
		c.replaceObject(key, data)
	}
	return c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 8)), original
}

func (c *testCluster) requireRefusedResends(numbers ...uint64) {
	c.Helper()
	for _, number := range numbers {
		_, err := c.resendRequest(number)
		require.ErrorIs(c, err, ErrRequestIDsLost)
		_, err = c.client.FindRequest(c.ctx, &Request{Log: testLog, ID: makeNumberedID(number)})
		require.ErrorContains(c, err, ErrRequestIDsLost.Error())
	}
}

func (c *testCluster) requireAcceptedNewRequest(number uint64) {
	c.Helper()
	_, err := c.resendRequest(number)
	require.NoError(c, err)
}

type lossCase struct {
	data   []byte
	keys   []string
	number uint64
}

var lossCases = map[string]lossCase{
	"corrupt chunk":   {[]byte("corrupt"), []string{formatTestKey(5)}, 5},
	"missing chunk":   {nil, []string{formatTestKey(5)}, 5},
	"corrupt archive": {[]byte("corrupt"), listArchiveKeys(testLog, 4), 3},
}

func runLossCases(t *testing.T, run func(c *testCluster, loss lossCase, owner *testOwner, original []byte)) {
	for name, loss := range lossCases {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner, original := c.startOwnerAfterDamage(loss.data, loss.keys...)
				run(c, loss, owner, original)
			})
		})
	}
}

func TestSuccessorReadsTheOtherCopyOfAFaultyArchive(t *testing.T) {
	for _, key := range listArchiveKeys(testLog, 4) {
		for _, data := range [][]byte{nil, []byte("corrupt")} {
			runCluster(t, func(c *testCluster) {
				c.startOwnerAfterDamage(data, key)
				c.requireDeduplicated(2, 3, 4, 7)
				c.requireAcceptedNewRequest(100)
			})
		}
	}
}

func TestSuccessorRefusesUnknownResendableRequestsUntilTheLostIDsExpire(t *testing.T) {
	runLossCases(t, func(c *testCluster, loss lossCase, _ *testOwner, _ []byte) {
		expiry := time.Now().Add(ResendWindow)
		c.requireRefusedResends(loss.number, 100)
		c.requireDeduplicated(4, 6, 7)
		c.appendValues("without a key")
		time.Sleep(time.Until(expiry) - 10*time.Second)
		c.requireRefusedResends(loss.number)
		time.Sleep(10 * time.Second)
		c.requireAcceptedNewRequest(100)
	})
}

func TestRestoredObjectEndsTheRefusalOfResendableRequests(t *testing.T) {
	runLossCases(t, func(c *testCluster, loss lossCase, _ *testOwner, original []byte) {
		c.requireRefusedResends(loss.number)
		c.replaceObject(loss.keys[0], original)
		c.requireDeduplicated(loss.number)
		c.requireAcceptedNewRequest(100)
	})
}

func TestRepairEndsTheRefusalOfResendableRequests(t *testing.T) {
	runLossCases(t, func(c *testCluster, loss lossCase, _ *testOwner, _ []byte) {
		c.requireRefusedResends(100)
		plan, err := c.client.RepairLog(c.ctx, testLog, nil)
		require.NoError(c, err)
		require.Len(c, plan, 1)
		require.Equal(c, loss.keys[0], plan[0].GetKey())
		c.requireRefusedResends(100)

		repaired, err := c.client.RepairLog(c.ctx, testLog, plan)
		require.NoError(c, err)
		require.Len(c, repaired, 1)
		c.requireAcceptedNewRequest(100)
		c.requireDeduplicated(4, 6, 7)
		plan, err = c.client.RepairLog(c.ctx, testLog, nil)
		require.NoError(c, err)
		require.Empty(c, plan)
	})
}

func TestNoLookupRulesOutALostRequest(t *testing.T) {
	runLossCases(t, func(c *testCluster, loss lossCase, _ *testOwner, _ []byte) {
		// The first lookup has the status of the previous owner.
		for range 2 {
			lookup := &Request{Log: testLog, ID: makeNumberedID(loss.number), MatchesIDPrefix: true}
			require.Equal(c, []bool{false}, c.client.RuleOutRequests(c.ctx, []*Request{lookup}, false))
			_, err := c.client.HasRequestPrefix(c.ctx, lookup)
			require.ErrorContains(c, err, ErrRequestIDsLost.Error())
		}
	})
}

func TestLossOfRequestIDsOutlastsATrimAndATakeoverUntilItExpires(t *testing.T) {
	runLossCases(t, func(c *testCluster, loss lossCase, owner *testOwner, _ []byte) {
		archiver := c.newArchiver()
		if archiver.ArchiveRequests(c.ctx, 4, 8) == nil {
			c.trimLog(8)
		}
		owner.kill()
		owner = c.startOwnerOfShards("c", Limits{}, makeShard(testCollection, 8))
		c.requireRefusedResends(loss.number)

		time.Sleep(ResendWindow)
		require.NoError(c, archiver.ArchiveRequests(c.ctx, 4, 8))
		c.trimLog(8)
		owner.kill()
		c.startOwnerOfShards("d", Limits{}, makeShard(testCollection, 8))
		c.requireAcceptedNewRequest(100)
	})
}

func TestMissingTrimPointIsNoLossOfRequestIDs(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwnerAfterDamage(nil, catalog.FormatTrimKey(testLog))
		c.requireDeduplicated(2, 3, 4)
		c.requireAcceptedNewRequest(100)
	})
}
