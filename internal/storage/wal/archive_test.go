package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// appendNumberedRequests writes the chunks between the first fence and end. The request ID of each is its sequence.
func (c *testCluster) appendNumberedRequests(end uint64) {
	c.appendCopiedRequests(end)
	require.NoError(c, bucketLog{c.store, c.catalog, testLog}.deleteCopies(c.ctx, firstSequence, end))
}

// appendCopiedRequests is appendNumberedRequests, but keeps the copies of the chunks.
func (c *testCluster) appendCopiedRequests(end uint64) {
	for expected := uint64(firstSequence + 1); expected < end; expected++ {
		sequence, err := c.resendRequest(expected)
		require.NoError(c, err)
		require.Equal(c, expected, sequence)
	}
}

func TestTrimArchivesTheRequestIDsOfAFaultyChunk(t *testing.T) {
	for _, sequence := range []uint64{2, 4, 6} {
		for name, applyFault := range chunkFaults {
			t.Run(fmt.Sprint(name, sequence), func(t *testing.T) {
				runCluster(t, func(c *testCluster) {
					owner := c.startOwner("a", Limits{})
					c.appendNumberedRequests(8)
					key := formatTestKey(sequence)
					c.replaceObject(key, applyFault(sequence, c.readObject(key)))
					c.archiveAndTrim(firstSequence, 7)
					owner.kill()
					c.startOwner("b", Limits{})
					c.requireDeduplicated(2, 3, 4, 5, 6, 7)
				})
			})
		}
	}
}

func TestTrimOfALostChunkWaitsUntilASuccessorHasLoadedItsCheckpoint(t *testing.T) {
	const end = 2*checkpointChunkCount + 10
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendNumberedRequests(end)
		owner.kill()
		c.replaceObject(formatTestKey(checkpointChunkCount), nil)
		owner = c.addOwner("b", Limits{})
		key := formatCheckpointKey(testLog, 2*checkpointChunkCount)
		unblock := owner.blockRequests(func(request objstore.Request) bool { return request.Key == key })
		c.assignLog(owner, owner)
		owner.waitUntilActive()
		require.Error(c, c.newArchiver().ArchiveRequests(c.ctx, firstSequence, end))
		unblock()
		c.archiveAndTrim(firstSequence, end)
		owner.kill()
		c.startOwner("c", Limits{})
		c.requireDeduplicated(checkpointChunkCount)
	})
}

func TestUnreachableOwnerDelaysOnlyTheTrimOfAFaultyChunkForTheResendWindow(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendNumberedRequests(8)
		owner.kill()
		archiver := c.newArchiver()
		require.NoError(c, archiver.ArchiveRequests(c.ctx, firstSequence, 4))
		for _, sequence := range []uint64{4, 5} {
			c.replaceObject(formatTestKey(sequence), nil)
			require.Error(c, archiver.ArchiveRequests(c.ctx, sequence, sequence+1))
			time.Sleep(ResendWindow - time.Minute)
			require.Error(c, archiver.ArchiveRequests(c.ctx, sequence, sequence+1))
			time.Sleep(time.Minute)
			require.NoError(c, archiver.ArchiveRequests(c.ctx, sequence, sequence+1))
		}
	})
}
