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

// lenientStore drops one of the two conditions.
type lenientStore struct {
	*Memory
	ignoresIfMatch bool
}

func (s lenientStore) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if (options.IfMatch != "") == s.ignoresIfMatch {
		_, options.IfMatch, _ = s.Get(ctx, key)
	}
	return s.Memory.Put(ctx, key, data, options)
}

func TestStoreThatIgnoresAConditionIsRefused(t *testing.T) {
	store := NewMemory()
	require.NoError(t, CheckConditionalWrites(t.Context(), store))
	for ignoresIfMatch, condition := range map[bool]string{false: "If-None-Match", true: "If-Match"} {
		err := CheckConditionalWrites(t.Context(), lenientStore{store, ignoresIfMatch})
		require.ErrorIs(t, err, ErrConditionIgnored)
		require.ErrorContains(t, err, condition)
	}
	leftovers, err := store.List(t.Context(), "", "", 0)
	require.NoError(t, err)
	require.Empty(t, leftovers)
}
