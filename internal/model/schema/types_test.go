package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// Stored columns have these widths.
func TestEveryFieldTypeHasItsRowAndItsWidth(t *testing.T) {
	expectedWidths := map[string]int{
		"Bool":              1,
		"Int8":              8,
		"Int16":             8,
		"Int32":             8,
		"Int64":             8,
		"Float":             8,
		"Double":            8,
		"VarChar":           0,
		"JSON":              0,
		"Array":             0,
		"FloatVector":       12,
		"SparseFloatVector": 0,
		"Float16Vector":     6,
		"BFloat16Vector":    6,
	}
	widths := map[string]int{}
	for number := 1; number < len(seguepb.DataType_name); number++ {
		field := &seguepb.Field{Type: seguepb.DataType(number), Dimension: 3}
		widths[GetTypeProperties(field.GetType()).Name] = NewColumn(field).Width
	}
	require.Equal(t, expectedWidths, widths)
	require.Zero(t, GetTypeProperties(1000))
	require.False(t, IsVector(nil))
}
