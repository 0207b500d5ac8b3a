package wal

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWritesOfItsKeyDoNotStarveAWriteWhoseReadOutlastsTheDefaultReservation(t *testing.T) {
	for _, readDuration := range []time.Duration{reservationTimeout + time.Second, maxReservationTimeout - time.Second} {
		runCluster(t, func(c *testCluster) {
			c.startOwner("a", Limits{})
			var writer sync.WaitGroup
			stopTime := time.Now().Add(4 * readDuration)
			writer.Go(func() {
				for ; time.Now().Before(stopTime); time.Sleep(170 * time.Millisecond) {
					c.appendUntilLogged(makeBlindWrite("0", "x"), time.Millisecond)
				}
			})
			assert.Equal(c, 3, c.appendUntilLogged(makeDependentWrite("1", "x"), readDuration))
			writer.Wait()
		})
	}
}

func TestSlowFirstReadDoesNotProlongTheReservationOfAnAbandonedWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		abandoned := c.acquireToken(makeDependentWrite("1", "x"))
		c.appendUntilLogged(makeBlindWrite("0", "x"), 0)
		time.Sleep(maxReservationTimeout)
		require.ErrorIs(c, c.appendIf(abandoned), ErrConflict)
		startTime := time.Now()
		c.appendUntilLogged(makeBlindWrite("2", "x"), time.Millisecond)
		require.Less(c, time.Since(startTime), reservationTimeout+time.Second)
	})
}
