package filter

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// The primary key is not the first field, so that schema order differs from column order.
var testSchema = &seguepb.Schema{Fields: []*seguepb.Field{
	{Id: 100, Name: "age", Type: seguepb.DataType_DATA_TYPE_INT32, Nullable: true},
	{Id: 101, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
	{Id: 102, Name: "price", Type: seguepb.DataType_DATA_TYPE_DOUBLE, Nullable: true},
	{Id: 103, Name: "ratio", Type: seguepb.DataType_DATA_TYPE_FLOAT, Nullable: true},
	{Id: 104, Name: "name", Type: seguepb.DataType_DATA_TYPE_STRING, Nullable: true},
	{Id: 105, Name: "flag", Type: seguepb.DataType_DATA_TYPE_BOOL, Nullable: true},
	{
		Id:          106,
		Name:        "tags",
		Type:        seguepb.DataType_DATA_TYPE_ARRAY,
		ElementType: seguepb.DataType_DATA_TYPE_INT64,
		Nullable:    true,
	},
	{
		Id:          107,
		Name:        "weights",
		Type:        seguepb.DataType_DATA_TYPE_ARRAY,
		ElementType: seguepb.DataType_DATA_TYPE_FLOAT,
		Nullable:    true,
	},
	{Id: 108, Name: "document", Type: seguepb.DataType_DATA_TYPE_JSON, Nullable: true},
	{Id: 109, Name: "$meta", Type: seguepb.DataType_DATA_TYPE_JSON, Dynamic: true, Nullable: true},
	{Id: 110, Name: "vector", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: 2},
	{
		Id:          111,
		Name:        "sizes",
		Type:        seguepb.DataType_DATA_TYPE_ARRAY,
		ElementType: seguepb.DataType_DATA_TYPE_DOUBLE,
		Nullable:    true,
	},
}}

// testRow maps a field name to its value. An absent name is null.
type testRow map[string]any

func makeTable(t testing.TB, rows []testRow) *Table {
	columns := schema.NewBatch(testSchema)
	for index := range columns {
		values := &columns[index]
		field := schema.FindField(testSchema, values.FieldID)
		for _, row := range rows {
			cell := row[field.GetName()]
			if cell != nil && getKind(field.GetType()) >= kindArray {
				text, err := json.Marshal(cell)
				require.NoError(t, err)
				cell = string(text)
			}
			switch typed := cell.(type) {
			case nil:
				values.AppendNull()
			case int:
				values.AppendInt64(int64(typed))
			case float64:
				values.AppendFloat64(typed)
			case string:
				values.Append([]byte(typed))
			case bool:
				values.Append([]byte{byte(makeBoolean(typed).bits)})
			}
		}
	}
	return &Table{Columns: columns, Indexes: &Indexes{}}
}

// compileText passes the expression through its wire form, as a proxy and a query node do.
func compileText(t testing.TB, text string, templates map[string]any) *Program {
	expression, err := Parse(testSchema, text, templates)
	require.NoError(t, err, text)
	if expression == nil {
		return nil
	}
	encoded, err := proto.Marshal(expression)
	require.NoError(t, err, text)
	decoded := &seguepb.Expression{}
	require.NoError(t, proto.Unmarshal(encoded, decoded))
	program, err := Compile(testSchema, decoded)
	require.NoError(t, err, text)
	return program
}

func selectRows(program *Program, table *Table) []uint32 {
	var selection Selection
	selection.Bind(program, table, table.Columns.Len(), nil)
	rows := selection.AppendRows([]uint32{})
	slices.Sort(rows)
	return rows
}

func buildIndexes(program *Program, table *Table) {
	for _, target := range program.AppendIndexTargets(nil) {
		if table.CountIndexedRows(target) == 0 {
			table.BuildIndex(target, nil)
		}
	}
}

func pickOne[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}
