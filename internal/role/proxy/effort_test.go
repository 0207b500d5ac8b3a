package proxy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestEffortIsSentOnlyIfEveryReplicaHasTheFeature(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	sendsEffort := func(effort ivf.Effort) bool {
		plan := planSearch(
			collection,
			&milvusapi.SearchRequest{Field: &seguepb.Field{Dimension: 1}, Vectors: []float32{1}},
		)
		plan.effort = effort
		operation, err := r.admitRead(collection, &plan, &r.metrics.search, time.Time{})
		require.NoError(t, err)
		defer operation.finishRead(context.Canceled, nil)
		operation.prepareCalls(t.Context())
		require.Equal(t, operation.search.Effort != 0, operation.requiredFeatures.Contains(feature.SearchEffort))
		return operation.search.Effort == uint32(effort)
	}
	require.Eventually(t, func() bool { return sendsEffort(ivf.BaseEffort) }, testTimeout, time.Millisecond)
	require.False(t, sendsEffort(ivf.DefaultEffort))

	nodes[0].restartWithFeatures(t, feature.GetSupported()&^feature.SearchEffort)
	require.Eventually(t, func() bool { return !sendsEffort(ivf.BaseEffort) }, testTimeout, time.Millisecond)
}
