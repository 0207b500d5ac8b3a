package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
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
