package wal

import (
	"context"
	"encoding"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

const testOptionalTimeout = 10 * time.Millisecond

// memoryConnection is one end of a framed connection.
type memoryConnection struct {
	ctx              context.Context
	cancel           context.CancelFunc
	incoming, output chan []byte
	// interceptSend, if set, runs between the creation of a frame and its delivery.
	interceptSend func(send func() (any, error)) error
}

func (m *memoryConnection) QueueFrame(message encoding.BinaryAppender) error {
	frame, err := message.AppendBinary(nil)
	send := func() (any, error) {
		m.output <- frame
		return nil, err
	}
	if m.interceptSend != nil {
		return m.interceptSend(send)
	}
	_, err = send()
	return err
}

func (m *memoryConnection) ReceiveFrames() ([][]byte, error) {
	select {
	case frame := <-m.incoming:
		return [][]byte{frame}, nil
	case <-m.ctx.Done():
		return nil, m.ctx.Err()
	}
}

func (m *memoryConnection) Close()           { m.cancel() }
func (*memoryConnection) Flush()             {}
func (*memoryConnection) WaitForBacklog(int) {}

// dialReadIndexes passes each response through the owner's RPC interceptor, as method "ReadIndexes".
func (c *testCluster) dialReadIndexes(_ context.Context, address string) (FramedConnection, error) {
	c.mutex.Lock()
	owner := c.owners[address]
	c.mutex.Unlock()
	ctx, cancel := context.WithCancel(owner.ctx)
	requests, responses := make(chan []byte, 1), make(chan []byte, 1)
	interceptSend := func(send func() (any, error)) error {
		_, err := owner.interceptCall(ctx, "ReadIndexes", send)
		return err
	}
	go func() {
		defer cancel()
		owner.streamCount.Add(1)
		defer owner.streamCount.Add(-1)
		_ = owner.ServeReadIndexes(&memoryConnection{ctx, cancel, requests, responses, interceptSend})
	}()
	return &memoryConnection{ctx, cancel, responses, requests, nil}, nil
}

// startOwners returns an owner of the logs 0 and 1, and one of testLog.
func (c *testCluster) startOwners() (first, second *testOwner) {
	first, second = c.addOwner("a", Limits{}), c.startOwner("b", Limits{})
	assignments := []*seguepb.LogAssignment{
		{Log: 0, OwnerId: "a", OwnerAddress: "a"}, {Log: 1, OwnerId: "a", OwnerAddress: "a"},
	}
	first.SetAssignments(assignments)
	c.client.SetAssignments(assignments)
	require.Nil(c, c.tryReadIndexes(), "the first call only starts the dials")
	time.Sleep(time.Second)
	return first, second
}

func (c *testCluster) tryReadIndexes() []uint64 {
	return c.client.TryReadIndexes(c.ctx, []uint32{0, 1, testLog}, testOptionalTimeout)
}

func TestTryReadIndexesMakesOneCallToEachOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwners()
		sequence := c.appendValues("x")
		assert.Equal(c, []uint64{2, 2, 0, sequence + 1}, c.tryReadIndexes())
		assert.EqualValues(c, 1, first.getCallCount("ReadIndexes").Load())
		assert.EqualValues(c, 1, second.getCallCount("ReadIndexes").Load())
	})
}

func TestTryReadIndexesUsesNoCallThatStartedEarlier(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwners()
		first.kill()
		second.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "ReadIndexes" {
				time.Sleep(storeLatency + time.Millisecond)
			}
			return handle()
		})
		go c.tryReadIndexes()
		sequence := c.appendValues("x")
		assert.Equal(c, []uint64{0, 0, 0, sequence + 1}, c.tryReadIndexes())
	})
}

func TestTryReadIndexesOmitsASlowOwnerAndAnExpiredLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwners()
		first.pause()
		startedAt := time.Now()
		require.Equal(c, []uint64{0, 0, 0, 2}, c.tryReadIndexes())
		assert.Equal(c, testOptionalTimeout, time.Since(startedAt))

		second.bucketDown.Store(true)
		second.etcdDown.Store(true)
		time.Sleep(leaseDuration)
		startedAt = time.Now()
		require.Nil(c, c.tryReadIndexes())
		assert.Zero(c, time.Since(startedAt), "wait for an owner that has been silent")
	})
}

func TestIndexChannelIsDialedAgainAndClosedWithTheOwnersLastLog(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwners()
		second.setRPCInterceptor(func(context.Context, string, func() (any, error)) (any, error) {
			return nil, errInjected
		})
		require.Equal(c, []uint64{2, 2, 0, 0}, c.tryReadIndexes())
		second.resume()
		c.waitUntil("the second owner answers", func() bool { return c.tryReadIndexes()[testLog] == 2 })

		for log, expectedCount := range []int64{1, 0} {
			c.client.SetAssignments([]*seguepb.LogAssignment{{Log: uint32(log), OwnerAddress: second.name}})
			time.Sleep(time.Millisecond)
			assert.Equal(c, expectedCount, first.streamCount.Load())
		}
	})
}

func TestTryReadIndexesUpdatesTheNameCache(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		names := c.addNameCache()
		c.startOwners()
		c.setCollections(testCollection + 5)
		_, err := c.client.RunBarrier(c.ctx, testLog)
		require.NoError(c, err)
		require.NotNil(c, c.client.TryReadIndexes(c.ctx, []uint32{testLog}, testOptionalTimeout))
		assert.Equal(c, map[string]uint64{"6": testCollection + 5}, names.directory.GetCollections())
	})
}
