package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/chunk"
)

func TestSuccessorReadsTheRequestIDsOfLostChunksFromTheirCopies(t *testing.T) {
	for _, sequences := range [][]uint64{{2}, {5}, {4, 5, 6}} {
		for _, data := range [][]byte{nil, []byte("corrupt")} {
			t.Run(fmt.Sprintf("%v %s", sequences, data), func(t *testing.T) {
				runCluster(t, func(c *testCluster) {
					owner := c.startOwner("a", Limits{})
					c.appendCopiedRequests(8)
					owner.kill()
					for _, sequence := range sequences {
						c.replaceObject(formatTestKey(sequence), data)
					}
					c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 8))
					c.requireDeduplicated(2, 3, 4, 5, 6, 7)
					c.requireAcceptedNewRequest(100)
				})
			})
		}
	}
}

func TestTrimArchivesTheRequestIDsOfALostChunkFromItsCopy(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendCopiedRequests(8)
		owner.kill()
		c.replaceObject(formatTestKey(5), nil)
		c.archiveAndTrim(firstSequence, 6)
		c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 8))
		c.requireDeduplicated(5)
	})
}

func TestCopyOfAFencedOwnerYieldsNoRequestID(t *testing.T) {
	for name, followLostFence := range map[string]func(c *testCluster){
		"no chunk":                func(*testCluster) {},
		"chunk of the next owner": func(c *testCluster) { c.appendValues("x") },
		"copy of the next owner":  func(c *testCluster) { c.replaceObject(formatTestKey(c.appendValues("x")), nil) },
		"fence of the third owner": func(c *testCluster) {
			c.putChunk(3, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 3, OwnerNonce: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				c.startOwner("a", Limits{}).kill()
				owner := c.startOwner("b", Limits{})
				followLostFence(c)
				owner.kill()
				c.storeCopyOfFirstOwner(2)
				c.replaceObject(formatTestKey(2), nil)
				archive, faultySequences, err := bucketLog{c.store, c.catalog, testLog}.readRequestIDs(c.ctx, 2, 3)
				require.NoError(c, err)
				require.Equal(c, []uint64{2}, faultySequences)
				require.Empty(c, archive.RequestIDs[0])
			})
		})
	}
}
