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
)

// When its retries of UNAVAILABLE end, the Java SDK returns null instead of throwing.
func TestLastingExhaustionOfRequestMemoryGivesTheJavaSDKACodeThatItThrows(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	budget := NewMemoryBudget(8 << 20)
	for isExhausted := false; !isExhausted; {
		reservation := budget.NewReservation()
		isExhausted = reservation.Grow(requestOverheadBytes) != nil
	}
	connection, err := grpc.NewClient(connectWithBudget(t, server, budget).Target(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUserAgent("grpc-java-netty/1.59"))
	require.NoError(t, err)
	defer connection.Close()
	client := milvuspb.NewMilvusServiceClient(connection)
	_, err = client.Insert(t.Context(), makeInsert())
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
