package milvusapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugJavaSDKChangesEmptyKeysAndLargeIntegers(t *testing.T) {
	server, _ := newTestServer(t, &schemapb.CollectionSchema{EnableDynamicField: true, Fields: []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_VarChar, IsPrimaryKey: true, TypeParams: makePairs("max_length", "4")},
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: makePairs("dim", "2")},
	}})
	_, err := server.Insert(
		t.Context(),
		&milvuspb.InsertRequest{CollectionName: testCollectionName, NumRows: 2, FieldsData: []*schemapb.FieldData{
			makeScalars(
				"id",
				wrapStrings([]string{"", "a"}),
			),
			makeVectors(2, 1, 2, 3, 4),
			makeJSON("$meta", `{"hash":18446744073709551615}`, `{}`),
		}},
	)
	require.NoError(t, err)
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-java-netty/1.59"))

	t.Run("empty key", func(t *testing.T) {
		response, err := server.Search(ctx, makeSearch(t, []float32{1, 0}, "topk", "2", "metric_type", "L2"))
		require.NoError(t, err)
		var violation error
		if slices.Contains(response.GetResults().GetIds().GetStrId().GetData(), "") {
			violation = errors.New("ConvertUtils replaces the empty string ID of a hit with the integer 0")
		}
		knownbug.ExpectFailure(t, "BUG-873", violation)
	})
	t.Run("large integer", func(t *testing.T) {
		response, err := server.Query(
			ctx,
			&milvuspb.QueryRequest{
				CollectionName: testCollectionName,
				Expr:           `id != "b"`,
				OutputFields:   []string{"hash"},
			},
		)
		require.NoError(t, err)
		index := slices.IndexFunc(response.GetFieldsData(), (*schemapb.FieldData).GetIsDynamic)
		require.GreaterOrEqual(t, index, 0)
		var values map[string]*big.Int
		require.NoError(
			t,
			json.Unmarshal(response.GetFieldsData()[index].GetScalars().GetJsonData().GetData()[0], &values),
		)
		var violation error
		if !values["hash"].IsInt64() {
			violation = fmt.Errorf("FieldDataWrapper truncates the dynamic value %s to a long", values["hash"])
		}
		knownbug.ExpectFailure(t, "BUG-873", violation)
	})
}
