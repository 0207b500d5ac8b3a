package rest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

const defaultLimit = 100

// jsonValues is an object whose members become parameters of a Milvus request.
type jsonValues map[string]json.RawMessage

// formatValue returns the content of a JSON string, or the text of any other value.
func formatValue(text json.RawMessage) string {
	var content string
	if len(text) > 0 && text[0] == '"' && json.Unmarshal(text, &content) == nil {
		return content
	}
	return string(text)
}

func newPair(key, value string) *commonpb.KeyValuePair {
	return &commonpb.KeyValuePair{Key: key, Value: value}
}

func (v jsonValues) listPairs() (pairs []*commonpb.KeyValuePair) {
	for _, key := range slices.Sorted(maps.Keys(v)) {
		pairs = append(pairs, newPair(key, formatValue(v[key])))
	}
	return pairs
}

func (v jsonValues) convertToTemplates() (map[string]*schemapb.TemplateValue, error) {
	templates := make(map[string]*schemapb.TemplateValue, len(v))
	for name, text := range v {
		var err error
		if templates[name], err = decodeTemplate(text); err != nil {
			return nil, fmt.Errorf("exprParams %.255q: %w", name, err)
		}
	}
	return templates, nil
}

// decodeTemplate converts valid JSON text. The elements of a list stay JSON, which milvusapi decodes.
func decodeTemplate(text []byte) (*schemapb.TemplateValue, error) {
	input := scanner{text: text}
	switch first := input.peekByte(); {
	case first == '[':
		elements := &schemapb.JSONArray{}
		err := input.readArray(func() error {
			element, err := input.skipValue()
			elements.Data = append(elements.Data, element)
			return err
		})
		array := &schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_JsonData{JsonData: elements}}
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: array}}, err
	case first == '"':
		value, err := input.readString()
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_StringVal{StringVal: string(value)}}, err
	case first == 't' || first == 'f':
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_BoolVal{BoolVal: first == 't'}}, nil
	case !bytes.ContainsAny(text, ".eE"):
		value, err := input.readInteger(64)
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_Int64Val{Int64Val: value}}, err
	}
	value, err := input.readFloat64()
	return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_FloatVal{FloatVal: value}}, err
}

// consistencyLevel is the name of a level, or empty for the collection's.
type consistencyLevel string

func (l consistencyLevel) decodeLevel() (commonpb.ConsistencyLevel, error) {
	if l == "" {
		return commonpb.ConsistencyLevel_Bounded, nil
	}
	level, isKnown := commonpb.ConsistencyLevel_value[string(l)]
	if !isKnown {
		return 0, newInvalidError(
			"consistencyLevel is %.64q, expected Strong, Session, Bounded or Eventually",
			string(l),
		)
	}
	return commonpb.ConsistencyLevel(level), nil
}

// The fields of a parameter struct match the members of the body without regard to case.
type readParameters struct {
	CollectionName   string
	PartitionNames   []string
	OutputFields     []string
	ConsistencyLevel consistencyLevel
}

type pageParameters struct {
	Limit  *int
	Offset int
}

func (p *pageParameters) formatLimit() string {
	if p.Limit == nil {
		return strconv.Itoa(defaultLimit)
	}
	return strconv.Itoa(*p.Limit)
}

type selectionParameters struct {
	pageParameters
	Filter     string
	ExprParams jsonValues
}

type queryParameters struct {
	readParameters
	selectionParameters
}

type groupingParameters struct {
	GroupingField   string
	GroupSize       *int
	StrictGroupSize bool
}

func (p *groupingParameters) listGroupingPairs() (pairs []*commonpb.KeyValuePair) {
	if p.GroupingField != "" {
		pairs = append(pairs, newPair("group_by_field", p.GroupingField))
	}
	if p.GroupSize != nil {
		pairs = append(pairs, newPair("group_size", strconv.Itoa(*p.GroupSize)))
	}
	if p.StrictGroupSize {
		pairs = append(pairs, newPair("strict_group_size", "true"))
	}
	return pairs
}

// vectorSearchParameters are common to a search and to each search of a hybrid search.
type vectorSearchParameters struct {
	selectionParameters
	groupingParameters
	AnnsField            string
	SearchParams, Params jsonValues
}

// buildSearchRequest sets the fields that parameters and the query vectors in data determine.
func (c *call) buildSearchRequest(parameters *vectorSearchParameters, data []byte) (*milvuspb.SearchRequest, error) {
	group, err := encodeQueryVectors(data, &c.reservation)
	if err != nil {
		return nil, err
	}
	request := &milvuspb.SearchRequest{
		Dsl:         parameters.Filter,
		SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group},
	}
	if request.ExprTemplateValues, err = parameters.ExprParams.convertToTemplates(); err != nil {
		return nil, err
	}
	otherPairs := slices.DeleteFunc(parameters.SearchParams.listPairs(), func(pair *commonpb.KeyValuePair) bool {
		return pair.Key == "metricType" || pair.Key == "roundDecimal" || pair.Key == "ignoreGrowing"
	})
	otherPairs = append(parameters.Params.listPairs(), otherPairs...)
	// The server uses the last pair with one of these keys.
	for _, pair := range otherPairs {
		switch {
		case pair.Key == "topk" && pair.Value != parameters.formatLimit():
			return nil, newInvalidError("the search parameter topk is %.64s, but limit is %s; pass only limit",
				pair.Value, parameters.formatLimit())
		case pair.Key == "anns_field" && parameters.AnnsField != "" && pair.Value != parameters.AnnsField:
			return nil, newInvalidError("the search parameter anns_field is %.255q, but annsField is %.255q",
				pair.Value, parameters.AnnsField)
		}
	}
	request.SearchParams = slices.Concat([]*commonpb.KeyValuePair{
		newPair("topk", parameters.formatLimit()),
		newPair("offset", strconv.Itoa(parameters.Offset)),
		newPair("anns_field", parameters.AnnsField),
		newPair("metric_type", formatValue(parameters.SearchParams["metricType"])),
		newPair("round_decimal", formatValue(parameters.SearchParams["roundDecimal"])),
		newPair("ignore_growing", formatValue(parameters.SearchParams["ignoreGrowing"])),
	}, otherPairs, parameters.listGroupingPairs())
	return request, nil
}

type searchParameters struct {
	readParameters
	vectorSearchParameters
}

func (*searchParameters) acceptData() {}

func (c *call) searchRows(ctx context.Context, parameters *searchParameters) (memberWriter, error) {
	request, err := c.buildSearchRequest(&parameters.vectorSearchParameters, c.data)
	if err != nil {
		return nil, err
	}
	request.CollectionName, request.PartitionNames = parameters.CollectionName, parameters.PartitionNames
	request.OutputFields, request.UseDefaultConsistency = parameters.OutputFields, parameters.ConsistencyLevel == ""
	if request.ConsistencyLevel, err = parameters.ConsistencyLevel.decodeLevel(); err != nil {
		return nil, err
	}
	return returnHits(c.server.Search(ctx, request))
}

func returnHits(response *milvuspb.SearchResults, err error) (memberWriter, error) {
	if err != nil {
		return nil, err
	}
	return func(e *encoder) { e.writeHits(response.GetResults()) }, checkScoreKey(response.GetResults())
}

// encodeQueryVectors converts an array of vectors to a placeholder group.
func encodeQueryVectors(text []byte, reservation *milvusapi.Reservation) ([]byte, error) {
	if placeholder, err := readSparseQueries(text, reservation); err != nil {
		return nil, err
	} else if placeholder != nil {
		return proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{placeholder}})
	}
	// The components exist three times: here, in the group, and decoded from it.
	maxComponentCount := bytes.Count(text, []byte(",")) + 1
	if err := reservation.Grow(3 * 4 * maxComponentCount); err != nil {
		return nil, err
	}
	input := scanner{text: text}
	values, ends := make([]float32, 0, maxComponentCount), []int{0}
	err := input.readArray(func() (err error) {
		if len(ends) > milvusapi.MaxQueryCount {
			return newInvalidError("a search has at most %d query vectors", milvusapi.MaxQueryCount)
		}
		values, err = input.readVector(values)
		ends = append(ends, len(values))
		return err
	})
	if err == nil {
		err = input.checkEnd()
	}
	if err != nil {
		return nil, fmt.Errorf("data, an array of float vectors: %w", err)
	}
	placeholder := &commonpb.PlaceholderValue{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector}
	for index, end := range ends[1:] {
		placeholder.Values = append(placeholder.Values, column.Cast[byte](values[ends[index]:end]))
	}
	return proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{placeholder}})
}

func (c *call) queryRows(ctx context.Context, parameters *queryParameters) (memberWriter, error) {
	templates, err := parameters.ExprParams.convertToTemplates()
	if err != nil {
		return nil, err
	}
	request := &milvuspb.QueryRequest{Expr: parameters.Filter, ExprTemplateValues: templates}
	request.QueryParams = append(request.QueryParams, newPair("offset", strconv.Itoa(parameters.Offset)))
	// As in Milvus, a count ignores the limit, and a limit of 0 is none.
	isCount := len(parameters.OutputFields) == 1 &&
		strings.EqualFold(strings.TrimSpace(parameters.OutputFields[0]), "count(*)")
	if limit := parameters.formatLimit(); !isCount && limit != "0" {
		request.QueryParams = append(request.QueryParams, newPair("limit", limit))
	}
	return c.executeQuery(ctx, &parameters.readParameters, request)
}

func (c *call) executeQuery(
	ctx context.Context,
	parameters *readParameters,
	request *milvuspb.QueryRequest,
) (_ memberWriter, err error) {
	request.CollectionName, request.PartitionNames, request.OutputFields = parameters.CollectionName, parameters.PartitionNames, parameters.OutputFields
	if len(request.OutputFields) == 0 {
		request.OutputFields = []string{"*"}
	}
	request.UseDefaultConsistency = parameters.ConsistencyLevel == ""
	if request.ConsistencyLevel, err = parameters.ConsistencyLevel.decodeLevel(); err != nil {
		return nil, err
	}
	response, err := c.server.Query(ctx, request)
	return func(e *encoder) { e.writeRows(response.GetFieldsData()) }, err
}

type getParameters struct {
	readParameters
	PartitionName string
	ID            json.RawMessage
}

func (c *call) getRows(ctx context.Context, parameters *getParameters) (memberWriter, error) {
	filter, templates, err := c.buildKeyFilter(ctx, parameters.CollectionName, parameters.ID)
	if err != nil {
		return nil, err
	}
	parameters.PartitionNames = append(parameters.PartitionNames, parameters.PartitionName)
	return c.executeQuery(
		ctx,
		&parameters.readParameters,
		&milvuspb.QueryRequest{Expr: filter, ExprTemplateValues: templates},
	)
}

// buildKeyFilter converts one key, or an array of keys, to a filter and its template.
func (c *call) buildKeyFilter(
	ctx context.Context,
	collectionName string,
	text []byte,
) (string, map[string]*schemapb.TemplateValue, error) {
	description, err := c.server.DescribeCollection(
		ctx,
		&milvuspb.DescribeCollectionRequest{CollectionName: collectionName},
	)
	if err != nil {
		return "", nil, err
	}
	fields := description.GetSchema().GetFields()
	keyField := fields[slices.IndexFunc(fields, (*schemapb.FieldSchema).GetIsPrimaryKey)]
	input, keys := scanner{text: text}, newScalars(keyField.GetDataType())
	if input.peekByte() == '[' {
		err = input.readArray(func() error { return input.readScalar(keys) })
	} else {
		err = input.readScalar(keys)
	}
	if err != nil {
		return "", nil, fmt.Errorf("id: %w", err)
	}
	array := &schemapb.TemplateArrayValue{
		Data: &schemapb.TemplateArrayValue_StringData{StringData: keys.GetStringData()},
	}
	if integers := keys.GetLongData(); integers != nil {
		array.Data = &schemapb.TemplateArrayValue_LongData{LongData: integers}
	}
	return keyField.GetName() + " in {keys}", map[string]*schemapb.TemplateValue{
		"keys": {Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: array}},
	}, nil
}

type writeParameters struct {
	CollectionName, PartitionName string
	PartialUpdate                 bool
}

func (*writeParameters) acceptData() {}

// maxSchemaAttempts bounds the attempts of one write whose collection name keeps moving.
const maxSchemaAttempts = 5

// writeFunc sends decoded rows as an insert or an upsert.
type writeFunc func(*milvusapi.Server, context.Context, *milvuspb.InsertRequest) (*milvuspb.MutationResult, error)

func (c *call) writeRows(
	ctx context.Context, parameters *writeParameters, write writeFunc,
) (*milvuspb.MutationResult, error) {
	put := func(server *milvusapi.Server) (*milvuspb.MutationResult, error) {
		return c.decodeAndWrite(ctx, server, parameters, write)
	}
	return c.server.RunRowPut(ctx, parameters.CollectionName, parameters.PartitionName, put)
}

// decodeAndWrite decodes the rows for the schema of the named collection, and repeats write if the name has moved since.
func (c *call) decodeAndWrite(
	ctx context.Context, server *milvusapi.Server, parameters *writeParameters, write writeFunc,
) (*milvuspb.MutationResult, error) {
	request := &milvuspb.InsertRequest{
		CollectionName: parameters.CollectionName,
		PartitionName:  parameters.PartitionName,
	}
	var decodedSchema *schemapb.CollectionSchema
	for attemptCount := 1; ; attemptCount++ {
		description, err := server.DescribeCollection(
			ctx,
			&milvuspb.DescribeCollectionRequest{CollectionName: parameters.CollectionName},
		)
		if err != nil {
			return nil, err
		}
		rowSchema := &schemapb.CollectionSchema{
			Fields: description.GetSchema().
				GetFields(),
			EnableDynamicField: description.GetSchema().GetEnableDynamicField(),
		}
		if !proto.Equal(rowSchema, decodedSchema) {
			columns, rowCount, err := decodeRows(rowSchema, c.data, &c.reservation, parameters.PartialUpdate)
			if err != nil {
				return nil, err
			}
			request.FieldsData, request.NumRows, decodedSchema = columns, uint32(rowCount), rowSchema
		}
		request.SchemaTimestamp = description.GetUpdateTimestamp()
		result, err := write(server, ctx, request)
		if !errors.Is(err, milvusapi.ErrSchemaMismatch) {
			c.writeResultBytes = proto.Size(result)
			return result, err
		}
		if attemptCount == maxSchemaAttempts {
			return nil, milvusapi.NewError(milvusapi.ErrStaleName, "%q", parameters.CollectionName)
		}
	}
}

func (c *call) insertRows(ctx context.Context, parameters *writeParameters) (memberWriter, error) {
	if parameters.PartialUpdate {
		return nil, newInvalidError("partialUpdate is true, which only an upsert accepts")
	}
	result, err := c.writeRows(ctx, parameters, (*milvusapi.Server).Insert)
	return newMutationWriter("insert", result), err
}

func (c *call) upsertRows(ctx context.Context, parameters *writeParameters) (memberWriter, error) {
	sendUpsert := func(
		server *milvusapi.Server, ctx context.Context, request *milvuspb.InsertRequest,
	) (*milvuspb.MutationResult, error) {
		return server.Upsert(ctx, &milvuspb.UpsertRequest{
			CollectionName: request.CollectionName, PartitionName: request.PartitionName,
			FieldsData: request.FieldsData, NumRows: request.NumRows, SchemaTimestamp: request.SchemaTimestamp,
			PartialUpdate: parameters.PartialUpdate,
		})
	}
	result, err := c.writeRows(ctx, parameters, sendUpsert)
	return newMutationWriter("upsert", result), err
}

func newMutationWriter(operation string, result *milvuspb.MutationResult) memberWriter {
	return func(e *encoder) {
		e.writeKey("data")
		e.writeRaw("{")
		e.writeKey(operation + "Count")
		e.writeInt(result.InsertCnt)
		e.writeKey(operation + "Ids")
		e.writeArray(int(result.InsertCnt), func(row int) { e.writeID(result.IDs, row) })
		e.writeRaw("}")
	}
}

type deleteParameters struct {
	CollectionName, PartitionName, Filter string
	ExprParams                            jsonValues
}

func (c *call) deleteRows(ctx context.Context, parameters *deleteParameters) (memberWriter, error) {
	templates, err := parameters.ExprParams.convertToTemplates()
	if err != nil {
		return nil, err
	}
	result, err := c.server.Delete(ctx, &milvuspb.DeleteRequest{
		CollectionName:     parameters.CollectionName,
		PartitionName:      parameters.PartitionName,
		Expr:               parameters.Filter,
		ExprTemplateValues: templates,
	})
	return returnData(object{"deleteCount": result.GetDeleteCnt()}, err)
}
