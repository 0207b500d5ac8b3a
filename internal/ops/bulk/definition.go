package bulk

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

const (
	// definitionKey names the definition in the key-value metadata of a Parquet file.
	definitionKey = "segue.collection"
	// definitionSuffix follows the name of a JSON Lines file in the name of its definition.
	definitionSuffix = ".schema.json"

	dynamicFieldName   = "$meta"
	defaultKeyName     = "id"
	defaultVectorName  = "vector"
	inferredMaxLength  = "65535"
	inferredShardCount = 4
)

// definition is what an import needs to create a collection. Its JSON form is stored in exported files.
type definition struct {
	// Schema is a schemapb.CollectionSchema in protobuf JSON.
	Schema           json.RawMessage   `json:"schema"`
	ShardCount       int32             `json:"shard_count"`
	ConsistencyLevel string            `json:"consistency_level"`
	Indexes          []indexDefinition `json:"indexes"`
	// Partitions is empty unless the file has the column of partitionField.
	Partitions []string `json:"partitions,omitempty"`
}

// listPartitions accepts a nil definition.
func (d *definition) listPartitions() []string {
	if d == nil {
		return nil
	}
	return d.Partitions
}

type indexDefinition struct {
	Name       string                   `json:"name,omitempty"`
	Field      string                   `json:"field"`
	Parameters []*commonpb.KeyValuePair `json:"parameters"`
}

func decodeDefinition(text []byte) (*definition, error) {
	var decoded struct {
		definition
		interruptionNotice
	}
	if err := json.Unmarshal(text, &decoded); err != nil {
		return nil, fmt.Errorf("decode the stored schema: %w", err)
	}
	return &decoded.definition, decoded.getError()
}

func (d *definition) decodeMilvusSchema() (*schemapb.CollectionSchema, error) {
	decoded := &schemapb.CollectionSchema{}
	if err := protojson.Unmarshal(d.Schema, decoded); err != nil {
		return nil, fmt.Errorf("decode the stored schema: %w", err)
	}
	return decoded, nil
}

func (d *definition) decodeSchema() (*seguepb.Schema, error) {
	decoded, err := d.decodeMilvusSchema()
	if err != nil {
		return nil, err
	}
	return milvusapi.DecodeSchema(decoded)
}

func (c *client) readDefinition(ctx context.Context, source *collection) (*definition, error) {
	description := source.description
	stored := proto.CloneOf(description.GetSchema())
	stored.Properties = description.GetProperties()
	schemaText, err := protojson.Marshal(stored)
	if err != nil {
		return nil, err
	}
	result := &definition{
		Schema:           schemaText,
		ShardCount:       description.GetShardsNum(),
		ConsistencyLevel: description.GetConsistencyLevel().String(),
	}
	indexes, err := callWithRetry(
		ctx,
		c,
		c.service.DescribeIndex,
		&milvuspb.DescribeIndexRequest{CollectionName: description.GetCollectionName()},
	)
	if err != nil && !isRefusal(err, milvusapi.ErrIndexNotFound) {
		return nil, err
	}
	for _, index := range indexes.GetIndexDescriptions() {
		result.Indexes = append(
			result.Indexes,
			indexDefinition{index.GetIndexName(), index.GetFieldName(), index.GetParams()},
		)
	}
	for _, name := range listVectorFields(source.schema) {
		metric := source.getMetric(name)
		if metric != "" && result.getMetric(name) == "" {
			result.setMetric(name, metric)
		}
	}
	return result, nil
}

// createCollection succeeds also if an interrupted call has created the collection or some of its indexes.
func (c *client) createCollection(ctx context.Context, name string, source *definition) error {
	collectionSchema, err := source.decodeMilvusSchema()
	if err != nil {
		return err
	}
	collectionSchema.Name = name
	encoded, err := proto.Marshal(collectionSchema)
	if err != nil {
		return err
	}
	_, err = callWithRetry(ctx, c, c.service.CreateCollection, &milvuspb.CreateCollectionRequest{
		CollectionName: name, Schema: encoded, ShardsNum: source.ShardCount,
		ConsistencyLevel: commonpb.ConsistencyLevel(commonpb.ConsistencyLevel_value[source.ConsistencyLevel]),
	})
	if err != nil {
		return err
	}
	return c.createIndexes(ctx, name, source)
}

func (c *client) createIndexes(ctx context.Context, name string, source *definition) error {
	for _, index := range source.Indexes {
		request := &milvuspb.CreateIndexRequest{
			CollectionName: name,
			FieldName:      index.Field,
			ExtraParams:    index.Parameters,
		}
		// The cluster generates any other name again.
		if milvusapi.CheckIndexName(index.Name) == nil {
			request.IndexName = index.Name
		}
		if _, err := callWithRetry(ctx, c, c.service.CreateIndex, request); err != nil {
			return fmt.Errorf("create the index on field %q: %w", index.Field, err)
		}
	}
	return nil
}

// inputColumn describes a column of a file, or a key of its first row.
type inputColumn struct {
	name string
	// dataType is DataType_None for a column whose type the file does not declare.
	dataType schemapb.DataType
	// dimension is nonzero if the first row is a list of that many numbers.
	dimension int
	// isEncoded is set if that list is a string or a struct.
	isEncoded bool
	// mayBeBytes is set for uint8 values in a layout of pymilvus's bulk writer.
	mayBeBytes bool
}

// inferDefinition returns a collection for a file without a stored definition.
func inferDefinition(columns []inputColumn, hasOnlyVectors bool, options *ImportOptions) (*definition, error) {
	vectorNames, err := chooseVectorColumns(columns, options.VectorFields)
	if err != nil {
		return nil, err
	}
	key := &schemapb.FieldSchema{
		Name:         options.chooseKeyName(columns),
		DataType:     schemapb.DataType_Int64,
		IsPrimaryKey: true,
	}
	inferred := &schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{key}, EnableDynamicField: !hasOnlyVectors}
	result := &definition{ShardCount: inferredShardCount, ConsistencyLevel: commonpb.ConsistencyLevel_Bounded.String()}
	hasKeys := false
	for _, input := range columns {
		field := &schemapb.FieldSchema{Name: input.name, DataType: input.dataType, Nullable: true}
		switch {
		case input.name == key.Name:
			if field, hasKeys = key, true; input.dataType == schemapb.DataType_VarChar {
				key.DataType = input.dataType
			}
		case slices.Contains(vectorNames, input.name) && input.mayBeBytes && input.dimension%2 == 0:
			return nil, fmt.Errorf("infer the schema: the uint8 values of column %q may be components, or the bytes "+
				"of 16-bit or binary vectors; create the collection first, with the vector's type and dimension", input.name)
		case slices.Contains(vectorNames, input.name):
			field.DataType, field.Nullable = schemapb.DataType_FloatVector, false
			field.TypeParams = []*commonpb.KeyValuePair{{Key: "dim", Value: strconv.Itoa(input.dimension)}}
			result.setMetric(input.name, "COSINE")
		case input.dataType == schemapb.DataType_None || input.name == dynamicFieldName ||
			input.name == partitionField.GetName():
			continue
		}
		if field.DataType == schemapb.DataType_VarChar {
			field.TypeParams = []*commonpb.KeyValuePair{{Key: "max_length", Value: inferredMaxLength}}
		}
		if field != key {
			inferred.Fields = append(inferred.Fields, field)
		}
	}
	if !hasKeys && options.KeyField != "" && !hasOnlyVectors {
		return nil, fmt.Errorf("--key-field is %q, and the file has no such column", options.KeyField)
	}
	key.AutoID = !hasKeys && !hasOnlyVectors && options.FirstKey == nil
	if _, err := milvusapi.DecodeSchema(inferred); err != nil {
		return nil, fmt.Errorf("infer the schema: %w; see --rename and --ignore", err)
	}
	result.Schema, err = protojson.Marshal(inferred)
	return result, err
}

// chooseKeyName returns the primary key of an inferred collection. Without a flag, the column id may have any case.
func (o *ImportOptions) chooseKeyName(columns []inputColumn) string {
	isExact := func(input inputColumn) bool { return input.name == defaultKeyName }
	isSimilar := func(input inputColumn) bool { return strings.EqualFold(input.name, defaultKeyName) }
	index := slices.IndexFunc(columns, isSimilar)
	if o.KeyField != "" || o.FirstKey != nil || index < 0 || slices.ContainsFunc(columns, isExact) {
		return cmp.Or(o.KeyField, defaultKeyName)
	}
	return columns[index].name
}

func isVectorName(name string) bool {
	name = strings.ToLower(name)
	return strings.Contains(name, "vec") || strings.Contains(name, "emb") && !strings.Contains(name, "member")
}

func chooseVectorColumns(columns []inputColumn, requested []string) ([]string, error) {
	var names, candidates, conventional []string
	prefersLists := len(requested) == 0 &&
		slices.ContainsFunc(columns, func(input inputColumn) bool { return input.dimension > 0 && !input.isEncoded })
	for _, input := range columns {
		if names = append(
			names,
			input.name,
		); input.dimension == 0 ||
			input.isEncoded && prefersLists && !isVectorName(input.name) {
			continue
		}
		candidates = append(candidates, input.name)
		if isVectorName(input.name) {
			conventional = append(conventional, input.name)
		}
	}
	for _, name := range requested {
		if !slices.Contains(candidates, name) {
			return nil, fmt.Errorf(
				"--vector-field is %q, and the lists of numbers in the first row are %q",
				name,
				candidates,
			)
		}
	}
	switch {
	case len(requested) > 0:
		return requested, nil
	case len(candidates) == 1:
		return candidates, nil
	case len(conventional) == 1:
		return conventional, nil
	case len(names) == 0:
		return nil, errors.New("infer the schema: the file is empty")
	case len(candidates) == 0:
		return nil, fmt.Errorf(
			"infer the schema: none of the columns %.64q holds a list of numbers in the first row",
			names,
		)
	}
	return nil, fmt.Errorf(
		"infer the schema: the columns %q are lists of numbers; name the vectors with --vector-field",
		candidates,
	)
}
