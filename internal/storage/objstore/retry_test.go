package objstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/bubble"
)

var errInjected = errors.New("injected failure")

// failFirstPut fails the first PUT after calling hook with the function that would apply it.
func failFirstPut(hook func(apply func() error)) Interceptor {
	hasFailed := false
	return func(_ context.Context, request Request, apply func() error) error {
		if request.Method != "PUT" || hasFailed {
			return apply()
		}
		hasFailed = true
		hook(apply)
		return errInjected
	}
}

func TestWriteRecognizesItsOwnLostResponse(t *testing.T) {
	store := NewMemory()
	store.SetInterceptor(failFirstPut(func(apply func() error) { require.NoError(t, apply()) }))
	etag, err := Write(t.Context(), store, "key", []byte("value"), PutOptions{})
	require.NoError(t, err)
	_, storedETag, err := store.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, storedETag, etag)
}

func TestWriteDoesNotTakeAnotherWritersObjectForItsOwn(t *testing.T) {
	store := NewMemory()
	store.SetInterceptor(failFirstPut(func(func() error) {
		require.NoError(t, Create(t.Context(), store.NewClient(), "key", []byte("other"), nil))
	}))
	require.ErrorIs(t, Create(t.Context(), store, "key", []byte("value"), nil), ErrPreconditionFailed)
}

func TestFailedUploadIsNotASuccess(t *testing.T) {
	store := NewMemory()
	ctx, cancel := context.WithCancel(t.Context())
	store.SetInterceptor(failFirstPut(func(func() error) { cancel() }))
	require.ErrorIs(t, Create(ctx, store, "key", []byte("value"), nil), errInjected)
}

func TestReadsAbandonAStalledAttemptAndOutlastASlowStore(t *testing.T) {
	for name, read := range map[string]func(context.Context, Store) error{
		"Read": func(ctx context.Context, store Store) error {
			_, _, err := Read(ctx, store, "key")
			return err
		},
		"ReadRange": func(ctx context.Context, store Store) error {
			_, err := ReadRange(ctx, store, "key", 0, make([]byte, 1))
			return err
		},
		"List": func(ctx context.Context, store Store) error {
			_, err := List(ctx, store, "", "", 1)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				store := NewMemory()
				require.NoError(t, Create(t.Context(), store, "key", []byte("value"), nil))
				latency, nextLatency := time.Hour, time.Duration(0)
				store.SetInterceptor(func(ctx context.Context, _ Request, apply func() error) error {
					defer func() { latency = nextLatency }()
					if !syncutil.Sleep(ctx, latency) {
						return ctx.Err()
					}
					return apply()
				})
				startedAt := time.Now()
				require.NoError(t, read(t.Context(), store))
				require.LessOrEqual(t, time.Since(startedAt), firstReadTimeout+minRetryDelay)

				latency, nextLatency = 9*time.Second, 9*time.Second
				require.NoError(t, read(t.Context(), store))
			})
		})
	}
}
