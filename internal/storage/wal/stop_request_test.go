package wal

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// setRandomLatency applies each request in the middle of a latency of 40 to 80 ms.
func (p *testProcess) setRandomLatency(seed uint64) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 1))
	p.setInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
		mutex.Lock()
		halfLatency := time.Duration(20+random.IntN(20)) * time.Millisecond
		mutex.Unlock()
		time.Sleep(halfLatency)
		defer time.Sleep(halfLatency)
		return apply()
	})
}

// startContinuousAppends keeps the queue of owner nonempty. The result stops that, and returns the acknowledged values.
func (c *testCluster) startContinuousAppends(owner *testOwner) (stop func() []string) {
	var isStopped atomic.Bool
	var mutex sync.Mutex
	var acknowledged []string
	var running sync.WaitGroup
	running.Go(func() {
		for index := 0; !isStopped.Load(); index++ {
			time.Sleep(20 * time.Millisecond)
			running.Go(func() {
				request, requestID := makeRequest(0, 0, false), NewRequestID()
				request.RequestId, request.Records[0].Data = requestID[:], fmt.Append(nil, owner.name, index)
				if term := owner.findTerm(testLog); term != nil {
					request.SeenSequence = term.getEnd()
				}
				value := string(request.Records[0].Data)
				ctx, cancel := context.WithTimeout(c.ctx, time.Second)
				defer cancel()
				if response, _ := owner.Append(ctx, request); response.GetSequence() != 0 {
					mutex.Lock()
					defer mutex.Unlock()
					acknowledged = append(acknowledged, value)
				}
			})
		}
	})
	stop = sync.OnceValue(func() []string {
		isStopped.Store(true)
		running.Wait()
		return acknowledged
	})
	c.Cleanup(func() { stop() })
	return stop
}

// startCutOffOwner returns an owner that reaches only the bucket, and a successor that the leader confirms.
func (c *testCluster) startCutOffOwner(seed uint64) (previous, successor *testOwner) {
	previous, successor = c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
	previous.pause()
	previous.bucketDown.Store(false)
	previous.setRandomLatency(2 * seed)
	successor.setRandomLatency(2*seed + 1)
	successor.fresh.Store(true)
	return previous, successor
}

func TestSuccessorStopsAnOwnerThatKeepsWritingAndLosesNoAcknowledgedWrite(t *testing.T) {
	for seed := range uint64(8) {
		runCluster(t, func(c *testCluster) {
			previous, successor := c.startCutOffOwner(seed)
			// An earlier takeover has left its request.
			_, err := c.store.Put(
				c.ctx,
				formatStopRequestKey(testLog),
				[]byte(formatStopRequest(1)),
				objstore.PutOptions{},
			)
			require.NoError(c, err)
			stopPrevious := c.startContinuousAppends(previous)
			time.Sleep(3 * stopRequestPollInterval)
			require.True(c, previous.isActive(), "the request for another term has no effect")

			c.assignLog(successor, successor)
			time.Sleep(10 * time.Second)
			require.True(c, successor.isActive(), "seed %d", seed)
			stopSuccessor := c.startContinuousAppends(successor)
			time.Sleep(3 * stopRequestPollInterval)
			ofPrevious, ofSuccessor := stopPrevious(), stopSuccessor()
			require.True(c, successor.isActive())
			require.NotEmpty(c, ofPrevious)
			require.NotEmpty(c, ofSuccessor)
			require.Subset(c, c.readValues(), append(ofPrevious, ofSuccessor...))
		})
	}
}

func TestSuccessorThatNoLeaderConfirmsStoresNoStopRequest(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startCutOffOwner(0)
		successor.fresh.Store(false)
		c.startContinuousAppends(previous)
		c.assignLog(successor, successor)
		time.Sleep(10 * time.Second)
		_, _, err := c.store.Get(c.ctx, formatStopRequestKey(testLog))
		require.ErrorIs(c, err, objstore.ErrNotFound)
	})
}

func TestFencedOwnerReturnsOnlyAfterAnAnswerOfTheLeader(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.addOwner("a", Limits{}), c.addOwner("b", Limits{})
		var contactTime atomic.Pointer[time.Time]
		contactTime.Store(new(time.Now()))
		previous.config.HasLeaderContactSince = func(startTime time.Time) bool {
			return contactTime.Load().After(startTime)
		}
		// Its stream accepts reports, although the leader receives none.
		previous.fresh.Store(true)
		c.assignLog(previous, previous)
		previous.waitUntilActive()
		c.assignLog(successor, successor)
		successor.waitUntilActive()
		firstTerm := successor.findTerm(testLog)
		time.Sleep(2 * maxReacquireDelay)
		require.NoError(c, firstTerm.ctx.Err())

		contactTime.Store(new(time.Now()))
		previous.waitUntilActive()
	})
}

func TestRepeatedTermYieldsToAWritingOwnerOnceNoLeaderConfirmsIt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		c.assignLog(successor, successor)
		successor.waitUntilActive()
		c.waitUntil("a has lost the log", func() bool { return previous.getOwnership(testLog).term.Load() == nil })
		previous.setRandomLatency(0)
		successor.setRandomLatency(1)
		stopAppends := c.startContinuousAppends(successor)
		previous.fresh.Store(true)
		c.waitUntil("a repeats its term", func() bool { return previous.getOwnership(testLog).term.Load() != nil })
		repeatedTerm := previous.getOwnership(testLog).term.Load()
		previous.fresh.Store(false)
		time.Sleep(5 * time.Second)
		stopAppends()
		time.Sleep(5 * time.Second)
		require.Error(c, repeatedTerm.ctx.Err())
		require.True(c, successor.isActive())
	})
}
