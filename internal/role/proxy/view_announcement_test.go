package proxy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestFirstPageIsAnnouncedToTheReplicaOfItsCopyBeforeItsAnswer(t *testing.T) {
	nodes := startNodes(t, 3)
	hasAnnouncement := func(node *mockNode) bool { return node.lastAnnouncement.Load() != nil }
	for _, node := range nodes {
		node.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			for !slices.ContainsFunc(nodes, hasAnnouncement) && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			response.Fingerprint, response.IterationViews = new(uint32(1)), []*seguepb.IterationView{{EndSequence: 9}}
			return response
		})
	}
	collection, page := makeCollection(nodes), makeSearch(0, 5, 3)
	page.Iteration = &seguepb.Iteration{Id: 7}
	_, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)

	second := nodes[slices.IndexFunc(nodes, hasAnnouncement)]
	announcement := second.lastAnnouncement.Load()
	require.EqualValues(t, 7, announcement.GetIteration().GetId())
	require.EqualValues(t, feature.AnnouncedIterations, announcement.GetRequiredFeatures())
	require.Eventually(t, func() bool { return second.lastRequest.Load().GetIteration().GetViews() != nil },
		testTimeout, time.Millisecond)
}

func TestUnansweredAnnouncementsAreBoundedAndDelayNoFirstPage(t *testing.T) {
	const maxReadCount = 64
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.dropsAnnouncements.Store(true)
	}
	collection, page := makeCollection(nodes), makeSearch(0, 5, 3)
	page.Iteration = &seguepb.Iteration{Id: 7}
	r := newTestReader(t, Config{MaxConcurrentReads: maxReadCount}, collection)
	for range 2 * maxReadCount {
		_, err := r.Search(t.Context(), collection, page)
		require.NoError(t, err)
	}
	require.False(t, r.announcements.TryAcquire(1))
	countAnnouncements := func() int64 { return nodes[0].announcementCount.Load() + nodes[1].announcementCount.Load() }
	require.Eventually(t, func() bool { return countAnnouncements() == maxReadCount/viewRenewalDivisor },
		testTimeout, time.Millisecond)
}
