package objstore

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func requireEmpty(t *testing.T, store *Memory) {
	t.Helper()
	objects, err := store.NewClient().List(t.Context(), "", "", 0)
	require.NoError(t, err)
	require.Empty(t, objects)
}

// lenientStore does not enforce one of the two conditions. With checksFirst, it evaluates that condition, and
// writes later.
type lenientStore struct {
	*Memory
	isIfMatch, checksFirst bool
}

func (s lenientStore) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if (options.IfMatch != "") != s.isIfMatch {
		return s.Memory.Put(ctx, key, data, options)
	}
	if _, etag, _ := s.Get(ctx, key); s.checksFirst && etag != options.IfMatch {
		return "", ErrPreconditionFailed
	}
	time.Sleep(time.Millisecond)
	for {
		_, options.IfMatch, _ = s.Get(ctx, key)
		if etag, err := s.Memory.Put(ctx, key, data, options); err == nil {
			return etag, nil
		}
	}
}

func TestStoreWhoseConditionIsIgnoredOrNotAtomicIsRefused(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := NewMemory()
		require.NoError(t, CheckConsistency(t.Context(), store))
		for isIfMatch, condition := range map[bool]string{false: "If-None-Match", true: "If-Match"} {
			for _, checksFirst := range []bool{false, true} {
				err := CheckConsistency(t.Context(), lenientStore{store, isIfMatch, checksFirst})
				require.ErrorIs(t, err, ErrConditionIgnored)
				require.ErrorContains(t, err, condition)
			}
		}
		requireEmpty(t, store)
	})
}

// laggingStore answers each listing after its first freshCount with the last of those.
type laggingStore struct {
	*Memory
	freshCount int
	listing    []ObjectInfo
}

func (s *laggingStore) List(ctx context.Context, prefix, startAfter string, limit int) (_ []ObjectInfo, err error) {
	if s.freshCount > 0 {
		s.freshCount--
		s.listing, err = s.Memory.List(ctx, prefix, startAfter, limit)
	}
	return s.listing, err
}

func TestStoreWhoseListingsLagIsRefused(t *testing.T) {
	for freshCount, method := range []string{"PUT", "DELETE"} {
		store := &laggingStore{Memory: NewMemory(), freshCount: freshCount}
		err := CheckConsistency(t.Context(), store)
		require.ErrorIs(t, err, ErrStaleRead)
		require.ErrorContains(t, err, "after its "+method)
		requireEmpty(t, store.Memory)
	}
}

type staleGetStore struct{ *Memory }

func (staleGetStore) Get(context.Context, string) ([]byte, string, error) {
	return []byte("outdated"), "etag", nil
}

func TestStoreWhoseReadsLagIsRefused(t *testing.T) {
	require.ErrorIs(t, CheckConsistency(t.Context(), staleGetStore{NewMemory()}), ErrStaleRead)
}

func TestLostRequestOrResponseNeverMakesAStoreUnsafe(t *testing.T) {
	const maxRequestCount = 2*racingWriteCount + 7
	for failingIndex := range maxRequestCount {
		for _, isApplied := range []bool{false, true} {
			bubble.RunTest(t, func(t *testing.T) {
				store, requestCount := NewMemory(), 0
				var mutex sync.Mutex
				store.SetInterceptor(func(_ context.Context, _ Request, apply func() error) error {
					mutex.Lock()
					defer mutex.Unlock()
					requestCount++
					if requestCount != failingIndex+1 {
						return apply()
					}
					if isApplied {
						_ = apply()
					}
					return errInjected
				})
				if err := CheckConsistency(t.Context(), store); err != nil {
					require.ErrorIs(t, err, errInjected)
				}
				require.LessOrEqual(t, requestCount, maxRequestCount+1)
				requireEmpty(t, store)
			})
		}
	}
}

func TestCheckThatIsCancelledAtAnyTimeLeavesNoObject(t *testing.T) {
	const latency = 10 * time.Millisecond
	for timeout := time.Duration(0); timeout < 8*latency; timeout += latency / 2 {
		bubble.RunTest(t, func(t *testing.T) {
			store := NewMemory()
			store.SetInterceptor(func(ctx context.Context, _ Request, apply func() error) error {
				// The store applies a request also after its sender has abandoned it.
				result := make(chan error, 1)
				time.AfterFunc(latency, func() { result <- apply() })
				select {
				case err := <-result:
					return err
				case <-ctx.Done():
					return ctx.Err()
				}
			})
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			require.NoError(t, CheckConsistency(ctx, store))
			time.Sleep(time.Minute)
			requireEmpty(t, store)
		})
	}
}

func TestCollectorDeletesOnlyProbesThatItHasListedTwice(t *testing.T) {
	store := NewMemory()
	collector := ProbeCollector{Store: store}
	for _, key := range []string{"cluster", ProbePrefix + "abandoned", ProbePrefix + "running"} {
		require.NoError(t, Create(t.Context(), store, key, nil, nil))
		require.NoError(t, collector.DeleteAbandoned(t.Context()))
	}
	objects, err := store.List(t.Context(), "", "", 0)
	require.NoError(t, err)
	require.Equal(t, []ObjectInfo{{Key: "cluster"}, {Key: ProbePrefix + "running"}}, objects)
}
