package wal

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const maxTestPutBytes = 10_000

// sizeLimitedStore rejects each PUT above maxTestPutBytes.
type sizeLimitedStore struct {
	objstore.Store
	// appliesChunks makes it store a chunk that it reports as rejected.
	appliesChunks  bool
	rejectionCount atomic.Int64
}

func (s *sizeLimitedStore) Put(
	ctx context.Context, key string, data []byte, options objstore.PutOptions,
) (string, error) {
	if len(data) <= maxTestPutBytes {
		return s.Store.Put(ctx, key, data, options)
	}
	if s.appliesChunks && !isCopyKey(key) {
		_, _ = s.Store.Put(ctx, key, data, options)
	}
	time.Sleep(storeLatency)
	s.rejectionCount.Add(1)
	return "", objstore.ErrTooLarge
}

func (c *testCluster) startSizeLimitedOwner(store *sizeLimitedStore) *testOwner {
	owner := c.addOwner("a", Limits{})
	store.Store, owner.config.Store = owner.store, store
	c.assignLog(owner, owner)
	owner.waitUntilActive()
	return owner
}

// readKeyValues returns the first two bytes of each record, without padding.
func (c *testCluster) readKeyValues() (values []string) {
	for _, value := range c.readValues() {
		if value != "" {
			values = append(values, value[:2])
		}
	}
	return values
}

func makeLongWrite(version string, byteCount int, key string) *Request {
	return makeBlindWrite(version+strings.Repeat(" ", byteCount), key)
}

func TestWriteThatTheBucketRejectsForItsSizeDelaysNoOther(t *testing.T) {
	for _, byteCount := range []int{2 * maxTestPutBytes, 2 * maxCopiedChunkBytes} {
		runCluster(t, func(c *testCluster) {
			owner := c.startSizeLimitedOwner(&sizeLimitedStore{})
			term, startTime := owner.findTerm(testLog), time.Now()
			large := makeLongWrite("1", byteCount, "b")
			large.MarkerID = NewRequestID()
			requests := []*Request{makeBlindWrite("1", "a"), large, makeBlindWrite("1", "c"), makeBlindWrite("1", "d")}
			c.requireLogged(makeBlindWrite("0", "a"))
			var results []<-chan error
			for _, request := range requests {
				results = append(results, c.startAppendIf(c.acquireCurrentToken(owner, request)))
				time.Sleep(time.Microsecond)
			}
			for index, result := range results {
				if err := <-result; requests[index] == large {
					require.ErrorIs(c, err, ErrInvalidRecords)
					require.ErrorContains(c, err, "too large")
				} else {
					require.NoError(c, err)
				}
			}
			c.requireLogged(makeDependentWrite("2", "b"))
			require.Less(c, time.Since(startTime), time.Second)
			require.Same(c, term, owner.findTerm(testLog))
			require.Equal(c, []string{"a0", "a1", "c1", "d1", "b2"}, c.readKeyValues())

			indexes, err := term.bucket.readRecentIndexes(c.ctx, term.getEnd())
			require.NoError(c, err)
			var loggedIDs []chunk.RequestID
			for _, index := range indexes {
				loggedIDs = append(loggedIDs, index.RequestIDs...)
			}
			require.Contains(c, loggedIDs, large.MarkerID)
			require.NotContains(c, loggedIDs, large.ID)
		})
	}
}

func TestWritesThatExceedTheBucketsLimitTogetherAreLoggedInOrder(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		store := &sizeLimitedStore{}
		owner := c.startSizeLimitedOwner(store)
		var expected []string
		appendBurst := func(version string) {
			var results []<-chan error
			for _, key := range strings.Split("abcdefghijklmnop", "") {
				request := c.acquireCurrentToken(owner, makeLongWrite(version, maxTestPutBytes/3, key))
				results, expected = append(results, c.startAppendIf(request)), append(expected, key+version)
				time.Sleep(time.Microsecond)
			}
			for _, result := range results {
				require.NoError(c, <-result)
			}
		}
		appendBurst("1")
		rejectionCount := store.rejectionCount.Load()
		require.Positive(c, rejectionCount)
		appendBurst("2")
		require.Equal(c, rejectionCount, store.rejectionCount.Load(), "the term keeps the lower limit")
		require.Equal(c, expected, c.readKeyValues())
	})
}

func TestChainEndsAtAWriteThatTheBucketRejectsForItsSize(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startSizeLimitedOwner(&sizeLimitedStore{})
		head, successors := c.makeChain()
		successors[0] = makeLongWrite("2", 2*maxTestPutBytes, "x")
		require.Zero(c, c.client.AppendChain(c.ctx, head, successors))
		require.NoError(c, c.appendIf(head))
		require.False(c, successors[0].MayBeLogged || successors[1].MayBeLogged)
		require.Equal(c, []string{"x1"}, c.readKeyValues())
	})
}

func TestRejectedChunkThatIsAppliedIsNotReportedAsRefused(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startSizeLimitedOwner(&sizeLimitedStore{appliesChunks: true})
		owner.fresh.Store(true)
		c.requireLogged(makeLongWrite("1", 2*maxTestPutBytes, "x"))
		require.Equal(c, []string{"x1"}, c.readKeyValues())
	})
}
