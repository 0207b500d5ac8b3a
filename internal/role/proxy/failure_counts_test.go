package proxy

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestOnlyFailuresThatReachAWaitingClientOfAValidCallAreCounted(t *testing.T) {
	for name, test := range map[string]struct {
		err error
		// cancelDelay is 0 if the client does not cancel. Its timeout is 10 s.
		cancelDelay   time.Duration
		expectedCount uint64
	}{
		"unavailable":              {milvusapi.ErrUnavailable, 0, 1},
		"outcome unknown":          {milvusapi.ErrOutcomeUnknown, 0, 1},
		"invalid":                  {milvusapi.ErrInvalid, 0, 0},
		"repeated by the proxy":    {milvusapi.ErrStaleName, 0, 0},
		"cancelled":                {milvusapi.ErrOutcomeUnknown, time.Second, 0},
		"cancelled by the timeout": {context.Canceled, 9999 * time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				m := newMetrics(prometheus.NewRegistry())
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if time.Sleep(test.cancelDelay); test.cancelDelay > 0 {
					cancel()
				}
				m.getWriteMetrics().RecordResult(ctx, test.cancelDelay, test.err)
				require.Equal(t, test.expectedCount, m.getRequestCounts().GetFailureCount())
				require.EqualValues(t, test.expectedCount, testutil.ToFloat64(m.write.unavailable)+
					testutil.ToFloat64(m.write.unknown)+testutil.ToFloat64(m.write.failed))
			})
		})
	}
}

func TestCancelledWriteWithoutADeadlineIsAFailure(t *testing.T) {
	m := newMetrics(prometheus.NewRegistry())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	m.getWriteMetrics().RecordResult(ctx, time.Second, milvusapi.ErrOutcomeUnknown)
	require.EqualValues(t, 1, m.getRequestCounts().GetFailureCount())
}

func TestReadThatItsClientCancelsIsNoFailure(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		cancel()
		return dropResponse(response)
	})
	_, err := r.Count(ctx, collection, milvusapi.ReadOptions{})
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, r.metrics.getRequestCounts().GetFailureCount())
}
