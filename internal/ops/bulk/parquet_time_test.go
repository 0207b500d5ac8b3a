package bulk

import (
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/stretchr/testify/require"
)

func TestParquetTimeKeepsItsValueOrIsRefused(t *testing.T) {
	types, integer := arrow.FixedWidthTypes, arrow.PrimitiveTypes.Int64
	for _, test := range []struct {
		dataType                       arrow.DataType
		value, expected, expectedError string
	}{
		{dataType: types.Time64us, value: "0", expected: `"00:00:00.000000"`},
		{dataType: types.Time64us, value: "86399999999", expected: `"23:59:59.999999"`},
		{dataType: types.Time32ms, value: "86400000", expected: `"24:00:00.000"`},
		{dataType: types.Time64us, value: "86400000000", expected: `"24:00:00.000000"`},
		{dataType: types.Time64ns, value: "86400000000000", expected: `"24:00:00.000000000"`},
		{dataType: arrow.ListOf(types.Time64us), value: "[86400000000]", expected: `["24:00:00.000000"]`},
		{
			dataType: arrow.MapOf(types.Time64us, integer), value: `[{"key": 86400000000, "value": 1}]`,
			expected: `{"24:00:00.000000":1}`,
		},
		{
			dataType: arrow.MapOf(arrow.ListOf(types.Time64us), integer), value: `[{"key": [86400000000], "value": 1}]`,
			expected: `{"[\"24:00:00.000000\"]":1}`,
		},
		{dataType: types.Time64us, value: "86400000001", expectedError: "outside 00:00:00 to 24:00:00"},
		{dataType: types.Time32ms, value: "-1", expectedError: "outside 00:00:00 to 24:00:00"},
		{
			dataType: arrow.MapOf(types.Date32, integer), value: `[{"key": 2147483647, "value": 1}]`,
			expectedError: "outside the years",
		},
	} {
		t.Run(test.value, func(t *testing.T) {
			rows, service := `[{"id": 1, "vector": [1], "value": `+test.value+`}]`, &memoryService{}
			err := service.importFile(t, writeParquet(t, arrow.Field{Type: test.dataType}, rows))
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.JSONEq(t, `{"id":1,"vector":[1.0],"value":`+test.expected+`}`, service.exportText(t))
		})
	}
}
