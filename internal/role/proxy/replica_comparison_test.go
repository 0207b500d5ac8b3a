package proxy

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/transport/framed"
)

// replicaState is the view of a comparedNode.
type replicaState struct {
	// values has the vector of each key.
	values                       map[int64]float32
	endSequence, removalRevision uint64
	sampledKeys                  []int64
}

// comparedNode answers the requests of a replicaComparer.
type comparedNode struct {
	mockNode
	state atomic.Pointer[replicaState]
}

func startComparedNode(t *testing.T, features feature.Set, release string, state replicaState) *comparedNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := &comparedNode{mockNode: mockNode{address: listener.Addr().String()}}
	n.state.Store(&state)
	logger := slog.New(slog.DiscardHandler)
	n.listener = framed.Serve(listener, framed.Reads, nil, nil, features, release, logger, n.serveComparisons)
	t.Cleanup(func() { _ = n.listener.Close() })
	return n
}

func (n *comparedNode) serveComparisons(_ context.Context, connection *framed.Conn) error {
	for {
		request := &seguepb.ReadRequest{}
		frames, err := connection.ReceiveFrames()
		if err == nil {
			err = proto.Unmarshal(frames[0], request)
		}
		if err == nil {
			n.requestCount.Add(1)
			n.lastRequest.Store(request)
			err = connection.QueueFrame(encodedFrame{n.state.Load().computeResponse(request)})
		}
		if err != nil {
			return err
		}
		connection.Flush()
	}
}

func (s *replicaState) computeResponse(request *seguepb.ReadRequest) *seguepb.ReadResponse {
	response := &seguepb.ReadResponse{
		IterationViews: []*seguepb.IterationView{{EndSequence: s.endSequence, RemovalRevision: s.removalRevision}},
	}
	if request.GetCount() {
		if response.Count = uint64(len(s.values)); request.GetSampleSize() > 0 {
			response.Columns = []*seguepb.ColumnData{{FieldId: 100, Width: 8, Data: column.Cast[byte](s.sampledKeys)}}
		}
		return response
	}
	listed, _, _ := filter.SplitKeys(makeSchema(), request.GetFilter())
	keys, vectors := &seguepb.ColumnData{FieldId: 100, Width: 8}, &seguepb.ColumnData{FieldId: 101, Width: 4}
	for _, key := range column.Cast[int64](listed.Data) {
		if value, isStored := s.values[key]; isStored {
			keys.Data = append(keys.Data, encodeKey(key)...)
			vectors.Data = append(vectors.Data, column.Cast[byte]([]float32{value})...)
		}
	}
	response.Columns = []*seguepb.ColumnData{keys, vectors}
	return response
}

func newTestComparer(t *testing.T, first, second *comparedNode) *replicaComparer {
	r := newTestReader(t, Config{}, makeCollection([]*mockNode{&first.mockNode, &second.mockNode}))
	return &replicaComparer{router: r.router, logger: slog.New(slog.DiscardHandler)}
}

// repeatComparison returns the proxy's report after comparisonCount attempts.
func (c *replicaComparer) repeatComparison(t *testing.T, comparisonCount int) *seguepb.RequestCounts {
	for range comparisonCount {
		c.compareNextPair(t.Context())
	}
	counts := &seguepb.RequestCounts{}
	c.fillCounts(counts)
	return counts
}

var previousFeatures = feature.GetSupported() &^ feature.RowSamples

func TestReplicasOfTwoReleasesDifferOnlyAtOnePosition(t *testing.T) {
	rows, changedRows := map[int64]float32{1: 1, 2: 2}, map[int64]float32{1: 1, 2: 3}
	for name, test := range map[string]struct {
		canary             replicaState
		expectedCount      uint64
		expectedDifference string
	}{
		"equal rows":     {replicaState{rows, 0, 0, []int64{2, 1}}, minDifferenceCount, ""},
		"no sample":      {replicaState{rows, 0, 0, nil}, minDifferenceCount, ""},
		"a later write":  {replicaState{changedRows, 1, 0, []int64{2}}, 0, ""},
		"a later expiry": {replicaState{nil, 0, 1, nil}, 0, ""},
		"missing rows":   {replicaState{nil, 0, 0, nil}, minDifferenceCount, "they count 0 and 2 rows"},
		"another value":  {replicaState{changedRows, 0, 0, []int64{2}}, minDifferenceCount, `values of field "vector"`},
		"a wrong key":    {replicaState{rows, 0, 0, []int64{3}}, minDifferenceCount, "1 keys, of which they find 0"},
		"another row": {
			replicaState{map[int64]float32{1: 1, 3: 2}, 0, 0, []int64{3}}, minDifferenceCount, "return 1 and 0 rows",
		},
	} {
		t.Run(name, func(t *testing.T) {
			canary := startComparedNode(t, feature.GetSupported(), "new", test.canary)
			peer := startComparedNode(t, previousFeatures, "", replicaState{values: rows})
			c := newTestComparer(t, peer, canary)
			require.Empty(t, c.repeatComparison(t, minDifferenceCount-1).GetReplicaDifference())
			counts := c.repeatComparison(t, 1)
			require.Equal(t, test.expectedCount, counts.GetReplicaComparisonCount())
			require.Contains(t, counts.GetReplicaDifference(), test.expectedDifference)
			require.Equal(t, test.expectedDifference == "", counts.GetReplicaDifference() == "")
			require.True(t, peer.lastRequest.Load().GetViewPin().GetIsLastRead())
		})
	}
}

func TestDifferenceOfOneRowIsComparedAgainUntilItEnds(t *testing.T) {
	rows, changedRows := map[int64]float32{1: 1, 2: 2}, map[int64]float32{1: 1, 2: 3}
	canary := startComparedNode(t, feature.GetSupported(), "new", replicaState{changedRows, 0, 0, []int64{2}})
	c := newTestComparer(t, canary, startComparedNode(t, previousFeatures, "", replicaState{values: rows}))
	c.repeatComparison(t, 1)
	canary.state.Store(&replicaState{changedRows, 0, 0, []int64{1}})
	require.NotEmpty(t, c.repeatComparison(t, minDifferenceCount-1).GetReplicaDifference())
	canary.state.Store(&replicaState{rows, 0, 0, []int64{1}})
	require.Empty(t, c.repeatComparison(t, 1).GetReplicaDifference())
	canary.state.Store(&replicaState{changedRows, 0, 0, []int64{2}})
	require.Empty(t, c.repeatComparison(t, minDifferenceCount-1).GetReplicaDifference())
}

func TestReplicasOfOneReleaseOrWithoutPositionsGetNoComparison(t *testing.T) {
	for release, features := range map[string]feature.Set{"new": feature.GetSupported(), "": feature.Baseline} {
		canary := startComparedNode(t, feature.GetSupported(), "new", replicaState{})
		peer := startComparedNode(t, features, release, replicaState{})
		require.Zero(t, newTestComparer(t, canary, peer).repeatComparison(t, 1).GetReplicaComparisonCount())
		require.Zero(t, canary.requestCount.Load()+peer.requestCount.Load())
	}
}

func TestEmptyShardsDoNotDelayTheComparisonOfOneWithRows(t *testing.T) {
	startPair := func(canaryRows, peerRows map[int64]float32) []*mockNode {
		return []*mockNode{
			&startComparedNode(t, feature.GetSupported(), "new", replicaState{values: canaryRows}).mockNode,
			&startComparedNode(t, previousFeatures, "", replicaState{values: peerRows}).mockNode,
		}
	}
	shards := slices.Repeat([][]*mockNode{startPair(nil, nil)}, maxEmptyPairCount-1)
	r := newTestReader(t, Config{}, makeCollection(append(shards, startPair(nil, map[int64]float32{1: 1}))...))
	c := &replicaComparer{router: r.router, logger: slog.New(slog.DiscardHandler)}
	require.Contains(t, c.repeatComparison(t, minDifferenceCount).GetReplicaDifference(), "they count 0 and 1 rows")
}
