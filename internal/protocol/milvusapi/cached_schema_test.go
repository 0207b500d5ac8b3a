package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
)

func TestGoWriteWithARemovedFieldGetsASchemaMismatch(t *testing.T) {
	server, _ := newTestServer(t, &schemapb.CollectionSchema{Fields: makeSchema().Fields[:2]})
	dynamicData := makeScalars("", wrapJSON([][]byte{[]byte("{}")}))
	dynamicData.IsDynamic = true
	for _, removed := range []*schemapb.FieldData{makeScalars("removed", wrapInt64s([]int64{1})), dynamicData} {
		request := &milvuspb.UpsertRequest{
			CollectionName: testCollectionName, NumRows: 1,
			FieldsData: []*schemapb.FieldData{makeScalars("id", wrapInt64s([]int64{1})), makeVectors(2, 1, 1), removed},
		}
		for userAgent, expected := range map[string]error{"grpc-go": ErrSchemaMismatch, "grpc-python": ErrInvalid} {
			_, err := server.Upsert(addHeaders(t, "client-request-unixmsec=1 user-agent="+userAgent), request)
			require.ErrorIs(t, err, expected, userAgent)
		}
	}
}
