package wal

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func makeNumberedID(number uint64) (id chunk.RequestID) {
	binary.LittleEndian.PutUint64(id[:], number)
	return id
}

// putNumberedChunks stores the chunks below end. The request ID of each is its sequence.
func (c *testCluster) putNumberedChunks(end uint64) {
	for sequence := uint64(firstSequence); sequence < end; sequence++ {
		identity := chunk.Identity{Log: testLog, Sequence: sequence}
		data, _ := chunk.EncodeData(
			identity,
			[]chunk.RequestID{makeNumberedID(sequence)},
			makeRequest(0, 0, false).Records,
		)
		c.putChunk(sequence, data)
	}
}

func (c *testCluster) newArchiver() *RequestArchiver {
	return NewRequestArchiver(c.store, c.client, c.client.config.Logger, testLog)
}

func (c *testCluster) archiveAndTrim(trimPoint, end uint64) {
	require.NoError(c, c.newArchiver().ArchiveRequests(c.ctx, trimPoint, end))
	c.trimLog(end)
}

func (c *testCluster) resendRequest(number uint64) (sequence uint64, err error) {
	resend := makeBlindWrite("1", "x")
	resend.ID, resend.IsResendable = makeNumberedID(number), true
	return c.client.AppendIf(c.ctx, c.acquireToken(resend))
}

func (c *testCluster) requireDeduplicated(sequences ...uint64) {
	c.Helper()
	for _, expected := range sequences {
		sequence, err := c.resendRequest(expected)
		require.NoError(c, err)
		require.Equal(c, expected, sequence)
	}
}

func TestSuccessorRecognizesTheResendsOfTrimmedAndUntrimmedChunks(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(3000)
		c.archiveAndTrim(firstSequence, 5)
		c.archiveAndTrim(5, 1500)
		c.startOwner("a", Limits{RequestCount: 2})
		c.appendValues("x")
		for sequence := uint64(firstSequence); sequence < 3000; sequence++ {
			c.requireDeduplicated(sequence)
		}
	})
}

// unlistedArchiveStore omits the request archives from its listings.
type unlistedArchiveStore struct{ objstore.Store }

func (s unlistedArchiveStore) List(
	ctx context.Context,
	prefix, after string,
	limit int,
) ([]objstore.ObjectInfo, error) {
	if prefix == formatArchivePrefix(testLog) || prefix == formatArchiveCopyPrefix(testLog) {
		return nil, nil
	}
	return s.Store.List(ctx, prefix, after, limit)
}

func TestRecoveryFindsArchivesThatAListingOmits(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(9)
		c.archiveAndTrim(firstSequence, 5)
		c.archiveAndTrim(5, 9)
		owner := c.addOwner("a", Limits{})
		owner.config.Store = unlistedArchiveStore{owner.store}
		c.assignLog(owner, owner)
		c.requireDeduplicated(1, 8)
	})
}

func TestRecoveryFindsAChunkThatIsTrimmedMeanwhile(t *testing.T) {
	for _, sequence := range []uint64{2, recoveryChunkCount} {
		runCluster(t, func(c *testCluster) {
			c.putNumberedChunks(recoveryChunkCount + 10)
			owner := c.addOwner("a", Limits{})
			unblock := owner.blockRequests(
				func(request objstore.Request) bool { return isChunkRequest(request, "GET", sequence) },
			)
			c.assignLog(owner, owner)
			owner.waitUntilActive()
			c.archiveAndTrim(firstSequence, sequence+1)
			unblock()
			c.requireDeduplicated(1, sequence, sequence+1)
		})
	}
}

func TestResendIsRefusedUntilTheRequestIDsAreLoaded(t *testing.T) {
	for _, failure := range []error{errInjected, objstore.ErrRejected} {
		runCluster(t, func(c *testCluster) {
			c.putNumberedChunks(10)
			owner := c.addOwner("a", Limits{})
			owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
				if isChunkRequest(request, "GET", 5) {
					return failure
				}
				return apply()
			})
			c.assignLog(owner, owner)
			c.appendValues("new")
			_, err := c.resendRequest(5)
			require.Error(c, err)
			owner.interceptor.Store(nil)
			c.requireDeduplicated(5)
			assert.NotContains(c, c.readValues(), "x1")
		})
	}
}

func TestRetryOfAProxyWaitsOnlyForTheRecentChunks(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(recoveryChunkCount + 10)
		c.startOwner("a", Limits{}).pauseAfterPut()
		result := c.startAppend("x")
		time.Sleep(time.Second)
		successor := c.addOwner("b", Limits{})
		successor.blockRequests(func(request objstore.Request) bool { return isChunkRequest(request, "GET", 2) })
		c.assignLog(successor, successor)
		require.NoError(c, <-result)
		assert.Equal(c, []string{"x"}, c.readValues()[recoveryChunkCount+9:])
	})
}

func TestRequestTableEvictsOnlyIDsThatAreOlderThanTheResendWindow(t *testing.T) {
	var table requestTable
	const windowSeconds = uint64(ResendWindow / time.Second)
	require.Greater(t, ResendWindow, 210*time.Second, "the duration of the SDKs' retries")
	makeID := func(sequence uint64) chunk.RequestID {
		// Three consecutive requests share a prefix.
		id := makeNumberedID(sequence / 3)
		id[15] = byte(sequence % 3)
		return id
	}
	for sequence := uint64(1); sequence <= 2*windowSeconds; sequence++ {
		now := time.Duration(sequence) * time.Second
		index := &chunk.Index{
			Identity:   chunk.Identity{Sequence: sequence},
			RequestIDs: []chunk.RequestID{makeID(sequence)},
		}
		table.addChunk(index, now)
		table.evictExpired(10, now)
	}
	for sequence := uint64(1); sequence <= 2*windowSeconds; sequence++ {
		_, isLogged := table.findRequest(makeID(sequence), false)
		require.Equal(t, sequence > windowSeconds, isLogged, "sequence %d", sequence)
	}
	table.evictExpired(10, time.Hour)
	assert.Equal(t, 10, len(table.byPrefix)+len(table.displaced))
	assert.Equal(t, 2*windowSeconds-9, table.start)
}

func TestArchiveIsDeletedOnlyAfterTheResendWindow(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(10)
		c.archiveAndTrim(firstSequence, 2)
		archiver := c.newArchiver()
		archiveChunk := func(sequence uint64) []uint64 {
			require.NoError(c, archiver.ArchiveRequests(c.ctx, sequence, sequence+1))
			ends, err := archiver.bucket.listArchiveEnds(c.ctx)
			require.NoError(c, err)
			return ends
		}
		archiveChunk(2)
		time.Sleep(ResendWindow - time.Second)
		assert.Equal(c, []uint64{2, 3, 4}, archiveChunk(3))
		time.Sleep(time.Second)
		assert.Equal(c, []uint64{3, 4, 5}, archiveChunk(4))
	})
}

func TestCorruptArchiveDoesNotStopResendableWrites(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(9)
		c.archiveAndTrim(firstSequence, 5)
		_, err := c.store.Put(c.ctx, formatArchiveKey(testLog, 7), []byte("corrupt"), objstore.PutOptions{})
		require.NoError(c, err)
		c.trimLog(7)
		owner := c.startOwner("a", Limits{})
		c.requireDeduplicated(1, 8)
		request, id := makeRequest(0, 6, true), makeNumberedID(6)
		request.RequestId = id[:]
		response, err := owner.Append(c.ctx, request)
		require.NoError(c, err)
		assert.Equal(c, seguepb.AppendOutcome_APPEND_OUTCOME_SEEN_SEQUENCE_EXPIRED, response.Outcome)
	})
}
