package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

func TestOnlyAWriteWithoutEffectGetsARetryableCode(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	backend.writeErrors = []error{
		NewError(ErrUnavailable, "backpressure"),
		NewError(ErrOutcomeUnknown, "%v", ErrUnavailable),
	}
	client := milvuspb.NewMilvusServiceClient(connectClient(t, server))
	_, err := client.Insert(t.Context(), makeInsert())
	assert.Equal(t, codes.Unavailable, status.Code(err))
	_, err = client.Insert(t.Context(), makeInsert())
	assert.Equal(t, codes.DeadlineExceeded, status.Code(err))
	assert.ErrorContains(t, err, "outcome unknown")
}

func TestPermanentErrorTravelsInTheStatusWithBothCodes(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	client := milvuspb.NewMilvusServiceClient(connectClient(t, server))
	described, err := client.DescribeCollection(
		t.Context(),
		&milvuspb.DescribeCollectionRequest{CollectionName: "missing"},
	)
	require.NoError(t, err)
	assert.EqualValues(t, 100, described.Status.Code)
	//nolint:staticcheck // The Node SDK reads it.
	assert.Equal(t, commonpb.ErrorCode_CollectionNotExists, described.Status.ErrorCode)

	otherDatabase := metadata.AppendToOutgoingContext(t.Context(), "dbname", "other")
	loaded, err := client.LoadCollection(
		otherDatabase,
		&milvuspb.LoadCollectionRequest{CollectionName: testCollectionName},
	)
	require.NoError(t, err)
	assert.EqualValues(t, 800, loaded.Code)
}

func TestUnsupportedCallsAndFieldsAreNamedAndNeverUnimplemented(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	connection := connectClient(t, server)
	for _, method := range []string{"CreateResourceGroup", "AddCollectionFunction", "MethodOfALaterRelease"} {
		err := connection.Invoke(t.Context(), MethodPrefix+method, &commonpb.Status{}, &commonpb.Status{})
		assert.Equal(t, codes.InvalidArgument, status.Code(err))
		assert.ErrorContains(t, err, method)
	}
	request := makeSearch(t, []float32{1, 0})
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 23, protowire.VarintType), 1))
	response, err := milvuspb.NewMilvusServiceClient(connection).Search(t.Context(), request)
	require.NoError(t, err)
	assert.Contains(t, response.Status.Reason, "field number 23 of SearchRequest")
}
