package milvusapi

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/schema"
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
		for _, request.Expr = range []string{
			"stock < {bound} and cost > 1.5", "cost > 1e21", "stock <= {bound}", "stock >= {bound}", "stock != {bound}",
			"0 < stock < { bound }", `label == "{bound}" or label == '{list}'`,
		} {
			_, err := server.Delete(newNodeContext(t), request)
			require.NoError(t, err, request.GetExpr())
		}
		for _, request.Expr = range []string{
			"cost > {bound}", "stock > 1 and cost != {bound}", "cost not in {list}", "cost / {bound} > 1",
			"cost > {bound} * 0.5", "stock > {bound} / 1000", "stock in {list}", "cost > {bound} / stock",
			"cost > {bound} - stock", "{bound} / stock < 1e19", "{bound} < 1e20 and {bound} > -1e20 and stock > 1",
			"stock < {bound} % 10 + stock", "stock < {bound} < cost", "stock * 0 < {bound}", "sizes == [{bound}]",
			"stock > 1 or {bound} == 1e21", "array_contains(costs, {bound})",
		} {
			_, err := server.Delete(newNodeContext(t), request)
			require.ErrorContains(t, err, "beyond the range of Int64", request.GetExpr())
			_, err = server.Delete(t.Context(), request)
			require.NoError(t, err)
		}
	}
}

func TestNodeDeleteIsRefusedIfAnInt64AtTheLimitDependsOnTheClampedNumber(t *testing.T) {
	backend := newKeyBackend(t)
	schema.FindFieldByName(getSchema(backend.collection), "stock").Type = schema.TypeInt64
	for limit, safeOperators := range map[int64][]string{math.MinInt64: {"<", ">="}, math.MaxInt64: {">", "<="}} {
		for _, operator := range []string{"<", "<=", ">", ">=", "==", "!="} {
			_, err := NewServer(backend).Delete(newNodeContext(t), &milvuspb.DeleteRequest{
				CollectionName:     testCollectionName,
				Expr:               "stock " + operator + " {bound}",
				ExprTemplateValues: makeClampedTemplates(limit),
			})
			if slices.Contains(safeOperators, operator) {
				require.NoError(t, err, operator)
			} else {
				require.ErrorContains(t, err, "beyond the range of Int64", operator)
			}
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
