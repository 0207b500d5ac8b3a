package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
)

type collectionParameters struct{ CollectionName string }

func (c *call) listCollections(ctx context.Context, _ *struct{}) (memberWriter, error) {
	response, err := c.server.ShowCollections(ctx, &milvuspb.ShowCollectionsRequest{})
	return returnNames(response.GetCollectionNames(), err)
}

func (c *call) hasCollection(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	response, err := c.server.HasCollection(
		ctx,
		&milvuspb.HasCollectionRequest{CollectionName: parameters.CollectionName},
	)
	return returnData(object{"has": response.GetValue()}, err)
}

func (c *call) describeCollection(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	response, err := c.server.DescribeCollection(
		ctx,
		&milvuspb.DescribeCollectionRequest{CollectionName: parameters.CollectionName},
	)
	if err != nil {
		return nil, err
	}
	state, err := c.server.GetLoadState(ctx, &milvuspb.GetLoadStateRequest{CollectionName: parameters.CollectionName})
	if err != nil {
		return nil, err
	}
	indexes, err := c.describeIndexes(ctx, &indexParameters{CollectionName: parameters.CollectionName})
	if err != nil && !errors.Is(err, milvusapi.ErrIndexNotFound) {
		return nil, err
	}
	var fields []object
	hasAutoID := false
	for _, field := range response.Schema.Fields {
		fields, hasAutoID = append(fields, describeField(field)), hasAutoID || field.AutoID
	}
	return returnData(object{
		"collectionName":     response.CollectionName,
		"collectionID":       response.CollectionID,
		"description":        response.Schema.Description,
		"autoId":             hasAutoID,
		"fields":             fields,
		"functions":          describeFunctions(response.Schema.Functions),
		"indexes":            indexes,
		"aliases":            append([]string{}, response.Aliases...),
		"load":               state.State.String(),
		"shardsNum":          response.ShardsNum,
		"partitionsNum":      response.NumPartitions,
		"consistencyLevel":   response.ConsistencyLevel.String(),
		"enableDynamicField": response.Schema.EnableDynamicField,
		"properties":         response.Properties,
	}, nil)
}

func describeField(field *schemapb.FieldSchema) object {
	description := object{
		"name":          field.Name,
		"id":            field.FieldID,
		"type":          field.DataType.String(),
		"description":   field.Description,
		"params":        field.TypeParams,
		"primaryKey":    field.IsPrimaryKey,
		"partitionKey":  field.IsPartitionKey,
		"clusteringKey": false,
		"autoId":        field.AutoID,
		"nullable":      field.Nullable,
	}
	if field.IsFunctionOutput {
		description["isFunctionOutput"] = true
	}
	if field.DataType == schemapb.DataType_Array {
		description["elementType"] = field.ElementType.String()
	}
	if text := field.DefaultValue.GetBytesData(); text != nil {
		description["defaultValue"] = json.RawMessage(text)
	} else if field.DefaultValue != nil {
		value := field.DefaultValue.ProtoReflect()
		description["defaultValue"] = value.Get(value.WhichOneof(value.Descriptor().Oneofs().Get(0))).Interface()
	}
	return description
}

func (c *call) dropCollection(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	if parameters.CollectionName == "" {
		return nil, newInvalidError("collectionName is required")
	}
	return returnEmpty(
		c.server.DropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: parameters.CollectionName}),
	)
}

type renameParameters struct{ CollectionName, NewCollectionName, NewDBName string }

func (c *call) renameCollection(ctx context.Context, parameters *renameParameters) (memberWriter, error) {
	return returnEmpty(c.server.RenameCollection(ctx, &milvuspb.RenameCollectionRequest{
		OldName: parameters.CollectionName, NewName: parameters.NewCollectionName, NewDBName: parameters.NewDBName,
	}))
}

type propertyParameters struct {
	CollectionName string
	Properties     jsonValues
}

func (c *call) alterProperties(ctx context.Context, parameters *propertyParameters) (memberWriter, error) {
	return returnEmpty(c.server.AlterCollection(ctx, &milvuspb.AlterCollectionRequest{
		CollectionName: parameters.CollectionName, Properties: parameters.Properties.listPairs(),
	}))
}

type propertyKeyParameters struct {
	CollectionName string
	PropertyKeys   []string
}

func (c *call) dropProperties(ctx context.Context, parameters *propertyKeyParameters) (memberWriter, error) {
	return returnEmpty(c.server.AlterCollection(ctx, &milvuspb.AlterCollectionRequest{
		CollectionName: parameters.CollectionName, DeleteKeys: parameters.PropertyKeys,
	}))
}

func (c *call) loadCollection(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	return returnEmpty(
		c.server.LoadCollection(ctx, &milvuspb.LoadCollectionRequest{CollectionName: parameters.CollectionName}),
	)
}

func (c *call) releaseCollection(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	return returnEmpty(
		c.server.ReleaseCollection(ctx, &milvuspb.ReleaseCollectionRequest{CollectionName: parameters.CollectionName}),
	)
}

type loadStateParameters struct {
	CollectionName string
	PartitionNames []string
}

func (c *call) getLoadState(ctx context.Context, parameters *loadStateParameters) (memberWriter, error) {
	response, err := c.server.GetLoadState(
		ctx,
		&milvuspb.GetLoadStateRequest{
			CollectionName: parameters.CollectionName,
			PartitionNames: parameters.PartitionNames,
		},
	)
	if err != nil || response.State == commonpb.LoadState_LoadStateNotLoad {
		return returnData(object{"loadState": response.GetState().String()}, err)
	}
	progress, err := c.server.GetLoadingProgress(
		ctx,
		&milvuspb.GetLoadingProgressRequest{CollectionName: parameters.CollectionName},
	)
	return returnData(object{"loadState": response.State.String(), "loadProgress": progress.GetProgress()}, err)
}

func (c *call) getStatistics(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	response, err := c.server.GetCollectionStatistics(
		ctx,
		&milvuspb.GetCollectionStatisticsRequest{CollectionName: parameters.CollectionName},
	)
	return returnData(object{"rowCount": json.Number(findValue(response.GetStats(), "row_count"))}, err)
}

func findValue(pairs []*commonpb.KeyValuePair, key string) string {
	for _, pair := range pairs {
		if pair.Key == key {
			return pair.Value
		}
	}
	return ""
}

func (c *call) flushCollection(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	return returnEmpty(
		c.server.Flush(ctx, &milvuspb.FlushRequest{CollectionNames: []string{parameters.CollectionName}}),
	)
}

type compactParameters struct {
	CollectionName string
	IsClustering   bool
}

func (c *call) compactCollection(ctx context.Context, parameters *compactParameters) (memberWriter, error) {
	response, err := c.server.ManualCompaction(
		ctx,
		&milvuspb.ManualCompactionRequest{CollectionName: parameters.CollectionName},
	)
	return returnData(object{"compactionID": response.GetCompactionID()}, err)
}

// compactionStateParameters has the ID under the name of the Milvus manual, and under that of the Node SDK.
type compactionStateParameters struct{ JobID, CompactionID int64 }

func (c *call) getCompactionState(ctx context.Context, parameters *compactionStateParameters) (memberWriter, error) {
	compactionID := cmp.Or(parameters.JobID, parameters.CompactionID)
	response, err := c.server.GetCompactionState(ctx, &milvuspb.GetCompactionStateRequest{CompactionID: compactionID})
	return returnData(object{
		"compactionID": compactionID, "state": response.GetState().String(), "timeoutPlanNumber": 0,
		"executingPlanNumber": response.GetExecutingPlanNo(), "completedPlanNumber": response.GetCompletedPlanNo(),
	}, err)
}

type indexParameters struct{ CollectionName, IndexName string }

func (c *call) describeIndexes(ctx context.Context, parameters *indexParameters) ([]object, error) {
	response, err := c.server.DescribeIndex(
		ctx,
		&milvuspb.DescribeIndexRequest{CollectionName: parameters.CollectionName, IndexName: parameters.IndexName},
	)
	indexes := []object{}
	for _, index := range response.GetIndexDescriptions() {
		indexes = append(indexes, object{
			"indexName":   index.IndexName,
			"fieldName":   index.FieldName,
			"indexState":  index.State.String(),
			"failReason":  "",
			"indexType":   findValue(index.Params, "index_type"),
			"metricType":  findValue(index.Params, "metric_type"),
			"totalRows":   index.TotalRows,
			"indexedRows": index.IndexedRows,
			"pendingRows": index.PendingIndexRows,
		})
	}
	return indexes, err
}

func (c *call) describeIndex(ctx context.Context, parameters *indexParameters) (memberWriter, error) {
	return returnData(c.describeIndexes(ctx, parameters))
}

func (c *call) listIndexes(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	response, err := c.server.DescribeIndex(
		ctx,
		&milvuspb.DescribeIndexRequest{CollectionName: parameters.CollectionName},
	)
	if errors.Is(err, milvusapi.ErrIndexNotFound) {
		err = nil
	}
	var names []string
	for _, index := range response.GetIndexDescriptions() {
		names = append(names, index.IndexName)
	}
	return returnNames(names, err)
}

func (c *call) dropIndex(ctx context.Context, parameters *indexParameters) (memberWriter, error) {
	if parameters.IndexName == "" {
		return nil, newInvalidError("indexName is required")
	}
	return returnEmpty(
		c.server.DropIndex(
			ctx,
			&milvuspb.DropIndexRequest{CollectionName: parameters.CollectionName, IndexName: parameters.IndexName},
		),
	)
}

type aliasParameters struct{ CollectionName, AliasName string }

func (c *call) createAlias(ctx context.Context, parameters *aliasParameters) (memberWriter, error) {
	return returnEmpty(
		c.server.CreateAlias(
			ctx,
			&milvuspb.CreateAliasRequest{CollectionName: parameters.CollectionName, Alias: parameters.AliasName},
		),
	)
}

func (c *call) alterAlias(ctx context.Context, parameters *aliasParameters) (memberWriter, error) {
	return returnEmpty(
		c.server.AlterAlias(
			ctx,
			&milvuspb.AlterAliasRequest{CollectionName: parameters.CollectionName, Alias: parameters.AliasName},
		),
	)
}

func (c *call) dropAlias(ctx context.Context, parameters *aliasParameters) (memberWriter, error) {
	if parameters.CollectionName != "" {
		target, err := c.server.DescribeAlias(ctx, &milvuspb.DescribeAliasRequest{Alias: parameters.AliasName})
		name := catalog.QualifyName(catalog.ParseDatabaseName(target.GetDbName()), target.GetCollection())
		if err == nil && name != parameters.CollectionName {
			err = newInvalidError("alias %q names %q, but collectionName is %.255q",
				parameters.AliasName, name, parameters.CollectionName)
		}
		if err != nil && !errors.Is(err, milvusapi.ErrAliasNotFound) {
			return nil, err
		}
	}
	return returnEmpty(c.server.DropAlias(ctx, &milvuspb.DropAliasRequest{Alias: parameters.AliasName}))
}

func (c *call) describeAlias(ctx context.Context, parameters *aliasParameters) (memberWriter, error) {
	response, err := c.server.DescribeAlias(ctx, &milvuspb.DescribeAliasRequest{Alias: parameters.AliasName})
	return returnData(
		object{
			"dbName":         response.GetDbName(),
			"collectionName": response.GetCollection(),
			"aliasName":      response.GetAlias(),
		},
		err,
	)
}

func (c *call) listAliases(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	response, err := c.server.ListAliases(ctx, &milvuspb.ListAliasesRequest{CollectionName: parameters.CollectionName})
	return returnNames(response.GetAliases(), err)
}
