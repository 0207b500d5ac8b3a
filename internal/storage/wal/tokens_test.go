package wal

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

func (c *testCluster) revokeTokens() *Request {
	request := makeDependentWrite("0", "z")
	request.RevokesTokens = true
	assert.NoError(c, c.client.AcquireToken(c.ctx, request))
	return request
}

func TestRevocationRefusesTheEarlierAttemptsThatAddRowsToItsCollection(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		blind, checked, late := makeBlindWrite("1", "u"), makeBlindWrite("1", "v"), makeBlindWrite("1", "w")
		checked.ChecksKeys = true
		foreign := setRows(&Request{Log: testLog, ID: NewRequestID(), CollectionID: testCollection + 1}, "1", "x")
		dependent := makeDependentWrite("1", "y")
		for _, request := range []*Request{blind, checked, late, foreign, dependent} {
			c.acquireToken(request)
		}
		c.revokeTokens()
		require.ErrorIs(c, c.appendIf(blind), ErrConflict)
		require.ErrorIs(c, c.appendIf(checked), ErrConflict)
		require.NoError(c, c.appendIf(foreign))
		require.NoError(c, c.appendIf(dependent))
		time.Sleep(3 * windowDuration)
		require.ErrorIs(c, c.appendIf(late), ErrConflict)
		c.requireLogged(late)
		assert.Equal(c, []string{"x1", "y1", "w1"}, c.readValues())
	})
}

func TestRevocationWaitsForAReservedWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		reserved := c.acquireToken(c.reserveKeys(c.startOwner("a", Limits{})))
		var writer sync.WaitGroup
		writer.Go(func() {
			time.Sleep(reservationTimeout / 2)
			assert.NoError(c, c.appendIf(reserved))
		})
		c.revokeTokens()
		assert.Equal(c, []string{"x0", "x1", "y1"}, c.readValues())
		writer.Wait()
	})
}

func TestRevocationAppliesToAWriteWhoseReservationHasEnded(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		reserved := c.acquireToken(c.reserveKeys(c.startOwner("a", Limits{})))
		c.revokeTokens()
		require.ErrorIs(c, c.appendIf(reserved), ErrConflict)
		require.ErrorIs(c, c.appendIf(reserved), ErrConflict, "a new reservation does not restore the token")
	})
}

func TestFrequentRevocationsDoNotStarveASlowWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		var revoker sync.WaitGroup
		revoker.Go(func() {
			for range 500 {
				c.revokeTokens()
				time.Sleep(7 * time.Millisecond)
			}
		})
		assert.Equal(c, 3, c.appendUntilLogged(makeBlindWrite("1", "x"), 100*time.Millisecond))
		revoker.Wait()
	})
}

func TestAgedTokenConflictsExactlyWithTheWritesSinceItsTime(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		appendSince := func(tokenTime time.Time, request *Request) error {
			request.TokenTime = tokenTime
			return c.appendIf(c.acquireToken(request))
		}
		c.startOwner("a", Limits{})
		c.requireLogged(makeBlindWrite("1", "x"))
		tokenTime := time.Now()
		c.requireLogged(makeBlindWrite("1", "y"))
		time.Sleep(time.Second)
		require.ErrorIs(c, appendSince(tokenTime, makeBlindWrite("2", "y")), ErrConflict)
		require.ErrorIs(c, appendSince(tokenTime, makeDependentWrite("2", "y")), ErrConflict)
		require.NoError(c, appendSince(tokenTime, makeBlindWrite("2", "x")))
		require.ErrorIs(c, appendSince(c.startedAt, makeBlindWrite("2", "z")), ErrConflict, "a time before the term")
		time.Sleep(3 * windowDuration)
		c.requireLogged(makeBlindWrite("3", "z"))
		require.ErrorIs(c, appendSince(tokenTime, makeBlindWrite("2", "y")), ErrConflict, "a time before the history")
	})
}

func TestRequestsThatShareAPrefixAreFoundAndDeduplicatedSeparately(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		first, second, third := makeBlindWrite("1", "x"), makeBlindWrite("2", "x"), makeBlindWrite("3", "x")
		copy(second.ID[:RequestIDPrefixBytes], first.ID[:])
		copy(third.ID[:RequestIDPrefixBytes], first.ID[:])
		hasPrefix := func() bool {
			isLogged, err := c.client.HasRequestPrefix(c.ctx, c.acquireToken(third))
			require.NoError(c, err)
			return isLogged
		}
		require.False(c, hasPrefix())
		require.False(c, hasPrefix(), "a lookup logs nothing")
		c.requireLogged(first)
		c.requireLogged(second)
		previous.kill()
		c.startOwner("b", Limits{})
		require.True(c, hasPrefix())
		c.client.ForgetRequestPrefix(second)
		time.Sleep(storeLatency)
		require.True(c, hasPrefix())
		c.client.ForgetRequestPrefix(first)
		time.Sleep(storeLatency)
		require.False(c, hasPrefix())
		c.requireLogged(first)
		c.requireLogged(second)
		assert.Equal(c, []string{"x1", "x2"}, c.readValues())
	})
}

func TestTokenRequestIsRepeatedAfterANodeWithoutTheLogService(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.setRPCInterceptor(func(context.Context, string, func() (any, error)) (any, error) {
			return nil, status.Error(codes.Unimplemented, "unknown service")
		})
		time.AfterFunc(time.Second, owner.resume)
		dependent := c.acquireToken(makeDependentWrite("1", "x"))
		require.NotNil(c, dependent.token)
		c.requireLogged(makeBlindWrite("2", "x"))
		require.ErrorIs(c, c.appendIf(dependent), ErrConflict)
	})
}

func TestOwnerThatIgnoresTheTokenAgeDoesNotHideAnUnloggedWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		concurrent := c.acquireToken(makeBlindWrite("1", "x"))
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method != "GetAppendStatus" {
				return handle()
			}
			c.startAppendIf(concurrent)
			time.Sleep(storeLatency / 2)
			return owner.GetAppendStatus(c.ctx, &seguepb.LogRequest{Log: testLog})
		})
		dependent := makeDependentWrite("2", "x")
		dependent.TokenTime = time.Now()
		c.acquireToken(dependent)
		require.Empty(c, c.readValues(), "the read misses the concurrent write")
		require.ErrorIs(c, c.appendIf(dependent), ErrConflict)
	})
}
