package milvusapi

import (
	"errors"
	"math"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// makeClampedTemplates returns what the Node SDK sends for the templates bound and list with a number beyond limit.
func makeClampedTemplates(limit int64) map[string]*schemapb.TemplateValue {
	templates := makeIntegerTemplate(limit)
	templates["bound"] = &schemapb.TemplateValue{Val: &schemapb.TemplateValue_Int64Val{Int64Val: limit}}
	return templates
}

func TestNodeDeleteWithANumberThatMayBeClampedIsRefused(t *testing.T) {
	server := NewServer(newKeyBackend(t))
	for _, limit := range []int64{math.MinInt64, math.MaxInt64} {
		request := &milvuspb.DeleteRequest{
			CollectionName:     testCollectionName,
			ExprTemplateValues: makeClampedTemplates(limit),
		}
		for _, request.Expr = range []string{"stock < {bound} and cost > 1.5", "stock in {list} or cost > 1e21", "stock <= {bound}", "stock >= {bound}", "stock != {bound}"} {
			_, err := server.Delete(newNodeContext(t), request)
			require.NoError(t, err, request.GetExpr())
		}
		for _, request.Expr = range []string{
			"cost > {bound}", "stock > 1 and cost != {bound}", "cost not in {list}", "cost / {bound} > 1",
			"cost > {bound} * 0.5", "stock > {bound} / 1000",
		} {
			_, err := server.Delete(newNodeContext(t), request)
			require.ErrorContains(t, err, "beyond the range of Int64", request.GetExpr())
			_, err = server.Delete(t.Context(), request)
			require.NoError(t, err)
		}
	}
}

func TestKnownBugNodeQueryWithAClampedNumberIsRefused(t *testing.T) {
	_, err := NewServer(newKeyBackend(t)).Query(newNodeContext(t), &milvuspb.QueryRequest{
		CollectionName:     testCollectionName,
		Expr:               "cost > {bound}",
		ExprTemplateValues: makeClampedTemplates(math.MaxInt64),
	})
	var violation error
	if err == nil {
		violation = errors.New("the request that the Node SDK sends for 1e21 was answered for 2^63 - 1")
	}
	knownbug.ExpectFailure(t, "BUG-3206", violation)
}
