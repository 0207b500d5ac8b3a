package emulator

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func getFreeAddress(t testing.TB) string {
	listener := listenOnLoopback(t)
	defer listener.Close()
	return listener.Addr().String()
}

func startStore(t testing.TB) (client *objstore.S3, endpoint string) {
	return startStoreInDirectory(t, t.TempDir())
}

func startStoreInDirectory(t testing.TB, directory string) (client *objstore.S3, endpoint string) {
	config := StoreConfig{
		ListenAddress: getFreeAddress(t),
		Directory:     directory,
		Bucket:        "test",
		AccessKey:     "access",
		SecretKey:     "secret",
	}
	endpoint = "http://" + config.ListenAddress
	var connections []net.Conn
	var mutex sync.Mutex
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- RunStore(ctx, config) }()
	t.Cleanup(func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, connection := range connections {
			connection.Close()
		}
		cancel()
		require.NoError(t, <-done)
	})
	require.Eventually(
		t,
		func() bool { return SetStoreConditions(ctx, endpoint, Conditions{}) == nil },
		10*time.Second,
		5*time.Millisecond,
	)
	client, err := objstore.NewS3(objstore.S3Config{
		Endpoint: endpoint, Bucket: config.Bucket, AccessKey: config.AccessKey, SecretKey: config.SecretKey,
		Dial: func(_ context.Context, network, address string) (net.Conn, error) {
			mutex.Lock()
			defer mutex.Unlock()
			connection, err := net.Dial(network, address)
			if err == nil {
				connections = append(connections, connection)
			}
			return connection, err
		},
	})
	require.NoError(t, err)
	return client, endpoint
}

func TestConcurrentConditionalPutsHaveOneWinner(t *testing.T) {
	client, _ := startStore(t)
	require.NoError(t, objstore.CheckConsistency(t.Context(), client))
	etag := ""
	for round := range 10 {
		var winnerCount atomic.Int32
		var writers sync.WaitGroup
		for writer := range 16 {
			writers.Go(func() {
				if _, err := client.Put(
					t.Context(),
					"a/key",
					fmt.Append(nil, round, writer),
					objstore.PutOptions{IfMatch: etag},
				); err == nil {
					winnerCount.Add(1)
				} else {
					assert.ErrorIs(t, err, objstore.ErrPreconditionFailed)
				}
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
		var err error
		_, etag, err = client.Get(t.Context(), "a/key")
		require.NoError(t, err)
	}
}

func TestOnlyALostResponseIsApplied(t *testing.T) {
	client, endpoint := startStore(t)
	body := bytes.Repeat([]byte("segue"), 100_000)
	for key, conditions := range map[string]Conditions{"lost": {LostResponseFraction: 1}, "refused": {ErrorFraction: 1}, "outage": {Outage: true}} {
		require.NoError(t, SetStoreConditions(t.Context(), endpoint, conditions))
		_, err := client.Put(t.Context(), key, body, objstore.PutOptions{})
		require.Error(t, err, key)
		require.NotErrorIs(t, err, objstore.ErrPreconditionFailed, key)
	}
	require.NoError(t, SetStoreConditions(t.Context(), endpoint, Conditions{}))
	objects, err := client.List(t.Context(), "", "", 0)
	require.NoError(t, err)
	require.Len(t, objects, 1)
	stored, _, err := client.Get(t.Context(), "lost")
	require.NoError(t, err)
	require.Equal(t, body, stored)

	status, err := GetStoreStatus(t.Context(), endpoint)
	require.NoError(t, err)
	require.Greater(t, min(status.Counters.ReceivedBytes, status.Counters.SentBytes), uint64(len(body)))
	status.Counters.ReceivedBytes, status.Counters.SentBytes = 0, 0
	require.Equal(
		t,
		Counters{GetCount: 1, PutCount: 3, ListCount: 1, ErrorCount: 2, LostResponseCount: 1},
		status.Counters,
	)
	require.ErrorContains(
		t,
		SetStoreConditions(t.Context(), endpoint, Conditions{ErrorFraction: 2}),
		"error_fraction is 2",
	)
}

func TestBandwidthAndLatencyDelayBothDirections(t *testing.T) {
	client, endpoint := startStore(t)
	require.NoError(
		t,
		SetStoreConditions(
			t.Context(),
			endpoint,
			Conditions{MiBPerSecond: 10, LatencyP50Milliseconds: 50, LatencyP99Milliseconds: 50},
		),
	)
	start := time.Now()
	_, err := client.Put(t.Context(), "key", make([]byte, 2<<20), objstore.PutOptions{})
	require.NoError(t, err)
	_, _, err = client.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Greater(t, time.Since(start), 450*time.Millisecond)
}

func TestSaturatedLinkDelaysSmallTransfers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var shared link
		shared.setRate(256 << 20)
		start := time.Now()
		var transfers sync.WaitGroup
		for range 16 {
			transfers.Go(func() {
				for range 32 {
					shared.transferBytes(shared.getQuantum())
				}
			})
		}
		synctest.Wait()
		shared.transferBytes(1000)
		require.InDelta(t, 16.0/256, time.Since(start).Seconds(), 0.001)
		transfers.Wait()
		require.InDelta(t, 2, time.Since(start).Seconds(), 0.001)
	})
}

func TestLatencyHasTheGivenPercentiles(t *testing.T) {
	require.InDelta(t, 0.015, NewS3Conditions(0).getLatency(0).Seconds(), 1e-6)
	require.InDelta(t, 0.120, NewS3Conditions(0).getLatency(normalP99).Seconds(), 1e-6)
}

// BenchmarkStore includes the client's share of the work.
func BenchmarkStore(b *testing.B) {
	client, _ := startStore(b)
	body := make([]byte, 64<<20)
	var keyCount int
	b.Run("put", func(b *testing.B) {
		b.SetBytes(int64(len(body)))
		for ; b.Loop(); keyCount++ {
			_, err := client.Put(b.Context(), fmt.Sprint(keyCount), body, objstore.PutOptions{})
			require.NoError(b, err)
		}
	})
	b.Run("get-range", func(b *testing.B) {
		b.SetBytes(int64(len(body) - 1))
		for b.Loop() {
			_, err := client.GetRange(b.Context(), "0", 1, body[1:])
			require.NoError(b, err)
		}
	})
}

func listKeys(t *testing.T, client *objstore.S3) (keys []string) {
	objects, err := client.List(t.Context(), "a/", "", 0)
	require.NoError(t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func TestFaultyUploadCreatesNoObject(t *testing.T) {
	client, endpoint := startStore(t)
	for _, conditions := range []Conditions{{EmptyResponseFraction: 1}, {CorruptUploadFraction: 1}} {
		require.NoError(t, SetStoreConditions(t.Context(), endpoint, conditions))
		for _, size := range []int{1, 1 << 20} {
			_, err := client.Put(t.Context(), "a/key", make([]byte, size), objstore.PutOptions{})
			require.Error(t, err, "%+v", conditions)
			require.Empty(t, listKeys(t, client))
		}
	}
	status, err := GetStoreStatus(t.Context(), endpoint)
	require.NoError(t, err)
	require.EqualValues(t, 2, status.Counters.EmptyResponseCount)
	require.EqualValues(t, 2, status.Counters.CorruptUploadCount)
}

func TestLaggingListingMissesRecentWritesAndDeletions(t *testing.T) {
	directory := t.TempDir()
	client, endpoint := startStoreInDirectory(t, directory)
	for _, key := range []string{"a/deleted", "a/kept", "a/new", "b/deleted"} {
		_, err := client.Put(t.Context(), key, []byte(key), objstore.PutOptions{})
		require.NoError(t, err)
		if key != "a/new" {
			require.NoError(
				t,
				os.Chtimes(filepath.Join(directory, "test", key), time.Time{}, time.Now().Add(-2*time.Hour)),
			)
		}
	}
	require.NoError(t, SetStoreConditions(t.Context(), endpoint, Conditions{ListingLagSeconds: 3600}))
	require.NoError(t, client.Delete(t.Context(), "a/deleted"))
	require.NoError(t, client.Delete(t.Context(), "b/deleted"))
	require.Equal(t, []string{"a/deleted", "a/kept"}, listKeys(t, client))
	require.NoError(t, SetStoreConditions(t.Context(), endpoint, Conditions{}))
	require.Equal(t, []string{"a/kept", "a/new"}, listKeys(t, client))
}

func TestOnlyUploadsWithTheRefusedKeyPartAreRefused(t *testing.T) {
	client, endpoint := startStore(t)
	putObject := func(key string) error {
		_, err := client.Put(t.Context(), key, []byte("segue"), objstore.PutOptions{})
		return err
	}
	require.NoError(t, putObject("a/data/1"))
	require.NoError(t, SetStoreConditions(t.Context(), endpoint, Conditions{RefusedUploadKeyPart: "/data/"}))
	require.Error(t, putObject("a/data/2"))
	require.NoError(t, putObject("a/logs/1"))
	_, _, err := client.Get(t.Context(), "a/data/1")
	require.NoError(t, err)
}
