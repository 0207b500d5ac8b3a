package objstore

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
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
