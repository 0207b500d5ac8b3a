package wal

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (c *testCluster) revokeWithFilter(filter string) {
	request := makeDependentWrite("0", "z")
	request.RevokesTokens, request.Filter = true, []byte(filter)
	assert.NoError(c, c.client.AcquireToken(c.ctx, request))
}

// runDuringRevocations calls write while four deletes by the filter "other" start repeatedly.
func (c *testCluster) runDuringRevocations(write func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var revokers sync.WaitGroup
	defer revokers.Wait()
	defer cancel()
	for range 4 {
		revokers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				c.revokeWithFilter("other")
			}
		})
	}
	write()
}

// makeStalledWrite returns a write that stalls from now on, and whose row matches only the filter "own".
func makeStalledWrite() *Request {
	request := makeBlindWrite("1", "x")
	request.TokenTime = time.Now()
	request.MatchesFilter = func(filter []byte) bool { return string(filter) == "own" }
	return request
}

func TestFrequentRevocationsDoNotStarveAWriteWithASlowPING(t *testing.T) {
	for _, pingDuration := range []time.Duration{3 * time.Second, 9 * time.Second} {
		runCluster(t, func(c *testCluster) {
			c.startOwner("a", Limits{})
			c.runDuringRevocations(
				func() { assert.Equal(c, 3, c.appendUntilLogged(makeBlindWrite("1", "x"), pingDuration)) },
			)
		})
	}
}

func TestFrequentDeletesOfOtherRowsDoNotRefuseAStalledWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "AppendIf" {
				time.Sleep(time.Second)
			}
			return handle()
		})
		c.runDuringRevocations(func() { c.requireLogged(makeStalledWrite()) })
		assert.Equal(c, []string{"x1"}, c.readValues())
	})
}

func TestStalledWriteIsRefusedAfterADeleteThatMayMatchIt(t *testing.T) {
	for name, interfere := range map[string]func(*testCluster){
		"matching filter": func(c *testCluster) { c.revokeWithFilter("own") },
		"long filter":     func(c *testCluster) { c.revokeWithFilter(string(make([]byte, maxFilterBytes+1))) },
		"write of a key":  func(c *testCluster) { c.requireLogged(makeBlindWrite("2", "x")) },
		"evicted filter": func(c *testCluster) {
			c.revokeWithFilter("own")
			for range maxRevocationCount {
				c.revokeWithFilter("other")
			}
		},
	} {
		for _, attemptNumber := range []int{1, 2} {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				stalled, attemptCount := c.acquireToken(makeStalledWrite()), 0
				c.revokeWithFilter("other")
				time.Sleep(time.Second)
				owner.setRPCInterceptor(
					func(_ context.Context, method string, handle func() (any, error)) (any, error) {
						if method == "AppendIf" {
							if attemptCount++; attemptCount == attemptNumber {
								interfere(c)
							}
						}
						return handle()
					},
				)
				require.ErrorIs(c, c.appendIf(stalled), ErrConflict, name)
			})
		}
	}
}

func TestRevocationOfALookupDoesNotRefuseAStalledWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		stalled, lookup := c.acquireToken(makeStalledWrite()), makeDependentWrite("0", "z")
		lookup.RevokesTokens, lookup.IsLookup = true, true
		c.acquireToken(lookup)
		require.NoError(c, c.appendIf(stalled))
	})
}
