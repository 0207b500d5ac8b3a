package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/model/feature"
)

// The copy is lost, as when the second replica is paused. The proxy first sends each later page without its views.
func TestPageWithoutItsViewsKeepsTheAnnouncement(t *testing.T) {
	c, replica := newFlushedCluster(t)
	second := c.loadLatest(wholeRange)
	second.AnnounceIteration(1, time.Minute)
	first := c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica)
	c.replaceRows(makeKeyRange(0, 10), second)

	page := c.executePage(&seguepb.Iteration{Id: 1}, feature.GetSupported(), "", second)
	require.NotEqual(t, first.GetFingerprint(), page.GetFingerprint())
	page = c.executePage(
		&seguepb.Iteration{Id: 1, Views: first.GetIterationViews()},
		feature.GetSupported(),
		"",
		second,
	)
	require.Equal(t, first.GetFingerprint(), page.GetFingerprint())
	require.Empty(t, acquireView(t, second).AcquireReplacedViews(1))
}

func TestOnlyAnAnnouncementDelaysALoadAndOnlyForABoundedTime(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, replica := newNodeCluster(t, 1<<30)
		other, startTime := c.loadLatest(wholeRange), time.Now()
		replica.AnnounceIteration(1, time.Minute)
		other.WaitForAnnouncedStates(t.Context(), c.getEndSequence()+1)
		replica.WaitForAnnouncedStates(t.Context(), c.getEndSequence())
		require.Zero(t, time.Since(startTime))
		replica.WaitForAnnouncedStates(t.Context(), c.getEndSequence()+1)
		require.Equal(t, time.Second, time.Since(startTime))
		time.Sleep(3 * time.Minute)
	})
}
