package milvusapi

import (
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

func appendStringField(t *testing.T, collection *Collection, name string) {
	field := &seguepb.Field{Name: name, Type: schema.TypeString, Nullable: true, MaxLength: 8}
	change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{AddedField: field}}
	require.NoError(t, schema.ApplyChange(collection.GetCollection(), change, 1))
}

func TestReadOfAFieldAndTheKeyThatItMasksIsRefused(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	appendStringField(t, backend.collection, "tier")
	for names, isRefused := range map[string]bool{
		`tier,$meta["tier"]`: true, `$meta["tier"],*`: true, `$meta,$meta["tier"]`: false, `*,$meta["color"]`: false,
	} {
		_, err := server.Query(t.Context(), &milvuspb.QueryRequest{
			CollectionName: testCollectionName, Expr: "id > 0", OutputFields: strings.Split(names, ","),
		})
		if isRefused {
			require.ErrorContains(t, err, "the dynamic key that it masks", names)
		} else {
			require.NoError(t, err, names)
		}
	}
}

func TestGoSDKGetsAMaskedKeyInTheDynamicField(t *testing.T) {
	server, backend := newIndexedServer(t)
	appendStringField(t, backend.collection, "color")
	for userAgent, expectsDynamicField := range map[string]bool{"grpc-go/1.65.0": true, "grpc-python/1.65.0": false} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, userAgent))
		search := makeSearch(t, []float32{1, 0})
		search.OutputFields = []string{`$meta["color"]`}
		hits, err := server.Search(ctx, search)
		require.NoError(t, err)
		rows, err := server.Query(ctx, &milvuspb.QueryRequest{
			CollectionName: testCollectionName, Expr: "id > 0", OutputFields: search.OutputFields,
		})
		require.NoError(t, err)
		for _, names := range [][]string{hits.GetResults().GetOutputFields(), rows.GetOutputFields()} {
			require.Equal(t, expectsDynamicField, names[len(names)-1] == dynamicFieldName, names)
		}
	}
}
