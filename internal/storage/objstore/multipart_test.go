package objstore_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestMultipartCreateAndASmallPutHaveOneWinner(t *testing.T) {
	store, err := objstore.NewS3(emulatortest.StartStore(t))
	require.NoError(t, err)
	ctx, parallel := t.Context(), objstore.PutOptions{Parallel: true}
	large := bytes.Repeat([]byte("1234567"), 2_500_000)
	// A PUT uses parts once the probe has finished, and then makes 6 requests.
	var duration time.Duration
	for attempt, requestCount := 0, uint64(0); requestCount != 6 || attempt < 3; attempt++ {
		require.Less(t, attempt, 50)
		before, _ := store.GetRequestCounts()
		startTime := time.Now()
		_, err := store.Put(ctx, fmt.Sprint("first-", attempt), large, parallel)
		require.NoError(t, err)
		after, _ := store.GetRequestCounts()
		requestCount, duration = after-before, time.Since(startTime)
	}
	_, err = store.Put(ctx, "first-0", large, parallel)
	require.ErrorIs(t, err, objstore.ErrPreconditionFailed)

	const roundCount = 8
	for round := range roundCount {
		key, contents := fmt.Sprint("race-", round), [][]byte{large, []byte("fence")}
		errs := make([]error, len(contents))
		var writers sync.WaitGroup
		for index, data := range contents {
			writers.Go(func() {
				time.Sleep(duration * time.Duration(2*index*round) / roundCount)
				_, errs[index] = store.Put(ctx, key, data, parallel)
			})
		}
		writers.Wait()
		winner := 0
		if errs[0] != nil {
			winner = 1
		}
		require.NoError(t, errs[winner])
		require.ErrorIs(t, errs[1-winner], objstore.ErrPreconditionFailed)
		stored, _, err := store.Get(ctx, key)
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[winner], stored))
	}
}

// BenchmarkCreate writes one 64 MiB object at a time, with S3's latency and 90 MiB/s for each connection.
func BenchmarkCreate(b *testing.B) {
	config, conditions := emulatortest.StartStore(b), emulator.NewS3Conditions(0)
	conditions.ConnectionMiBPerSecond = 90
	require.NoError(
		b,
		emulator.CallControl(b.Context(), http.MethodPut, config.Endpoint+emulator.StoreControlPath, conditions, nil),
	)
	store, err := objstore.NewS3(config)
	require.NoError(b, err)
	data := make([]byte, 64<<20)
	for _, parallel := range []bool{false, true} {
		b.Run(fmt.Sprint("parallel=", parallel), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				key := rand.Text()
				_, err := store.Put(b.Context(), key, data, objstore.PutOptions{Parallel: parallel})
				require.NoError(b, err)
			}
		})
	}
}
