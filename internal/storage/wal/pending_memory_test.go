package wal

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestPushedRecordsOfAllLogsShareALimit(t *testing.T) {
	const logCount, subscriberCount = 4, 256
	// The records share their data, so the test does not allocate the 16 GiB that they represent.
	data, hashRange := make([]byte, maxSubscriberBytes/2), &seguepb.HashRange{End: schema.HashSpace}
	client, pendingBytes := NewClient(ClientConfig{}), 0
	defer client.Close()
	for log := range uint32(logCount) {
		source, batch := &client.getLog(log).feed, &seguepb.LogBatch{FromSequence: 1, EndSequence: 2}
		source.stop = func() {}
		for collectionID := range uint64(subscriberCount) {
			selector := &seguepb.LogSelector{CollectionId: collectionID, Range: hashRange}
			source.subscribers = append(source.subscribers, &subscriber{selector: selector})
			record := &seguepb.LogRecord{CollectionId: collectionID, Range: hashRange, Data: data}
			batch.Records = append(batch.Records, record)
		}
		source.distributeBatch(source.subscribers, batch)
		for _, consumer := range source.subscribers {
			pendingBytes += consumer.pending.byteCount
			// A batch without the record must begin after it, so that the consumer reads the gap.
			require.EqualValues(t, 2-len(consumer.pending.Entries), consumer.pending.from)
		}
	}
	require.Positive(t, pendingBytes)
	require.LessOrEqual(t, int64(pendingBytes), getRecordLimitBytes())
	for log := range uint32(logCount) {
		for source := &client.getLog(log).feed; len(source.subscribers) > 0; {
			source.takeBatch(source.subscribers[0])
			source.removeSubscriber(source.subscribers[0])
		}
	}
	require.Zero(t, client.countPushedBytes())
}

func TestFollowerReadsTheRecordsThatExceedTheLimit(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		follower := c.startFollower(c.client, testSelector, 1)
		c.waitForValues(follower, c.appendValues("1"))
		otherLog := &c.client.getLog(testLog + 1).feed
		otherLog.pushedBytes.Store(maxRecordBytes)
		c.waitForValues(follower, c.appendValues("2"))
		otherLog.pushedBytes.Store(0)
		require.Equal(c, []string{"1", "2", "3"}, c.waitForValues(follower, c.appendValues("3")))
		time.Sleep(time.Second)
		require.Zero(c, c.client.countPushedBytes())
	})
}

func TestUndeliveredBatchesOfRangeReadsShareALimit(t *testing.T) {
	for name, hasOwner := range map[string]bool{"owner": true, "bucket": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				// The test occupies all of the memory but that of 4 batches.
				const readerCount, expectedCount = 12, 4
				c.startOwner("a", Limits{})
				sequence := c.appendValues(strings.Repeat("x", tailBatchBytes-1024))
				log := c.client.getLog(testLog)
				ownerBytes, bucketBytes := getRecordLimitBytes(), getRecordLimitBytes()
				if hasOwner {
					ownerBytes -= expectedCount*tailBatchBytes + 1
				} else {
					bucketBytes -= expectedCount*tailBatchBytes + 1
				}
				_, err := log.tailMemory.reserveBytes(c.ctx, c.ctx, ownerBytes)
				require.NoError(c, err)
				_, err = log.windowLimiter.sectionMemory.reserveBytes(c.ctx, c.ctx, bucketBytes)
				require.NoError(c, err)
				var readers errgroup.Group
				var batchCount atomic.Int64
				resume := make(chan struct{})
				for range readerCount {
					readers.Go(func() error {
						return c.client.ReadRange(c.ctx, testSelector, sequence, sequence+1, func(Batch) error {
							batchCount.Add(1)
							<-resume
							return nil
						})
					})
				}
				time.Sleep(time.Second)
				heldCount := batchCount.Load()
				close(resume)
				require.NoError(c, readers.Wait())
				require.EqualValues(c, expectedCount, heldCount)
				require.EqualValues(c, readerCount, batchCount.Load())
			})
		})
	}
}
