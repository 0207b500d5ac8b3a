package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestForeignObjectsStopNeitherATakeoverNorATrim(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		lastSequence := c.appendValues("2", "3", "4", "5")
		previous.kill()
		prefix, data := catalog.FormatLogPrefix(testLog), c.readObject(formatTestKey(3))
		foreignKeys := []string{prefix + "chunk.bak", prefix + "900", prefix + "copies/0000000000000900"}
		for index := range listPageSize + 1 {
			foreignKeys = append(foreignKeys, fmt.Sprintf("%s.%d", formatTestKey(3), index))
		}
		for _, key := range foreignKeys {
			c.replaceObject(key, data)
		}

		c.startOwner("b", Limits{})
		require.Equal(c, lastSequence+2, c.appendValues("7"))
		verification, err := VerifyLog(c.ctx, c.store, testLog, firstSequence, 0)
		require.NoError(c, err)
		require.Empty(c, verification.Faults)
		c.trimLog(lastSequence + 1)
		_, _, err = c.store.Get(c.ctx, formatTestKey(lastSequence))
		require.ErrorIs(c, err, objstore.ErrNotFound)
		for _, key := range foreignKeys {
			require.Equal(c, data, c.readObject(key))
		}
	})
}
