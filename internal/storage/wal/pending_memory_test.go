package wal

import (
	"context"
	"slices"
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
					ownerBytes -= expectedCount*tailReadBytes + 1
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

const testRecordLimitBytes = 48 << 20

// startTailOwner assigns the logs in [firstLog, endLog) to an owner that answers each ReadTail with a full batch.
// It lowers the client's limit to testRecordLimitBytes.
func (c *testCluster) startTailOwner(name string, firstLog, endLog uint32) *testOwner {
	owner := c.addOwner(name, Limits{})
	record := &seguepb.LogRecord{CollectionId: testCollection, Range: fullRange, Data: make([]byte, tailBatchBytes)}
	owner.setRPCInterceptor(func(context.Context, string, func() (any, error)) (any, error) {
		return &seguepb.LogBatch{FromSequence: 1, EndSequence: 2, Records: []*seguepb.LogRecord{record}}, nil
	})
	getLimitBytes := func() int64 { return testRecordLimitBytes }
	c.client.totalTailMemory.getLimitBytes = getLimitBytes
	for log := firstLog; log < endLog; log++ {
		c.client.getLog(log).tailMemory.getLimitBytes = getLimitBytes
		c.client.SetAssignments([]*seguepb.LogAssignment{{Log: log, OwnerAddress: name}})
	}
	return owner
}

func TestBatchesFromTheOwnersOfAllLogsShareALimit(t *testing.T) {
	for _, logCount := range []uint32{4, 16} {
		runCluster(t, func(c *testCluster) {
			const readerCount = 16
			c.startTailOwner("a", 0, logCount)
			var readers errgroup.Group
			var deliveredBytes atomic.Int64
			resume := make(chan struct{})
			for index := range uint32(readerCount) {
				readers.Go(func() error {
					selector := Selector{Log: index % logCount, CollectionID: testCollection, Range: fullRange}
					return c.client.ReadRange(c.ctx, selector, 1, 2, func(batch Batch) error {
						deliveredBytes.Add(int64(len(batch.Entries[0].Data)))
						<-resume
						return nil
					})
				})
			}
			time.Sleep(time.Second)
			heldBytes := deliveredBytes.Load()
			close(resume)
			require.NoError(c, readers.Wait())
			// A transfer makes two more copies of each batch.
			require.EqualValues(c, testRecordLimitBytes, 3*heldBytes)
			require.EqualValues(c, readerCount*tailBatchBytes, deliveredBytes.Load())
		})
	}
}

func TestUnresponsiveOwnerLeavesRecordMemoryToOtherLogs(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startTailOwner("a", 0, 3).pause()
		c.startTailOwner("b", 3, 4)
		readLog := func(log uint32) error {
			selector := Selector{Log: log, CollectionID: testCollection, Range: fullRange}
			return c.client.ReadRange(c.ctx, selector, 1, 2, func(Batch) error { return nil })
		}
		for index := range uint32(30) {
			go func() { _ = readLog(index % 3) }()
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		require.NoError(c, readLog(3))
		require.Less(c, time.Since(startTime), tailHedgeDelay)
	})
}

func TestBatchFromTheBucketEndsAtTheRecordLimit(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const recordBytes = 1 << 20
		c.startOwner("a", Limits{})
		value := strings.Repeat("x", recordBytes)
		end := c.appendValues(value, value, value, value, value) + 1
		reader := c.addClient()
		reader.windowLimiter.sectionMemory.getLimitBytes = func() int64 { return 2 * recordBytes }
		var recordCounts []int
		require.NoError(c, reader.ReadRange(c.ctx, testSelector, 1, end, func(batch Batch) error {
			recordCounts = append(recordCounts, len(batch.Entries))
			return nil
		}))
		require.Equal(c, []int{2, 2, 1}, recordCounts)
	})
}

func TestOwnerPushesNoBatchAboveTheLimitOfItsFollower(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const limitBytes = 3 << 20
		c.client.totalTailMemory.getLimitBytes = func() int64 { return limitBytes }
		owner := c.startOwner("a", Limits{})
		follower := c.startFollower(c.client, testSelector, 1)
		time.Sleep(time.Second)
		var values []string
		for expectedReadCount, byteCount := range []int{limitBytes / 4, limitBytes / 2} {
			owner.getCallCount("ReadTail").Store(0)
			values = append(values, strings.Repeat("x", byteCount), "y")
			require.True(c, slices.Equal(values, c.waitForValues(follower, c.appendValues(values[len(values)-2:]...))))
			require.EqualValues(c, expectedReadCount, owner.getCallCount("ReadTail").Load())
		}
	})
}
