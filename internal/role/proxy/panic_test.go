package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/unary"
)

func TestPanicInAMergeReleasesTheRead(t *testing.T) {
	collection := makeCollection(startNodes(t, 1))
	r := newTestReader(t, Config{}, collection)
	plan := planRead(collection, milvusapi.ReadOptions{}, 1)
	plan.isCount = true
	err := r.executeRead(t.Context(), collection, &plan, &r.metrics.count, func([]*call) { panic("injected") })
	require.ErrorIs(t, err, unary.ErrPanicked)
	require.Zero(t, r.inFlight.GetUsed())
	requireExactCount(t, r, collection)
}
