package wal

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// reserveKeys logs x0, and returns a write of x1 and y1 that has conflicted with it.
func (c *testCluster) reserveKeys(owner *testOwner) *Request {
	request := c.acquireCurrentToken(owner, makeBlindWrite("1", "x", "y"))
	c.requireLogged(makeBlindWrite("0", "x"))
	require.ErrorIs(c, c.appendIf(request), ErrConflict)
	return request
}

// appendUntilLogged returns the number of attempts. delay separates each token from its append.
func (c *testCluster) appendUntilLogged(request *Request, delay time.Duration) (attemptCount int) {
	err := ErrConflict
	for ; errors.Is(err, ErrConflict) && attemptCount < 10; attemptCount++ {
		assert.NoError(c, c.client.AcquireToken(c.ctx, request))
		time.Sleep(delay)
		err = c.appendIf(request)
	}
	assert.NoError(c, err)
	return attemptCount
}

func TestWritesOfAReservedKeyAreLoggedInTheOrderOfTheirArrival(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		reserved := c.reserveKeys(c.startOwner("a", Limits{}))
		var writers sync.WaitGroup
		for version := 2; version <= 4; version++ {
			// A later writer has a shorter round trip, and would win without the queue.
			delay := time.Duration(5-version) * time.Millisecond
			writers.Go(func() { c.appendUntilLogged(makeBlindWrite(fmt.Sprint(version), "y"), delay) })
			time.Sleep(storeLatency)
		}
		c.requireLogged(makeBlindWrite("0", "z"))
		time.Sleep(reservationTimeout / 2)
		c.requireLogged(reserved)
		loggedTime := time.Now()
		writers.Wait()
		assert.LessOrEqual(c, time.Since(loggedTime), storeLatency, "the waiting writes join the next chunk")
		assert.Equal(c, []string{"x0", "z0", "x1", "y1", "y2", "y3", "y4"}, c.readValues())
	})
}

func TestReservationEndsAfterItsTimeout(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		reserved, startTime := c.reserveKeys(c.startOwner("a", Limits{})), time.Now()
		c.appendUntilLogged(makeBlindWrite("2", "y"), 0)
		// The chunk and the stored end take one PUT each.
		assert.InDelta(c, reservationTimeout+2*storeLatency, time.Since(startTime), float64(storeLatency))
		require.ErrorIs(c, c.appendIf(c.acquireToken(reserved)), ErrConflict)
	})
}

func TestReleaseEndsAReservationAndDoesNotSuppressAResend(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		reserved := c.reserveKeys(c.startOwner("a", Limits{}))
		c.client.ReleaseKeys(reserved)
		time.Sleep(storeLatency)
		c.requireLogged(makeBlindWrite("2", "y"))
		resend := makeBlindWrite("1", "x", "y")
		resend.ID, resend.IsResendable = reserved.ID, true
		c.requireLogged(resend)
		assert.Equal(c, []string{"x0", "y2", "x1", "y1"}, c.readValues())
	})
}

func TestSmallWritesDoNotStarveASlowDependentWrite(t *testing.T) {
	for _, makeWrite := range []func(string, ...string) *Request{makeBlindWrite, makeDependentWrite} {
		runCluster(t, func(c *testCluster) {
			c.startOwner("a", Limits{})
			var writers sync.WaitGroup
			for _, key := range []string{"x", "y"} {
				writers.Go(func() {
					for range 300 {
						c.appendUntilLogged(makeWrite("0", key), time.Millisecond)
					}
				})
			}
			assert.Equal(c, 2, c.appendUntilLogged(makeDependentWrite("1", "x", "y", "z"), 300*time.Millisecond))
			writers.Wait()
		})
	}
}

func TestOlderWriteDoesNotWaitForTheReservationOfAYoungerOne(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		// The younger write may be waiting for the older one in another log.
		older := makeDependentWrite("2", "y")
		c.reserveKeys(c.startOwner("a", Limits{}))
		startTime := time.Now()
		c.requireLogged(older)
		assert.Equal(c, storeLatency, time.Since(startTime), "the PUT of the chunk")
	})
}

func TestHotKeyTakesManyBlindWritesPerRoundTrip(t *testing.T) {
	const roundTrip, writeCount = 20 * time.Millisecond, 300
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		var writers sync.WaitGroup
		for range writeCount {
			writers.Go(func() {
				request := makeBlindWrite("1", "x")
				c.appendUntilLogged(request, roundTrip)
				assert.Less(c, time.Since(request.StartTime), 10*roundTrip)
			})
			time.Sleep(roundTrip / 7)
		}
		writers.Wait()
		assert.Len(c, c.readValues(), writeCount)
	})
}

func TestOnlyABlindWriteDisregardsAWriteThatArrivedBeforeItsToken(t *testing.T) {
	makeCheckedWrite := func(version string, keys ...string) *Request {
		request := makeBlindWrite(version, keys...)
		request.ChecksKeys = true
		return request
	}
	for _, test := range []struct {
		makeWrite     func(string, ...string) *Request
		hasEarlyToken bool
		expected      error
	}{
		{makeBlindWrite, false, nil},
		{makeBlindWrite, true, ErrConflict},
		{makeDependentWrite, false, ErrConflict},
		{makeCheckedWrite, false, ErrConflict},
	} {
		runCluster(t, func(c *testCluster) {
			owner := c.startOwner("a", Limits{})
			other := c.acquireCurrentToken(owner, makeBlindWrite("1", "x", "y"))
			c.requireLogged(makeBlindWrite("0", "x"))
			request := c.acquireCurrentToken(owner, test.makeWrite("2", "y"))
			require.ErrorIs(c, c.appendIf(other), ErrConflict)
			if !test.hasEarlyToken {
				c.acquireCurrentToken(owner, request)
			}
			c.requireLogged(other)
			require.ErrorIs(c, c.appendIf(request), test.expected)
		})
	}
}
