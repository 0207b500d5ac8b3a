package wal

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugCrashOfAnOwnerStallsItsWrites(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const maxDuration = 500 * time.Millisecond
		owner := c.startOwner("a", Limits{})
		c.appendValues("x")
		owner.kill()
		startTime := time.Now()
		// The detection of the crash takes no time here.
		c.startOwner("b", Limits{})
		c.appendValues("y")
		var violation error
		if duration := time.Since(startTime); duration > maxDuration {
			violation = fmt.Errorf("the first write after a crash took %s, expected at most %s", duration, maxDuration)
		}
		require.Equal(c, []string{"x", "y"}, c.readValues())
		knownbug.ExpectFailure(c, "BUG-2820", violation)
	})
}

func TestKnownBugWritesOfItsKeyStarveAVerySlowWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const attemptCount, tokenDelay = 3, maxReservationTimeout + 2*time.Second
		c.startOwner("a", Limits{})
		var writer sync.WaitGroup
		stopTime := time.Now().Add(attemptCount * tokenDelay)
		writer.Go(func() {
			for ; time.Now().Before(stopTime); time.Sleep(300 * time.Millisecond) {
				// The slow write's reservation can refuse this one.
				if request := makeBlindWrite("0", "x"); c.client.AcquireToken(c.ctx, request) == nil {
					_ = c.appendIf(request)
				}
			}
		})
		slow, err := makeBlindWrite("1", "x"), ErrConflict
		for attempt := 0; attempt < attemptCount && errors.Is(err, ErrConflict); attempt++ {
			require.NoError(c, c.client.AcquireToken(c.ctx, slow))
			time.Sleep(tokenDelay)
			err = c.appendIf(slow)
		}
		writer.Wait()
		if err != nil {
			require.ErrorIs(c, err, ErrConflict)
			err = fmt.Errorf("%d attempts of %s each have failed: %w", attemptCount, tokenDelay, err)
		}
		knownbug.ExpectFailure(c, "BUG-2827", err)
	})
}
