package preempt

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type countingYielder struct{ yieldCount int }

func (y *countingYielder) Yield(ctx context.Context) error {
	y.yieldCount++
	return ctx.Err()
}

func TestCheckpointYieldsOncePerIntervalAndStaysStopped(t *testing.T) {
	yielder := &countingYielder{}
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), YielderKey{}, yielder))
	checkpoint := NewCheckpoint(ctx)
	for range 100 {
		require.False(t, checkpoint.ShouldStop(checkInterval/10))
	}
	require.Equal(t, 10, yielder.yieldCount)
	require.NoError(t, checkpoint.Err())

	cancel()
	require.True(t, checkpoint.ShouldStop(checkInterval))
	require.True(t, checkpoint.ShouldStop(0))
	require.ErrorIs(t, checkpoint.Err(), context.Canceled)
}

func TestNilOrZeroCheckpointNeverStops(t *testing.T) {
	for _, checkpoint := range []*Checkpoint{nil, {}} {
		require.False(t, checkpoint.ShouldStop(time.Hour))
		require.NoError(t, checkpoint.Err())
	}
}
