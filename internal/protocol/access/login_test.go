package access

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

// logIn returns the virtual duration of a login on near from the host 127.0.0.hostNumber, and its result.
func (f fixture) logIn(hostNumber byte, credential string) (time.Duration, error) {
	ctx := WithClientAddress(f.t.Context(), &net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber)})
	startTime := time.Now()
	_, err := f.near.Authorize(ctx, security.EncodeToken(credential), Login)
	return time.Since(startTime), err
}

func TestRefusalTakesEquallyLongForAnUnknownName(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := createFixture(t)
		// A repeated password is not compared again.
		for _, expected := range []time.Duration{failureDuration, 0} {
			for _, credential := range []string{"shop:wrong", "absent:wrong", "shop:" + strings.Repeat("x", 73)} {
				duration, err := f.logIn(1, credential)
				assert.ErrorIs(t, err, security.ErrUnauthenticated)
				assert.Equal(t, expected, duration, credential)
			}
		}
		require.NoError(t, CreateUser(f.ctx, "absent", "wrong!"))
		_, err := f.logIn(1, "shop:wrong!")
		require.ErrorIs(t, err, security.ErrUnauthenticated)
		require.NoError(t, ChangePassword(f.ctx, "shop", "", "wrong!"))
		_, err = f.logIn(1, "shop:wrong!")
		assert.NoError(t, err, "a password that has failed against an earlier hash")
	})
}

func TestGuessesAreLimitedAndDelayNoOtherLogin(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := createFixture(t)
		require.NoError(t, CreateUser(f.ctx, "other", password))
		var guesses sync.WaitGroup
		var checkedCount atomic.Int64
		startTime := time.Now()
		for index := range 3 * maxQueuedCheckCount {
			guesses.Go(func() {
				if _, err := f.logIn(1, fmt.Sprint("shop:guess", index)); !errors.Is(err, errTooManyGuesses) {
					assert.ErrorIs(t, err, security.ErrUnauthenticated)
					checkedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		for hostNumber, credential := range map[byte]string{1: "other:" + password, 2: login} {
			duration, err := f.logIn(hostNumber, credential)
			assert.NoError(t, err)
			assert.Zero(t, duration)
		}
		guesses.Wait()
		assert.EqualValues(t, maxQueuedCheckCount, checkedCount.Load())
		assert.Equal(t, maxQueuedCheckCount*failureDuration, time.Since(startTime))
		assert.Empty(t, f.near.passwords.hostQueues.queues)
	})
}

func TestConcurrentFirstCallsOfAUserShareOneCheck(t *testing.T) {
	f := newFixture(t)
	var calls sync.WaitGroup
	for range 10 * maxQueuedCheckCount {
		calls.Go(func() {
			_, err := f.logIn(1, login)
			assert.NoError(t, err)
		})
	}
	calls.Wait()
}

func TestFailedLoginsAreCountedAndLoggedWithoutSecrets(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f, failureCount := createFixture(t), 0
		var log bytes.Buffer
		f.near.Logger, f.near.OnFailedLogin = slog.New(slog.NewTextHandler(&log, nil)), func() { failureCount++ }
		for range 2 {
			for _, credential := range []string{"shop:secret", "shop:secret", "secret:secret", "secret-token", login} {
				_, _ = f.logIn(7, credential)
			}
			time.Sleep(failureLogInterval)
		}
		assert.Equal(t, 8, failureCount)
		assert.Equal(t, 4, strings.Count(log.String(), "\n"))
		assert.Contains(t, log.String(), "user=shop host=127.0.0.7 count=2")
		assert.NotContains(t, log.String(), "secret")
	})
}

func TestFailedLoginsReadTheBucketAtABoundedRate(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f, readCount := createFixture(t), 0
		f.bucket.SetInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
			readCount++
			return apply()
		})
		startTime := time.Now()
		for range 3 * maxLoadBurst {
			_, _ = f.logIn(1, "absent:wrong")
		}
		assert.LessOrEqual(t, float64(readCount), maxLoadBurst+1+maxLoadRate*time.Since(startTime).Seconds())
	})
}

func TestProxyWithoutTheBucketLearnsOfARemovalFromAnotherNode(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := createFixture(t)
		store := f.bucket.NewClient()
		guard, _ := f.startProxy(store)
		var isPeerConnected atomic.Bool
		waitForTimeout := func(ctx context.Context) (*seguepb.AccessRecord, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		guard.PeerReaders = []PeerReader{waitForTimeout, func(ctx context.Context) (*seguepb.AccessRecord, error) {
			if !isPeerConnected.Load() {
				return nil, errors.New("the bucket is down")
			}
			record, _, err := catalog.New(f.bucket).ReadAccess(ctx, nil)
			return record, err
		}}
		require.NoError(t, f.checkCall(guard, login, Login, "items"))
		store.SetInterceptor(func(ctx context.Context, _ objstore.Request, _ func() error) error {
			_, err := waitForTimeout(ctx)
			return err
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go guard.RunBackground(ctx)
		time.Sleep(time.Minute)
		require.NoError(t, f.checkCall(guard, login, Login, "items"), "no node reads the bucket")

		isPeerConnected.Store(true)
		time.Sleep(2 * loadTimeout)
		require.NoError(t, DropUser(f.ctx, "shop"))
		time.Sleep(pollInterval + time.Millisecond)
		assert.Nil(t, guard.findUser("shop"))
		cancel()
		time.Sleep(loadTimeout)
	})
}
