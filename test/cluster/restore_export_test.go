package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

const vectorFieldDefinition = `{"name": "vector", "dataType": "FloatVector", "typeParams": [{"key": "dim", "value": "2"}]}`

// exportFixture describes a JSON Lines export. Its strings are JSON, except keyName.
type exportFixture struct {
	keyName, extraFields, properties, indexes string
}

// writeExport returns the path and the text of an export with more rows than its first page.
func writeExport(t *testing.T, fixture exportFixture) (path, text string) {
	for key := range 300 {
		text += fmt.Sprintf(`{%q:%d,"vector":[1.0,2.0]}`+"\n", fixture.keyName, key)
	}
	definition := fmt.Sprintf(`{"schema": {"fields": [{"name": %q, "dataType": "Int64", "isPrimaryKey": true}, %s %s],
		"enableDynamicField": true, "properties": [%s]}, "shard_count": 1, "consistency_level": "Bounded", "indexes": [%s]}`,
		fixture.keyName, fixture.extraFields, vectorFieldDefinition, fixture.properties, fixture.indexes)
	path = filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	require.NoError(t, os.WriteFile(path+".schema.json", []byte(definition), 0o644))
	return path, text
}

func TestExportOfAnyCollectionRestores(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	const vectorIndex = `{"name": "vector", "field": "vector", "parameters": [{"key": "metric_type", "value": "IP"}]}`
	restore := func(t *testing.T, name, path string, flags ...string) string {
		output, err := c.trySeguectl(append([]string{"import", path, "--collection", name, "--create"}, flags...)...)
		require.NoError(t, err, output)
		return output
	}
	queryDefinition := func(name, query string) string {
		_, definition := c.exportRows(name)
		return gjson.Get(definition, query+"|@ugly").Raw
	}

	t.Run("generated index name", func(t *testing.T) {
		path, _ := writeExport(t, exportFixture{
			keyName:     "id",
			extraFields: `{"name": "meta", "dataType": "JSON", "nullable": true},`,
			indexes: `{"name": "meta/color", "field": "meta", "parameters": [{"key": "json_path", "value": "meta['color']"}]},
				{"name": "meta", "field": "meta", "parameters": [{"key": "json_path", "value": "meta['size']"}]},` + vectorIndex,
		})
		restore(t, "paths", path)
		restore(t, "paths", path)
		require.Equal(t, `["meta","meta/color","vector"]`, queryDefinition("paths", "indexes.#.name"))
	})
	t.Run("invalid index", func(t *testing.T) {
		path, _ := writeExport(
			t,
			exportFixture{keyName: "id", indexes: strings.Replace(vectorIndex, "IP", "HAMMING", 1)},
		)
		for range 2 {
			output, err := c.trySeguectl("import", path, "--collection", "invalid", "--create")
			require.Error(t, err, output)
			require.Contains(t, output, "HAMMING")
		}
	})
	t.Run("settings that only fe14de3 accepts", func(t *testing.T) {
		path, _ := writeExport(t, exportFixture{
			keyName: "id",
			extraFields: `{"name": "a", "dataType": "Int64", "nullable": true, "isPartitionKey": true},
				{"name": "true", "dataType": "Int64", "nullable": true, "isPartitionKey": true},`,
			properties: `{"key": "collection.replica.number", "value": "2"}, {"key": "owner", "value": "search"}`,
			indexes: `{"name": "true", "field": "true"}, {"name": "unit", "field": "unit"},
				{"field": "vector", "parameters": [{"key": "typo", "value": "1"},
				{"key": "params", "value": "{\"nlist\": 8, \"nested_typo\": 1}"}]}`,
		})
		output, err := c.trySeguectl("import", path, "--collection", "upgraded", "--create")
		require.Error(t, err)
		require.Contains(t, output, "--rename true=NAME")
		output = restore(t, "upgraded", path, "--rename", "true=b")
		for _, omitted := range []string{`"collection.replica.number"`, `"typo"`, `"nested_typo"`, "partition key"} {
			require.Contains(t, output, omitted)
		}
		require.Equal(t, `["id","a","b","vector"]`, queryDefinition("upgraded", "schema.fields.#.name"))
		require.Equal(t, `["owner"]`, queryDefinition("upgraded", "schema.properties.#.key"))
		require.Equal(t, `["b","unit","vector"]`, queryDefinition("upgraded", "indexes.#.field"))
	})
	t.Run("key named like a keyword", func(t *testing.T) {
		for _, keyName := range []string{"and", "not", "exists"} {
			path, text := writeExport(t, exportFixture{keyName: keyName})
			restore(t, "key_"+keyName, path)
			c.requireRows("key_"+keyName, text)
		}
	})
}
