package cluster

import (
	"fmt"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// callShopCollection sends a REST call with members to a collection in the fixture's database.
func (c *testCluster) callShopCollection(name, path, members string) gjson.Result {
	return c.callREST(path, fmt.Sprintf(`{"dbName": "shop", "collectionName": %q, %s}`, name, members))
}

// writeFeatureFixture stores each feature of generation 3 besides text: in a segment, in the log and in a snapshot.
func (c *testCluster) writeFeatureFixture() {
	call := func(path, members string) { c.callShopCollection("items", path, members) }
	insertRow := func(key int, partition, members string) {
		call("entities/insert", fmt.Sprintf(
			`"partitionName": %q, "data": [{"id": %d, "half": [%[2]d, 0.5], "brain": [-2, %[2]d]%s}]`,
			partition,
			key,
			members,
		))
	}
	c.callREST("databases/create", `{"dbName": "shop", "properties": {"database.max.collections": 9}}`)
	call("collections/create", `"consistencyLevel": "Strong", "schema": {"fields": [
		{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
		{"fieldName": "half", "dataType": "Float16Vector", "elementTypeParams": {"dim": 2}},
		{"fieldName": "brain", "dataType": "BFloat16Vector", "elementTypeParams": {"dim": 2}}]},
		"indexParams": [{"fieldName": "half", "metricType": "L2"}, {"fieldName": "brain", "metricType": "IP"}]`)
	call("aliases/create", `"aliasName": "live"`)
	insertRow(1, "_default", "")
	call("collections/flush", `"dbName": "shop"`)
	call("partitions/create", `"partitionName": "kept"`)
	call("partitions/create", `"partitionName": "dropped"`)
	// This is the longest TTL, 100 years.
	call("collections/alter_properties", `"properties": {"collection.ttl.seconds": 3155760000}`)
	insertRow(2, "kept", "")
	insertRow(3, "dropped", "")
	require.NoError(c.t, c.admin.CreateSnapshot(c.ctx, "features", "shop.items"))
	insertRow(4, "kept", "")
	insertRow(5, "dropped", "")
	call("collections/fields/add", `"schema": {"fieldName": "color", "dataType": "VarChar", "nullable": true,
		"defaultValue": "grey", "elementTypeParams": {"max_length": 9}}`)
	insertRow(6, "_default", `, "color": "red"`)
	call("partitions/drop", `"partitionName": "dropped"`)
}

func (c *testCluster) checkFeatureFixture() {
	requireData := func(expected, name, path, members string) {
		require.JSONEq(c.t, expected, c.callShopCollection(name, path, members).Raw)
	}
	requireData(`[{"id": 1, "color": "grey"}, {"id": 2, "color": "grey"}, {"id": 4, "color": "grey"},
		{"id": 6, "color": "red"}]`, "live", "entities/query", `"filter": "id > 0", "outputFields": ["color"]`)
	requireData(`[{"id": 4, "distance": 0}, {"id": 2, "distance": 4}]`, "items", "entities/search",
		`"annsField": "half", "data": [[4, 0.5]], "partitionNames": ["kept"]`)
	requireData(
		`[{"id": 6, "distance": 4}, {"id": 4, "distance": 2}, {"id": 2, "distance": 0}, {"id": 1, "distance": -1}]`,
		"items",
		"entities/search",
		`"annsField": "brain", "data": [[1, 1]]`,
	)
	require.Contains(c.t, c.callShopCollection("items", "collections/describe", `"dbName": "shop"`).Raw, "3155760000")
	require.Contains(c.t, c.callREST("databases/describe", `{"dbName": "shop"}`).Raw, "database.max.collections")
	require.NoError(c.t, c.admin.RestoreSnapshot(c.ctx, "features", "shop.restored"))
	requireData(`[{"id": 3, "half": "AEIAOA==", "brain": "AMBAQA=="}]`, "restored", "entities/query",
		`"filter": "id > 0", "partitionNames": ["dropped"]`)
}
