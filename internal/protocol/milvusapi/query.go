package milvusapi

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const countFieldName = "count(*)"

// Query returns the rows that match a filter in ascending key order, or their count.
func (s *Server) Query(ctx context.Context, request *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	response, err := callWithCurrentName(withResultHolder(ctx, findReservation(ctx)), s, s.runQuery, request)
	return admitResponse(ctx, response, err)
}

func (s *Server) runQuery(ctx context.Context, request *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	switch {
	case request.GetNamespace() != "":
		return nil, newUnsupportedError("namespace")
	case request.GetTravelTimestamp() != 0:
		return nil, newUnsupportedError("travel_timestamp")
	}
	collection, err := s.findReadable(ctx, request.GetCollectionName())
	if err != nil {
		return nil, err
	}
	partitionFilter, err := selectLoadedPartitions(collection, request.GetPartitionNames())
	if err != nil {
		return nil, err
	}
	var options ReadOptions
	var iterator iteratorParameters
	if options.Offset, options.Limit, err = decodeQueryParameters(request.GetQueryParams(), &iterator); err != nil {
		return nil, err
	}
	if err := iterator.checkCollection(collection); err != nil {
		return nil, err
	}
	// The cursor of a query iterator is a key in its filter. A stale replica could move it past a row.
	options.Strong = iterator.isIterator || isStrong(collection, request) ||
		mayLackOwnWrite(s.backend, collection, request, request.GetGuaranteeTimestamp())
	if err := checkKeyFilter(ctx, collection, request.GetExpr()); err != nil {
		return nil, err
	}
	if options.Filter, err = s.parseQueryFilter(ctx, collection, request); err != nil {
		return nil, err
	}
	if err := s.checkEscapedKeys(ctx, collection, request.GetExpr(), options.Filter); err != nil {
		return nil, err
	}
	options.Filter = filter.And(options.Filter, partitionFilter)
	response := &milvuspb.QueryResults{
		Status:           newSuccess(),
		CollectionName:   catalog.GetLocalName(collection),
		PrimaryFieldName: schema.FindPrimaryKey(getSchema(collection)).GetName(),
		SessionTs:        addFilterLength(iterator.getSessionTimestamp(), request.GetExpr()),
	}
	isCount := func(name string) bool { return strings.EqualFold(strings.TrimSpace(name), countFieldName) }
	switch names := request.GetOutputFields(); {
	case !slices.ContainsFunc(names, isCount) && options.Limit == 0 && isBlank(request.GetExpr()):
		err = newInvalidError("a query with an empty filter needs a limit")
	case !slices.ContainsFunc(names, isCount):
		err = s.readRows(ctx, collection, options, names, response)
	case len(names) > 1 || options.Limit > 0 || options.Offset > 0:
		err = newInvalidError("%s cannot be combined with other output_fields, limit or offset", countFieldName)
	default:
		err = s.readCount(ctx, collection, options, response)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// decodeQueryParameters returns a limit of 0 if the request has none.
func decodeQueryParameters(
	pairs []*commonpb.KeyValuePair,
	iterator *iteratorParameters,
) (offset, limit int, err error) {
	for _, pair := range pairs {
		switch pair.GetKey() {
		case "limit":
			if pair.GetValue() != "-1" {
				limit, err = parseInteger("limit", pair.GetValue(), 1, maxWindowRows)
			}
		case "offset":
			offset, err = parseInteger("offset", pair.GetValue(), 0, maxWindowRows)
		default:
			err = iterator.setValue(pair.GetKey(), pair.GetValue())
		}
		if err != nil {
			return 0, 0, err
		}
	}
	if offset+limit > maxWindowRows {
		return 0, 0, newInvalidError("offset + limit is %d, and the limit is %d", offset+limit, maxWindowRows)
	}
	return offset, limit, nil
}

func (s *Server) readCount(
	ctx context.Context,
	collection *Collection,
	options ReadOptions,
	response *milvuspb.QueryResults,
) error {
	rowCount, err := s.backend.Count(ctx, collection, options)
	response.OutputFields = []string{countFieldName}
	response.FieldsData = []*schemapb.FieldData{
		{
			Type:      schemapb.DataType_Int64,
			FieldName: countFieldName,
			Field:     &schemapb.FieldData_Scalars{Scalars: wrapInt64s([]int64{int64(rowCount)})},
		},
	}
	return err
}

func (s *Server) readRows(
	ctx context.Context,
	collection *Collection,
	options ReadOptions,
	names []string,
	response *milvuspb.QueryResults,
) error {
	output, err := resolveProjection(getSchema(collection), names)
	if err != nil {
		return err
	}
	output.addField(schema.FindPrimaryKey(getSchema(collection)))
	options.OutputFieldIDs = output.listFieldIDs()
	// One row more than the maximum reveals a result that is too large, without reading all of it.
	maxRowCount := output.getMaxRowCount()
	if options.Limit == 0 || options.Limit > maxRowCount {
		options.Limit = maxRowCount + 1
	}
	rows, err := s.queryRows(ctx, collection, options, &output)
	if err != nil {
		return err
	}
	if rows.Len() > maxRowCount {
		return newInvalidError(
			"the result exceeds the limit of %d rows for these output_fields; set a lower limit",
			maxRowCount,
		)
	}
	response.OutputFields = output.adaptNamesToGo(ctx, collection, output.listNames())
	response.FieldsData, err = output.encodeRows(rows)
	return err
}
