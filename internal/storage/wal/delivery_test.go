package wal

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func (c *testCluster) hasRequestPrefix(logged *Request) bool {
	lookup := makeDependentWrite("0", "z")
	copy(lookup.ID[:RequestIDPrefixBytes], logged.ID[:])
	isFound, err := c.client.HasRequestPrefix(c.ctx, c.acquireToken(lookup))
	require.NoError(c, err)
	return isFound
}

func TestDeliveryNoticeOutlastsItsOwner(t *testing.T) {
	for name, changeOwner := range map[string]func(c *testCluster, previous *testOwner){
		"handover": func(c *testCluster, previous *testOwner) {
			successor := c.addOwner("b", Limits{})
			c.assignLog(successor, previous, successor)
			successor.waitUntilActive()
			c.appendValues("z")
		},
		"crash after the next chunk": func(c *testCluster, previous *testOwner) {
			c.appendValues("z")
			previous.kill()
			c.startOwner("b", Limits{})
		},
	} {
		runCluster(t, func(c *testCluster) {
			previous := c.startOwner("a", Limits{})
			follower := c.startFollower(c.client, testSelector, firstSequence)
			undelivered, delivered := makeBlindWrite("1", "x"), makeBlindWrite("1", "y")
			c.requireLogged(undelivered)
			c.requireLogged(delivered)
			end := previous.getStatedEnd()
			c.client.ForgetRequestPrefix(delivered)
			time.Sleep(time.Second)
			require.Equal(c, end, previous.getStatedEnd(), "a notice needs no chunk of its own")
			changeOwner(c, previous)
			assert.False(c, c.hasRequestPrefix(delivered), name)
			assert.True(c, c.hasRequestPrefix(undelivered), name)
			assert.Equal(c, []string{"x1", "y1", "z", "end"}, c.waitForValues(follower, c.appendValues("end")))
		})
	}
}

func TestDeliveryNoticeIsRepeatedAcrossATakeover(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, delivered := c.startOwner("a", Limits{}), makeBlindWrite("1", "x")
		c.requireLogged(delivered)
		previous.kill()
		c.client.ForgetRequestPrefix(delivered)
		c.startOwner("b", Limits{})
		time.Sleep(time.Second)
		assert.False(c, c.hasRequestPrefix(delivered))
	})
}

func TestOwnerOfTheFirstReleaseGetsNoPrefixThatNeedsANotice(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		released, delivered := c.startOwner("a", Limits{}), makeBlindWrite("1", "x")
		released.imitateReleasedBinary()
		delivered.NeedsDeliveryNotice = true
		original := *delivered
		c.requireLogged(delivered)
		released.kill()
		c.startOwner("b", Limits{})
		assert.False(c, c.hasRequestPrefix(&original))
	})
}

func TestIdleOwnerLogsADeliveryNotice(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, delivered := c.startOwner("a", Limits{}), makeBlindWrite("1", "x")
		c.requireLogged(delivered)
		c.client.ForgetRequestPrefix(delivered)
		time.Sleep(time.Minute)
		require.EqualValues(c, 4, previous.getStatedEnd(), "the fence, the write and the notice")
		previous.kill()
		c.startOwner("b", Limits{})
		assert.False(c, c.hasRequestPrefix(delivered))
	})
}

func TestRequestWithoutRecordsIsLoggedWithAPaddingVersion(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		follower := c.startFollower(c.client, testSelector, firstSequence)
		empty := &Request{Log: testLog, ID: NewRequestID(), CollectionID: testCollection, PaddingVersion: 1}
		c.requireLogged(empty)
		previous.kill()
		c.startOwner("b", Limits{})
		assert.True(c, c.hasRequestPrefix(empty))
		assert.Equal(c, []string{"end"}, c.waitForValues(follower, c.appendValues("end")))
	})
}

func TestKnownBugCrashBeforeTheNextChunkLosesADeliveryNotice(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, delivered := c.startOwner("a", Limits{}), makeBlindWrite("1", "x")
		c.requireLogged(delivered)
		c.client.ForgetRequestPrefix(delivered)
		time.Sleep(time.Second)
		previous.kill()
		c.startOwner("b", Limits{})
		var violation error
		if c.hasRequestPrefix(delivered) {
			violation = errors.New("a new client's write that equals a delivered one counts as a resend")
		}
		knownbug.ExpectFailure(c, "BUG-638", violation)
	})
}

func TestLookupWaitsForTheNoticeOfAConcurrentEqualWrite(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		logged, lookup := makeBlindWrite("1", "x"), makeDependentWrite("0", "z")
		c.requireLogged(logged)
		time.AfterFunc(noticeWaitTimeout/2, func() { c.client.ForgetRequestPrefix(logged) })
		copy(lookup.ID[:RequestIDPrefixBytes], logged.ID[:])
		lookup.NeedsDeliveryNotice = true
		isFound, err := c.client.HasRequestPrefix(c.ctx, c.acquireToken(lookup))
		require.NoError(c, err)
		require.False(c, isFound)
	})
}

func TestLookupUnderAFormerNameMakesTheOwnerReadTheDirectory(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.setAlias(testCollection)
		c.startOwner("a", Limits{})
		delayed := c.acquireToken(c.makeWriteToAlias(testCollection))
		c.setAlias(testCollection + 1)
		isLogged, err := c.client.FindRequest(c.ctx, delayed)
		require.NoError(c, err)
		require.False(c, isLogged)
		require.ErrorIs(c, c.appendIf(delayed), ErrCollectionDropped)
	})
}

func TestKnownBugDeliveredEqualWriteHidesAnUndeliveredOne(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		undelivered, delivered := makeBlindWrite("1", "x"), makeBlindWrite("2", "x")
		copy(delivered.ID[:RequestIDPrefixBytes], undelivered.ID[:])
		c.requireLogged(undelivered)
		c.requireLogged(delivered)
		c.client.ForgetRequestPrefix(delivered)
		time.Sleep(time.Second)
		var violation error
		if !c.hasRequestPrefix(undelivered) {
			violation = errors.New("a resend does not find its first attempt")
		}
		knownbug.ExpectFailure(c, "BUG-111", violation)
	})
}
