package bulk

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// keyRange selects rows by key. A nil bound is absent.
type keyRange struct{ above, atMost, listed *schemapb.TemplateValue }

func getKey(keys *column.Column, row int) *schemapb.TemplateValue {
	if keys.Width > 0 {
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_Int64Val{Int64Val: keys.Int64(row)}}
	}
	return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_StringVal{StringVal: string(keys.Bytes(row))}}
}

func getKeyList(keys *column.Column, start, end int) *schemapb.TemplateValue {
	integers, texts := &schemapb.LongArray{}, &schemapb.StringArray{}
	list := &schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_LongData{LongData: integers}}
	if keys.Width == 0 {
		list.Data = &schemapb.TemplateArrayValue_StringData{StringData: texts}
	}
	for row := start; row < end; row++ {
		if keys.Width > 0 {
			integers.Data = append(integers.Data, keys.Int64(row))
		} else {
			texts.Data = append(texts.Data, string(keys.Bytes(row)))
		}
	}
	return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: list}}
}

// queryRange reads strongly, in ascending key order. It also returns the keys of the result.
func (c *client) queryRange(
	ctx context.Context,
	source *collection,
	keys keyRange,
	outputField string,
	offset, limit int,
) ([]*schemapb.FieldData, *schemapb.ScalarField, error) {
	request := &milvuspb.QueryRequest{
		CollectionName:   source.description.GetCollectionName(),
		OutputFields:     []string{outputField},
		ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
		QueryParams: []*commonpb.KeyValuePair{
			{Key: "limit", Value: strconv.Itoa(limit)}, {Key: "offset", Value: strconv.Itoa(offset)},
			{Key: "collection_id", Value: strconv.FormatInt(source.description.GetCollectionID(), 10)},
		},
		ExprTemplateValues: map[string]*schemapb.TemplateValue{},
	}
	var conditions []string
	addCondition := func(operator, name string, bound *schemapb.TemplateValue) {
		if bound != nil {
			conditions, request.ExprTemplateValues[name] = append(
				conditions,
				fmt.Sprintf("%s %s {%s}", source.key.GetName(), operator, name),
			), bound
		}
	}
	addCondition(">", "above", keys.above)
	addCondition("<=", "at_most", keys.atMost)
	addCondition("in", "listed", keys.listed)
	request.Expr = strings.Join(conditions, " and ")
	response, err := c.queryPartitions(ctx, source, request)
	if err != nil {
		return nil, nil, fmt.Errorf("read collection %q: %w", request.CollectionName, err)
	}
	for _, data := range response.GetFieldsData() {
		if data.GetFieldName() == source.key.GetName() {
			return response.GetFieldsData(), data.GetScalars(), nil
		}
	}
	return nil, nil, nil
}

// findKeyAt returns the key at offset in a range, or nil if the range has fewer rows.
func (c *client) findKeyAt(
	ctx context.Context,
	source *collection,
	keys keyRange,
	offset int,
) (*schemapb.TemplateValue, error) {
	_, found, err := c.queryRange(ctx, source, keys, source.key.GetName(), offset, 1)
	if integers := found.GetLongData().GetData(); len(integers) > 0 {
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_Int64Val{Int64Val: integers[0]}}, nil
	}
	if texts := found.GetStringData().GetData(); len(texts) > 0 {
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_StringVal{StringVal: texts[0]}}, nil
	}
	return nil, err
}

func convertKeys(source *collection, found *schemapb.ScalarField) column.Column {
	keys := schema.NewColumn(source.key)
	for _, key := range found.GetLongData().GetData() {
		keys.AppendInt64(key)
	}
	for _, key := range found.GetStringData().GetData() {
		keys.Append([]byte(key))
	}
	return keys
}

// appendRows requires equal columns, unless added is nil.
func appendRows(rows, added column.Batch) {
	for index := range added {
		for row := range added[index].Len() {
			rows[index].AppendRow(&added[index], row)
		}
	}
}

// sortRows returns rows in ascending key order.
func sortRows(rows column.Batch) column.Batch {
	order := make([]uint32, rows.Len())
	for row := range order {
		order[row] = uint32(row)
	}
	slices.SortFunc(order, func(left, right uint32) int {
		return column.CompareKeys(rows.Keys(), int(left), rows.Keys(), int(right))
	})
	return rows.Select(order)
}

// readKeys returns the first keys of a range, and the limit that it has applied. That is lower for very long keys.
func (c *client) readKeys(
	ctx context.Context, source *collection, selection keyRange, limit int,
) (keys column.Column, appliedLimit int, err error) {
	_, found, err := c.queryRange(ctx, source, selection, source.key.GetName(), 0, limit)
	if limit > 1 && selection.listed == nil && isRefusal(err, milvusapi.ErrInvalid) {
		return c.readKeys(ctx, source, selection, max(limit/8, 1))
	}
	return convertKeys(source, found), limit, err
}

// readPage returns the first whole rows of a range, at most limit, and whether more may follow.
func (c *client) readPage(
	ctx context.Context,
	source *collection,
	keys keyRange,
	limit int,
) (rows column.Batch, hasMore bool, err error) {
	fieldsData, found, err := c.queryRange(ctx, source, keys, "*", 0, limit)
	if limit > 1 && isRefusal(err, milvusapi.ErrInvalid) {
		// A page of unusually long rows can exceed the limit of a result.
		return c.readPage(ctx, source, keys, max(limit/8, 1))
	}
	rowCount := len(found.GetLongData().GetData()) + len(found.GetStringData().GetData())
	if rowCount == 0 {
		return nil, false, err
	}
	if source.omitsAddedFields {
		fieldsData = slices.DeleteFunc(fieldsData, func(data *schemapb.FieldData) bool {
			return !data.GetIsDynamic() && schema.FindFieldByName(source.schema, data.GetFieldName()) == nil
		})
	}
	if len(fieldsData) > len(source.schema.GetFields()) {
		return nil, false, fmt.Errorf("a field was added to collection %q; run the command again",
			source.description.GetCollectionName())
	}
	rows, err = milvusapi.ConvertRows(source.schema, fieldsData, rowCount)
	return rows, rowCount == limit, err
}
