package wal

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// startOwnerAfterAgedLoss is startOwnerAfterDamage for requests that are age old.
func (c *testCluster) startOwnerAfterAgedLoss(loss lossCase, age time.Duration) {
	owner := c.startOwner("a", Limits{})
	c.appendNumberedRequests(8)
	c.archiveAndTrim(firstSequence, 4)
	time.Sleep(age)
	owner.kill()
	for _, key := range loss.keys {
		c.replaceObject(key, loss.data)
	}
	c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 8))
}

func skipLongSimulation(t *testing.T) {
	if testing.Short() {
		t.Skip("minutes of simulated time are slow with the race detector")
	}
}

func TestLossOfExpiredRequestIDsRefusesNoWrite(t *testing.T) {
	for name, loss := range lossCases {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				c.startOwnerAfterAgedLoss(loss, ResendWindow+agedEndInterval+10*time.Second)
				c.requireAcceptedNewRequest(100)
				c.requireDeduplicated(4, 6, 7)
			})
		})
	}
}

func TestRefusalLastsUntilTheLostRequestIDsHaveExpired(t *testing.T) {
	skipLongSimulation(t)
	const age = 4*time.Minute + 10*time.Second
	for name, loss := range lossCases {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				c.startOwnerAfterAgedLoss(loss, age)
				time.Sleep(ResendWindow - age)
				c.requireRefusedResends(loss.number)
				time.Sleep(agedEndInterval + 15*time.Second)
				c.requireAcceptedNewRequest(100)
			})
		})
	}
}

func TestExpiredLossDoesNotShortenTheRefusalForARecentOne(t *testing.T) {
	skipLongSimulation(t)
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendNumberedRequests(8)
		time.Sleep(ResendWindow + 2*agedEndInterval - 10*time.Second)
		// This chunk is at the aged ends, and precedes the owner's next sample.
		recentSequence := c.appendValues("recent")
		time.Sleep(20 * time.Second)
		end := c.appendValues("last") + 1
		owner.kill()
		c.replaceObject(formatTestKey(5), nil)
		c.replaceObject(formatTestKey(recentSequence), nil)
		c.replaceObject(catalog.FormatChunkCopyKey(testLog, recentSequence), nil)
		c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, end))
		time.Sleep(ResendWindow - 20*time.Second)
		c.requireRefusedResends(100)
	})
}

func TestIdleLogStopsStoringAgedEnds(t *testing.T) {
	skipLongSimulation(t)
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendValues("x")
		time.Sleep(ResendWindow + 2*agedEndInterval)
		owner.blockRequests(func(request objstore.Request) bool {
			if strings.HasPrefix(request.Key, "trim/aged-ends/") {
				t.Errorf("unexpected %s of %s", request.Method, request.Key)
			}
			return false
		})
		time.Sleep(2 * agedEndInterval)
	})
}

func TestKnownBugLossOfRecentRequestIDsRefusesNewWrites(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwnerAfterAgedLoss(lossCases["missing chunk"], 0)
		time.Sleep(time.Minute)
		_, err := c.resendRequest(100)
		if err != nil {
			require.ErrorIs(c, err, ErrRequestIDsLost)
			err = fmt.Errorf("a new request is refused a minute after the takeover: %w", err)
		}
		knownbug.ExpectFailure(c, "BUG-2823", err)
	})
}
