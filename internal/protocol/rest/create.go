package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

type fieldDefinition struct {
	FieldName, DataType, ElementDataType, Description    string
	IsPrimary, IsPartitionKey, IsClusteringKey, Nullable bool
	DefaultValue                                         json.RawMessage
	ElementTypeParams                                    jsonValues
}

type schemaDefinition struct {
	Fields    []fieldDefinition
	Functions []functionDefinition
	AutoID    bool
	// EnabledDynamicField is the spelling in the Milvus manual's examples.
	EnableDynamicField, EnabledDynamicField *bool
}

type indexDefinition struct {
	FieldName, IndexName, MetricType, IndexType string
	Params                                      jsonValues
}

type createParameters struct {
	CollectionName, Description string
	Schema                      schemaDefinition
	IndexParams                 []indexDefinition
	ConsistencyLevel            consistencyLevel
	Params, Properties          jsonValues
	// EnableDynamicField is declared so that false is refused too: the quick setup would not apply it.
	EnableDynamicField *bool
	// The following define a collection that has no Schema.
	Dimension                                                              int
	IDType, MetricType, PrimaryFieldName, VectorFieldName, VectorFieldType string
	AutoID                                                                 bool
}

// applyQuickSetup defines a key, a vector, the dynamic field and an index.
func (p *createParameters) applyQuickSetup() {
	key := fieldDefinition{
		FieldName: cmp.Or(p.PrimaryFieldName, "id"),
		DataType:  cmp.Or(p.IDType, "Int64"),
		IsPrimary: true,
	}
	if key.DataType == "Varchar" || key.DataType == "VarChar" {
		key.DataType, key.ElementTypeParams = "VarChar", jsonValues{"max_length": p.Params["max_length"]}
	}
	vector := fieldDefinition{
		FieldName: cmp.Or(p.VectorFieldName, "vector"), DataType: cmp.Or(p.VectorFieldType, "FloatVector"),
		ElementTypeParams: jsonValues{"dim": json.RawMessage(strconv.Itoa(p.Dimension))},
	}
	p.Schema.Fields = []fieldDefinition{key, vector}
	if cmp.Or(p.Schema.EnableDynamicField, p.Schema.EnabledDynamicField) == nil && !p.hasDynamicFieldParameter() {
		p.Schema.EnableDynamicField = new(true)
	}
	if len(p.IndexParams) == 0 {
		p.IndexParams = []indexDefinition{{FieldName: vector.FieldName, MetricType: p.MetricType}}
	}
}

func (p *createParameters) hasDynamicFieldParameter() bool {
	value := gjson.ParseBytes(p.Params["enableDynamicField"])
	return value.IsBool() || !isEmptyMember(value)
}

// checkQuickSetup refuses a member of the quick setup that the schema or indexParams would override. It accepts
// the three defaults that the Node SDK adds to every creation.
func (p *createParameters) checkQuickSetup() error {
	if cmp.Or(p.MetricType, "COSINE") != "COSINE" && len(p.Schema.Fields)+len(p.IndexParams) > 0 {
		return newInvalidError("metricType has no effect beside schema or indexParams; set it in indexParams")
	}
	if p.EnableDynamicField != nil {
		return newInvalidError("enableDynamicField has no effect here; set it in schema or params")
	}
	if len(p.Schema.Fields) == 0 {
		return nil
	}
	for name, isSet := range map[string]bool{
		"dimension": p.Dimension != 0, "idType": p.IDType != "", "vectorFieldType": p.VectorFieldType != "",
		"primaryFieldName":  cmp.Or(p.PrimaryFieldName, "id") != "id",
		"vectorFieldName":   cmp.Or(p.VectorFieldName, "vector") != "vector",
		"params.max_length": p.Params["max_length"] != nil,
	} {
		if isSet {
			return newInvalidError("%s has no effect beside schema; define the field there", name)
		}
	}
	return nil
}

func decodeDataType(name string) (schemapb.DataType, error) {
	dataType, isKnown := schemapb.DataType_value[name]
	if !isKnown {
		return 0, milvusapi.NewError(milvusapi.ErrUnsupported, "data type %.64q", name)
	}
	return schemapb.DataType(dataType), nil
}

func (d *fieldDefinition) convertToSchema(hasAutoID bool) (field *schemapb.FieldSchema, err error) {
	field = &schemapb.FieldSchema{
		Name:            d.FieldName,
		Description:     d.Description,
		IsPrimaryKey:    d.IsPrimary,
		AutoID:          d.IsPrimary && hasAutoID,
		IsPartitionKey:  d.IsPartitionKey,
		IsClusteringKey: d.IsClusteringKey,
		Nullable:        d.Nullable,
		TypeParams:      d.ElementTypeParams.listPairs(),
	}
	if field.DataType, err = decodeDataType(d.DataType); err != nil {
		return nil, err
	}
	if field.ElementType, err = decodeDataType(cmp.Or(d.ElementDataType, "None")); err != nil {
		return nil, err
	}
	field.DefaultValue, err = decodeDefaultValue(field.DataType, d.DefaultValue)
	return field, err
}

func (p *createParameters) buildRequest() (request *milvuspb.CreateCollectionRequest, err error) {
	schema := &schemapb.CollectionSchema{Name: p.CollectionName, Description: p.Description}
	for _, isEnabled := range []*bool{p.Schema.EnableDynamicField, p.Schema.EnabledDynamicField} {
		schema.EnableDynamicField = schema.EnableDynamicField || isEnabled != nil && *isEnabled
	}
	for _, definition := range p.Schema.Fields {
		field, err := definition.convertToSchema(p.AutoID || p.Schema.AutoID)
		if err != nil {
			return nil, fmt.Errorf("field %.255q: %w", definition.FieldName, err)
		}
		schema.Fields = append(schema.Fields, field)
	}
	for _, definition := range p.Schema.Functions {
		function, err := definition.convertToSchema()
		if err != nil {
			return nil, err
		}
		schema.Functions = append(schema.Functions, function)
	}
	request = &milvuspb.CreateCollectionRequest{CollectionName: p.CollectionName, Properties: p.Properties.listPairs()}
	for _, pair := range p.Params.listPairs() {
		switch pair.Key {
		case "consistencyLevel":
			p.ConsistencyLevel = consistencyLevel(pair.Value)
		case "shardsNum":
			shardCount, err := strconv.ParseInt(pair.Value, 10, 32)
			if err != nil {
				return nil, newInvalidError("shardsNum is %.64q, expected an integer", pair.Value)
			}
			request.ShardsNum = int32(shardCount)
		case "ttlSeconds":
			request.Properties = append(request.Properties, newPair("collection.ttl.seconds", pair.Value))
		case "partitionKeyIsolation":
			request.Properties = append(request.Properties, newPair("partitionkey.isolation", pair.Value))
		case "enableDynamicField":
			isEnabled, err := strconv.ParseBool(pair.Value)
			if err != nil && p.hasDynamicFieldParameter() {
				return nil, newInvalidError("enableDynamicField is %.64q, expected true or false", pair.Value)
			}
			schema.EnableDynamicField = schema.EnableDynamicField || isEnabled
		case "max_length", "partitionsNum":
		default:
			if !milvusapi.IsLabelProperty(pair.Key) {
				request.Properties = append(request.Properties, pair)
			} else if !isEmptyMember(gjson.ParseBytes(p.Params[pair.Key])) {
				return nil, milvusapi.NewError(milvusapi.ErrUnsupported,
					"the parameter %.255q in params; a label belongs in properties", pair.Key)
			}
		}
	}
	if request.ConsistencyLevel, err = p.ConsistencyLevel.decodeLevel(); err != nil {
		return nil, err
	}
	request.Schema, err = proto.Marshal(schema)
	return request, err
}

// createCollection also creates the indexes and loads the collection, if the request defines an index.
func (c *call) createCollection(ctx context.Context, parameters *createParameters) (memberWriter, error) {
	if err := parameters.checkQuickSetup(); err != nil {
		return nil, err
	}
	if len(parameters.Schema.Fields) == 0 {
		parameters.applyQuickSetup()
	}
	request, err := parameters.buildRequest()
	if err != nil {
		return nil, err
	}
	if _, err := c.server.CreateCollection(ctx, request); err != nil || len(parameters.IndexParams) == 0 {
		return returnEmpty(nil, err)
	}
	if _, err := c.createIndexes(
		ctx,
		&createIndexParameters{parameters.CollectionName, parameters.IndexParams},
	); err != nil {
		return nil, newPartialError("the collection was created, but not its index", err)
	}
	if _, err := c.loadCollection(ctx, &collectionParameters{parameters.CollectionName}); err != nil {
		return nil, newPartialError("the collection was created, but not loaded", err)
	}
	return returnEmpty(nil, nil)
}

type addFieldParameters struct {
	CollectionName string
	Schema         fieldDefinition
}

func (c *call) addField(ctx context.Context, parameters *addFieldParameters) (memberWriter, error) {
	field, err := parameters.Schema.convertToSchema(false)
	if err != nil {
		return nil, fmt.Errorf("field %.255q: %w", parameters.Schema.FieldName, err)
	}
	request := &milvuspb.AddCollectionFieldRequest{CollectionName: parameters.CollectionName}
	if request.Schema, err = proto.Marshal(field); err != nil {
		return nil, err
	}
	return returnEmpty(c.server.AddCollectionField(ctx, request))
}

// newPartialError returns the failure of a step that follows one with an effect.
func newPartialError(progress string, err error) error {
	if errors.Is(err, milvusapi.ErrUnavailable) {
		return milvusapi.NewError(milvusapi.ErrOutcomeUnknown, "%s; repeat the call: %v", progress, err)
	}
	if errors.Is(err, milvusapi.ErrOutcomeUnknown) {
		return fmt.Errorf("%s: %w", progress, err)
	}
	return milvusapi.NewError(milvusapi.ErrOutcomeUnknown, "%s: %v", progress, err)
}

type createIndexParameters struct {
	CollectionName string
	IndexParams    []indexDefinition
}

func (c *call) createIndexes(ctx context.Context, parameters *createIndexParameters) (memberWriter, error) {
	if len(parameters.IndexParams) == 0 {
		return nil, newInvalidError("indexParams is empty")
	}
	for createdCount, index := range parameters.IndexParams {
		pairs := index.Params.listPairs()
		for _, pair := range []*commonpb.KeyValuePair{newPair("metric_type", index.MetricType), newPair("index_type", index.IndexType)} {
			if pair.Value != "" {
				pairs = append(pairs, pair)
			}
		}
		request := &milvuspb.CreateIndexRequest{
			CollectionName: parameters.CollectionName,
			FieldName:      index.FieldName,
			IndexName:      index.IndexName,
			ExtraParams:    pairs,
		}
		_, err := c.server.CreateIndex(ctx, request)
		if err != nil && createdCount > 0 {
			err = newPartialError(fmt.Sprintf("only the first %d of indexParams were created", createdCount), err)
		}
		if err != nil {
			return nil, err
		}
	}
	return returnEmpty(nil, nil)
}
