package rest

import (
	"context"
	"reflect"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// listNameFields returns the indexes of the parameters of method that name a collection or an alias of the selected
// database.
func listNameFields(method string, parameters reflect.Type) (indexes [][]int) {
	for _, name := range []string{"CollectionName", "AliasName"} {
		if field, isDeclared := parameters.FieldByName(name); isDeclared && !milvusapi.IsClusterMethod(method) {
			indexes = append(indexes, field.Index)
		}
	}
	return indexes
}

// qualifyNames replaces the nameFields of the struct that parameters points to.
func (c *call) qualifyNames(ctx context.Context, parameters any, nameFields [][]int) error {
	for _, index := range nameFields {
		field := reflect.ValueOf(parameters).Elem().FieldByIndex(index)
		qualified, err := c.server.QualifyName(ctx, field.String())
		if err != nil {
			return err
		}
		field.SetString(qualified)
	}
	return nil
}

func (c *call) listDatabases(ctx context.Context, _ *struct{}) (memberWriter, error) {
	response, err := c.server.ListDatabases(ctx, &milvuspb.ListDatabasesRequest{})
	return returnNames(response.GetDbNames(), err)
}

func (c *call) describeDatabase(ctx context.Context, _ *struct{}) (memberWriter, error) {
	response, err := c.server.DescribeDatabase(ctx, &milvuspb.DescribeDatabaseRequest{})
	properties := []object{}
	for _, pair := range response.GetProperties() {
		properties = append(properties, object{"key": pair.GetKey(), "value": pair.GetValue()})
	}
	return returnData(object{"dbName": response.GetDbName(), "dbID": response.GetDbID(), "properties": properties}, err)
}

func (c *call) createDatabase(ctx context.Context, parameters *struct{ Properties jsonValues }) (memberWriter, error) {
	request := &milvuspb.CreateDatabaseRequest{DbName: c.databaseName, Properties: parameters.Properties.listPairs()}
	return returnEmpty(c.server.CreateDatabase(ctx, request))
}

func (c *call) alterDatabase(ctx context.Context, parameters *struct{ Properties jsonValues }) (memberWriter, error) {
	request := &milvuspb.AlterDatabaseRequest{Properties: parameters.Properties.listPairs()}
	return returnEmpty(c.server.AlterDatabase(ctx, request))
}

func (c *call) dropDatabaseProperties(
	ctx context.Context, parameters *struct{ PropertyKeys []string },
) (memberWriter, error) {
	return returnEmpty(c.server.AlterDatabase(ctx, &milvuspb.AlterDatabaseRequest{DeleteKeys: parameters.PropertyKeys}))
}

func (c *call) dropDatabase(ctx context.Context, _ *struct{}) (memberWriter, error) {
	return returnEmpty(c.server.DropDatabase(ctx, &milvuspb.DropDatabaseRequest{DbName: c.databaseName}))
}
