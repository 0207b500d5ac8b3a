package milvusapi

import (
	"bytes"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestLargeRequestsAreRefusedWhileSmallOnesKeepAShareOfTheMemory(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	budget := NewMemoryBudget(8 << 20)
	client := milvuspb.NewMilvusServiceClient(connectWithBudget(t, server, budget))
	large := makeInsert()
	large.FieldsData[1] = makeVectors(2, make([]float32, 1<<18)...)

	other := budget.NewReservation()
	require.NoError(t, other.Grow(7<<20))
	_, err := client.Insert(t.Context(), large)
	assert.Equal(t, codes.Unavailable, status.Code(err))
	result, err := client.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	assert.EqualValues(t, 2, result.InsertCnt)

	other.Release()
	result, err = client.Insert(t.Context(), large)
	require.NoError(t, err)
	assert.Contains(t, result.Status.Reason, "262144 components")
	assert.Eventually(t, func() bool { return budget.GetUsedBytes() == 0 }, 10*time.Second, time.Millisecond)
}

func TestRequestThatExpandsBeyondTheBudgetIsNotDecoded(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	client := milvuspb.NewMilvusServiceClient(connectWithBudget(t, server, NewMemoryBudget(8<<20)))
	// Each pair of bytes is an empty placeholder.
	group := bytes.Repeat([]byte{0x0a, 0}, 100_000)
	_, err := client.Search(
		t.Context(),
		&milvuspb.SearchRequest{SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}},
	)
	assert.Equal(t, codes.ResourceExhausted, status.Code(err))
	assert.ErrorContains(t, err, "when decoded")
}
