package syncutil

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestSleepEndsAtTheDurationOrTheDeadline(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		cause := errors.New("test deadline")
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, cause)
		defer cancel()
		start := time.Now()
		require.True(t, Sleep(ctx, time.Second))
		require.NoError(t, SleepOrError(ctx, time.Second))
		require.Equal(t, 2*time.Second, time.Since(start))
		require.ErrorIs(t, SleepOrError(ctx, time.Hour), cause)
		require.Equal(t, 3*time.Second, time.Since(start))
		require.False(t, Sleep(ctx, 0))
	})
}

func TestPendingNotificationsEndOneSleep(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		wake := make(chan struct{}, 1)
		Notify(wake)
		Notify(wake)
		start := time.Now()
		require.True(t, SleepOrWake(t.Context(), time.Hour, wake))
		require.Zero(t, time.Since(start))
		require.True(t, SleepOrWake(t.Context(), time.Hour, wake))
		require.Equal(t, time.Hour, time.Since(start))

		require.False(t, IsClosed(wake))
		close(wake)
		require.True(t, IsClosed(wake))
	})
}
