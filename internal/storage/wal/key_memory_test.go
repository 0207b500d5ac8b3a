package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makeCollectionWrite(collectionID uint64, keys ...string) *Request {
	request := makeDependentWrite("")
	request.CollectionID = collectionID
	return setRows(request, "1", keys...)
}

func makeBulkWrite(collectionID uint64, keyCount int) *Request {
	request := makeCollectionWrite(collectionID, "bulk")
	request.Records[0].RowCount, request.KeyHashes = keyCount, makeUniqueKeyHashes(keyCount)
	return request
}

func (o *testOwner) countKeys(log uint32) (keyCount int) {
	keys := &o.findTerm(log).keys
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	for _, table := range keys.byCollection {
		keyCount += len(table.older.writes) + len(table.newer.writes)
	}
	return keyCount
}

func TestKeysOfAllCollectionsCountTowardTheOwnersMemoryLimit(t *testing.T) {
	for _, collectionCount := range []uint64{1, 40} {
		t.Run(fmt.Sprint(collectionCount), func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				const maxKeyCount, quietCollection, firstCollection = 4000, testCollection, testCollection + 1
				collectionIDs := []uint64{quietCollection}
				for index := range collectionCount {
					collectionIDs = append(collectionIDs, firstCollection+index)
				}
				c.setCollections(collectionIDs...)
				owner := c.addOwner("a", Limits{})
				owner.readMemoryLimit = func() int64 { return maxKeyCount * keyEntryBytes }
				c.assignLog(owner, owner)
				time.Sleep(2 * housekeepingInterval)

				overwritten := c.acquireToken(makeCollectionWrite(firstCollection, "x"))
				slow := c.acquireToken(makeCollectionWrite(quietCollection, "y"))
				c.requireLogged(makeCollectionWrite(firstCollection, "x"))
				c.requireLogged(makeCollectionWrite(quietCollection, "z"))
				for index := range uint64(40) {
					c.requireLogged(makeBulkWrite(firstCollection+index%collectionCount, 1000))
					require.LessOrEqual(c, owner.countKeys(testLog), maxKeyCount)
				}
				require.ErrorIs(c, c.appendIf(overwritten), ErrConflict, "its key is evicted")
				require.NoError(c, c.appendIf(slow), "its collection has few keys")

				time.Sleep(3 * windowDuration)
				require.Zero(c, owner.getOwnership(testLog).keyCount.Load())
			})
		})
	}
}
