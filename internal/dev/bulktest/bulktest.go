// Package bulktest writes input files that have every field type, for tests.
package bulktest

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const definitionTemplate = `{"shard_count": 2, "consistency_level": "Strong",
"indexes": [{"name": "by_distance", "field": "vector", "parameters": [{"key": "metric_type", "value": "L2"}]}],
"schema": {"enableDynamicField": true, "description": "every type", "fields": [
	{"name": "vector", "dataType": "FloatVector", "typeParams": [{"key": "dim", "value": "4"}]},
	{"name": "id", "dataType": %q, "isPrimaryKey": true, "autoID": %t, "typeParams": [{"key": "max_length", "value": "32"}]},
	{"name": "extremes", "dataType": "FloatVector", "typeParams": [{"key": "dim", "value": "2"}]},
	{"name": "rank", "dataType": "Int16", "nullable": true, "defaultValue": {"intData": 7}},
	{"name": "flag", "dataType": "Bool", "nullable": true},
	{"name": "tiny", "dataType": "Int8", "nullable": true},
	{"name": "medium", "dataType": "Int32"},
	{"name": "large", "dataType": "Int64", "nullable": true},
	{"name": "single", "dataType": "Float", "nullable": true},
	{"name": "double", "dataType": "Double", "nullable": true},
	{"name": "text", "dataType": "VarChar", "nullable": true, "typeParams": [{"key": "max_length", "value": "16"}]},
	{"name": "document", "dataType": "JSON", "nullable": true},
	{"name": "numbers", "dataType": "Array", "elementType": "Int64", "typeParams": [{"key": "max_capacity", "value": "2"}]},
	{"name": "weights", "dataType": "Array", "elementType": "Float", "nullable": true, "typeParams": [{"key": "max_capacity", "value": "2"}]},
	{"name": "flags", "dataType": "Array", "elementType": "Bool", "nullable": true, "typeParams": [{"key": "max_capacity", "value": "2"}]},
	{"name": "tags", "dataType": "Array", "elementType": "VarChar", "nullable": true,
		"typeParams": [{"key": "max_capacity", "value": "2"}, {"key": "max_length", "value": "8"}]}
]}}`

// fieldValues lists the JSON values of each field. An empty one is an absent key.
var fieldValues = [][]string{
	{"extremes", "[-0.0,1e-45]", "[999999919882240.0,0.1]"},
	{"rank", "7", "-32768"},
	{"flag", "", "true", "false"},
	{"tiny", "", "-128", "127"},
	{"medium", "-2147483648", "5"},
	{"large", "", "-9223372036854775808", "9007199254740993"},
	{"single", "", "-0.0", "1e-45", "0.1"},
	{"double", "", "5e-324", "0.30000000000000004", "1e+300"},
	{"text", "", `""`, `"é\"\n😀"`},
	{"document", "", "null", `{"a": [1.50, 12345678901234567890]}`, `"text"`},
	{"numbers", "[]", "[9223372036854775807,-1]"},
	{"weights", "", "[]", "[0.1,-2.5]"},
	{"flags", "", "[true,false]"},
	{"tags", "", "[]", `["","é"]`},
	{"undeclared", "", "null", `{"b": 1}`},
}

// FormatRow returns a line as an export writes it. Its values depend only on key and version. String
// keys have the order of key.
func FormatRow(key, version int, hasStringKeys bool) string {
	random := rand.New(rand.NewPCG(uint64(key), uint64(version)))
	components := make([]string, 4)
	for index := range components {
		components[index] = strconv.FormatFloat(math.Floor(random.Float64()*4096)+0.5, 'f', 1, 32)
	}
	line := fmt.Sprintf(`{"id":%s,"vector":[%s]`, FormatKey(key, hasStringKeys), strings.Join(components, ","))
	for _, values := range fieldValues {
		if value := values[1+random.IntN(len(values)-1)]; value != "" {
			line += fmt.Sprintf(",%q:%s", values[0], value)
		}
	}
	return line + "}\n"
}

// FormatKey returns a key as a literal of JSON and of a filter.
func FormatKey(key int, hasStringKeys bool) string {
	if hasStringKeys {
		text, _ := json.Marshal(fmt.Sprintf(`é"\%06d`, key))
		return string(text)
	}
	return strconv.Itoa(key - 100)
}

// FormatRows returns the lines of the keys [start, end).
func FormatRows(start, end, version int, hasStringKeys bool) string {
	var text strings.Builder
	for key := start; key < end; key++ {
		text.WriteString(FormatRow(key, version, hasStringKeys))
	}
	return text.String()
}

// WriteFile writes text as a JSON Lines file with a stored schema, and returns its path.
func WriteFile(t testing.TB, text string, hasStringKeys, hasAutoID bool) string {
	path, keyType := filepath.Join(t.TempDir(), "rows.jsonl"), "Int64"
	if hasStringKeys {
		keyType = "VarChar"
	}
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	require.NoError(
		t,
		os.WriteFile(path+".schema.json", fmt.Appendf(nil, definitionTemplate, keyType, hasAutoID), 0o644),
	)
	return path
}

// ReadFile returns the text of a file.
func ReadFile(t testing.TB, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}
