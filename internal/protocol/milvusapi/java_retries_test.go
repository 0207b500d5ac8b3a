package milvusapi

import (
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func connectJavaWithoutRequestMemory(t *testing.T) (milvuspb.MilvusServiceClient, *MemoryBudget) {
	server, _ := newTestServer(t, makeSchema())
	budget := NewMemoryBudget(8 << 20)
	for isExhausted := false; !isExhausted; {
		reservation := budget.NewReservation()
		isExhausted = reservation.Grow(requestOverheadBytes) != nil
	}
	connection, err := grpc.NewClient(connectWithBudget(t, server, budget).Target(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-java-netty/1.59"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return milvuspb.NewMilvusServiceClient(connection), budget
}

func TestKnownBugJavaSDKWithFewRetriesGetsACodeThatItDoesNotThrow(t *testing.T) {
	client, _ := connectJavaWithoutRequestMemory(t)
	var violation error
	for range 2 {
		if _, violation = client.Insert(t.Context(), makeInsert()); status.Code(violation) != codes.Unavailable {
			violation = nil
			break
		}
	}
	knownbug.ExpectFailure(t, "BUG-121", violation)
}

// When its retries of UNAVAILABLE end, the Java SDK returns null instead of throwing.
func TestLastingExhaustionOfRequestMemoryGivesTheJavaSDKACodeThatItThrows(t *testing.T) {
	client, budget := connectJavaWithoutRequestMemory(t)
	_, err := client.Insert(t.Context(), makeInsert())
	require.Equal(t, codes.Unavailable, status.Code(err))

	series := &budget.javaRefusals
	series.mutex.Lock()
	series.startTime, series.lastTime = time.Now().Add(maxJavaAttemptGap-javaRefusalPeriod), time.Now()
	series.mutex.Unlock()
	_, err = client.Insert(t.Context(), makeInsert())
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	_, err = client.Query(t.Context(), &milvuspb.QueryRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestEveryRefusedCallOfTheJavaSDKGetsAFinalRefusalWithinItsRetries(t *testing.T) {
	const attemptCount = 75
	for callStart := time.Duration(0); callStart < 3*javaRefusalPeriod; callStart += 700 * time.Millisecond {
		var series refusalSeries
		origin := time.Now()
		for elapsed := time.Duration(0); elapsed < callStart; elapsed += maxJavaRetryDelay {
			require.False(t, series.recordRefusal(origin.Add(elapsed)) && elapsed < 3*time.Minute)
		}
		isFinal, now, delay := false, origin.Add(callStart), minJavaRetryDelay
		for attempt := 0; attempt < attemptCount && !isFinal; attempt++ {
			isFinal, now, delay = series.recordRefusal(now), now.Add(delay), min(3*delay, maxJavaRetryDelay)
		}
		require.True(t, isFinal, "call start %v", callStart)
	}
}
