package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestOwnerAndItsSuccessorRefuseAnEarlierSchemaEpochAfterTheBarrier(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.setAlias(testCollection)
		makeWrite := func(epoch uint64) *Request {
			request := c.makeWriteToAlias(testCollection)
			request.SchemaEpoch = epoch
			return request
		}
		logged := makeWrite(0)
		require.NoError(c, c.appendIf(logged))
		built := makeWrite(1)
		c.changeDirectory(func(directory *seguepb.Directory) {
			directory.SchemaEpochs = map[uint64]uint64{testCollection: 2}
		})
		c.runBarrier()
		require.ErrorIs(c, c.appendIf(built), ErrSchemaOutdated, "its token precedes the change")
		require.NoError(c, c.appendIf(logged), "a logged request keeps its outcome")
		require.NoError(c, c.appendIf(makeWrite(2)))
		require.NoError(c, c.appendIf(makeWrite(3)), "the record is swapped before the directory")

		c.startOwner("b", Limits{})
		require.ErrorIs(c, c.appendIf(makeWrite(1)), ErrSchemaOutdated)
	})
}

func TestSuccessorBesideADamagedDirectoryRefusesAnEarlierSchemaEpoch(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		c.setAlias(testCollection)
		c.changeDirectory(func(directory *seguepb.Directory) {
			directory.SchemaEpochs = map[uint64]uint64{testCollection: 2}
		})
		c.runBarrier()
		time.Sleep(time.Second)
		c.replaceObject(catalog.DirectoryKey, []byte("corrupt"))
		successor := c.addOwner("b", Limits{})
		c.assignLog(successor, previous, successor)
		successor.waitUntilActive()
		outdated := c.makeWriteToAlias(testCollection)
		outdated.SchemaEpoch = 1
		require.ErrorIs(c, c.appendIf(outdated), ErrSchemaOutdated)

		// These are the names of an owner of 0.6.0.
		names := successor.directory.latest.Load().names
		successor.directory.applyNewerNames(&seguepb.Directory{
			Header:      &seguepb.RecordHeader{Epoch: names.GetHeader().GetEpoch() + 1},
			Collections: names.GetCollections(), Aliases: names.GetAliases(),
		})
		require.ErrorIs(c, c.appendIf(outdated), ErrSchemaOutdated)
	})
}
