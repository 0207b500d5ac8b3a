package verify

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
)

const countField = "count(*)"

func (c *client) putRows(ctx context.Context, t table, operation *history.Operation, upsert bool) error {
	columns, rowCount := t.encodeRows(operation.Rows), uint32(len(operation.Rows))
	if upsert {
		operation.Detail += " Upsert"
		request := &milvuspb.UpsertRequest{CollectionName: t.name, NumRows: rowCount, FieldsData: columns}
		_, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Upsert, request)
		return err
	}
	operation.Detail += " Insert"
	request := &milvuspb.InsertRequest{CollectionName: t.name, NumRows: rowCount, FieldsData: columns}
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Insert, request)
	if err != nil || t.keyType != autoKey {
		return err
	}
	return storeAutoIDs(operation.Rows, response.GetIDs().GetIntId().GetData())
}

func (c *client) deleteRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	operation.Detail += " Delete"
	request := &milvuspb.DeleteRequest{
		CollectionName: t.name, Expr: filter, ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	}
	_, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Delete, request)
	return err
}

func newQueryRequest(t table, strong bool, filter string) *milvuspb.QueryRequest {
	request := &milvuspb.QueryRequest{CollectionName: t.name, Expr: filter, OutputFields: outputFields}
	request.ConsistencyLevel, request.GuaranteeTimestamp = milvusrequest.GetConsistency(strong)
	return request
}

func (t table) decodeQueryRows(columns []*schemapb.FieldData) ([]history.Row, error) {
	return t.decodeRows(getInt64Values(columns, keyField), getStringValues(columns, keyField), columns)
}

func (c *client) queryRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	operation.Detail += " Query"
	request := newQueryRequest(t, operation.Strong, filter)
	if operation.Kind == history.KindCount {
		request.OutputFields = []string{countField}
	}
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Query, request)
	if err != nil {
		return err
	}
	if operation.Kind == history.KindScan {
		operation.Rows, err = t.decodeQueryRows(response.GetFieldsData())
		return err
	}
	counts := getInt64Values(response.GetFieldsData(), countField)
	if len(counts) != 1 {
		return fmt.Errorf("%w: count(*) has %d values", errWrongContent, len(counts))
	}
	operation.Count = counts[0]
	return nil
}

func newSearchRequest(t table, strong bool, filter string, query []float32, limit int64) *milvuspb.SearchRequest {
	var vector []byte
	for _, component := range query {
		vector = binary.LittleEndian.AppendUint32(vector, math.Float32bits(component))
	}
	// Only invalid UTF-8 could make this fail.
	placeholders, _ := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{vector}},
	}})
	request := &milvuspb.SearchRequest{
		CollectionName: t.name, Dsl: filter, DslType: commonpb.DslType_BoolExprV1, Nq: 1, OutputFields: outputFields,
		SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: placeholders},
		SearchParams: []*commonpb.KeyValuePair{
			{Key: "anns_field", Value: vectorField},
			{Key: "topk", Value: strconv.FormatInt(limit, 10)},
			{Key: "params", Value: "{}"},
		},
	}
	request.ConsistencyLevel, request.GuaranteeTimestamp = milvusrequest.GetConsistency(strong)
	return request
}

func (t table) decodeHits(query []float32, results *schemapb.SearchResultData) ([]history.Row, error) {
	keys := results.GetIds()
	rows, err := t.decodeRows(keys.GetIntId().GetData(), keys.GetStrId().GetData(), results.GetFieldsData())
	if err != nil {
		return nil, err
	}
	return rows, checkScores(query, rows, results.GetScores(), getVector)
}

func (c *client) searchRows(
	ctx context.Context, t table, operation *history.Operation, filter string, query []float32,
) error {
	operation.Detail += " Search"
	request := newSearchRequest(t, operation.Strong, filter, query, operation.Limit)
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Search, request)
	if err != nil {
		return err
	}
	operation.Rows, err = t.decodeHits(query, response.GetResults())
	return err
}
