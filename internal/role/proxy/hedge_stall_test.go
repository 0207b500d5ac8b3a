package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPastStallOfTheOtherReplicaDoesNotPreventAHedgeOfASilentNode(t *testing.T) {
	const now, elapsed = time.Hour, 20 * time.Millisecond
	collection := makeCollection(startNodes(t, 2))
	reader := newTestReader(t, Config{}, collection)
	r, err := reader.admitRead(collection, &readPlan{isCount: true}, &reader.metrics.count, time.Time{})
	require.NoError(t, err)
	r.resetShards(r.admittedRoute)
	silent, other := r.route.shards[0].nodes[0], r.route.shards[0].nodes[1]
	slow := r.addCall(silent, now-elapsed)
	silent.callCount.Store(1)
	silent.progressTime.Store(int64(now - elapsed))
	other.latency.Store(int64(60 * time.Millisecond))
	other.progressTime.Store(int64(now - elapsed))
	assert.True(t, r.shouldHedge(0, slow, other, now, minSilence))

	other.callCount.Store(1)
	assert.False(t, r.shouldHedge(0, slow, other, now, minSilence), "both are silent")

	other.callCount.Store(0)
	silent.progressTime.Store(int64(now - time.Millisecond))
	assert.False(t, r.shouldHedge(0, slow, other, now, minSilence), "both answer slowly, as in an overload")
}
