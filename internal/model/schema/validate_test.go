package schema

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

func TestCheckRowsReturnsTheLowestInvalidRowOfAnyField(t *testing.T) {
	collection := &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: TypeString, MaxLength: 1, PrimaryKey: true},
		{Id: 101, Name: "$meta", Type: TypeJSON, Dynamic: true},
	}}
	for text, expected := range map[string]string{
		`{"a":1,"\u0061":2}`:   `field "$meta": row 1: the JSON key "a" occurs twice`,
		`{"a":"\ude00"}`:       `field "$meta": row 1: the escape \ude00 is an unpaired surrogate, which is not valid Unicode`,
		`{"\u0069d":1}`:        `field "$meta": row 1: the dynamic key "id" is the name of a field`,
		`{} {}`:                `field "$meta": row 1: the value is not valid JSON`,
		`{"a":"\ud83d\ude00"}`: `field "id": row 2: the string has 2 bytes, and max_length is 1`,
	} {
		rows := NewBatch(collection)
		for _, row := range [][2]string{{"a", "{}"}, {"b", text}, {"cc", "["}} {
			rows[0].Append([]byte(row[0]))
			rows[1].Append([]byte(row[1]))
		}
		require.EqualError(t, CheckRows(collection, rows), expected)
	}
}

func TestCheckValueRefusesJSONThatAnSDKCannotParse(t *testing.T) {
	makeNestedArray := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	field := &seguepb.Field{Type: TypeJSON}
	checkText := func(text string) error {
		values := NewColumn(field)
		values.Append([]byte(text))
		return CheckValue(field, &values, 0)
	}
	for _, text := range []string{`1e400`, `{"a\\":[true,-1.8E+308]}`, "2" + strings.Repeat("0", 308)} {
		require.ErrorContains(t, checkText(text), "is outside the range of Double", text)
	}
	for _, text := range []string{makeNestedArray(256), `{"key":` + makeNestedArray(255) + "}", makeNestedArray(513)} {
		require.ErrorContains(t, checkText(text), "more than 255 levels")
	}
	for _, text := range []string{
		`[1e-400,0e999,-1.7976931348623157e308,false]`, `{"1e400":"\"1e400"}`, "1" + strings.Repeat("0", 308),
		"[" + makeNestedArray(254) + "," + makeNestedArray(254) + "]", `"` + makeNestedArray(513) + `"`,
	} {
		require.NoError(t, checkText(text), text)
	}
}

func TestCheckVectorRefusesOnlyWhatOverflows(t *testing.T) {
	require.NoError(t, CheckVector([]float32{0, 0}))
	require.NoError(t, CheckVector([]float32{1e-45, 9.9e14}))
	require.ErrorContains(t, CheckVector([]float32{8e14, -8e14}), "the vector's norm is 1.13e+15")
	require.ErrorContains(t, CheckVector([]float32{math.MaxFloat32, 1}), "the vector's norm is 3.4e+38")
	require.ErrorContains(t, CheckVector([]float32{1, float32(math.NaN())}), "component 1 is NaN")
}

func TestFormatArrayWritesEachFloatAsAFloat(t *testing.T) {
	field := &seguepb.Field{Type: TypeArray, ElementType: TypeDouble, MaxCapacity: 4}
	elements := &column.Column{Width: 8, Data: column.Cast[byte]([]float64{5, math.Copysign(0, -1), 1 << 62})}
	text, err := FormatArray(field, elements)
	require.NoError(t, err)
	require.Equal(t, "[5.0,-0.0,4.611686018427388e+18]", string(text))
	elements.AppendFloat64(math.Inf(1))
	_, err = FormatArray(field, elements)
	require.ErrorContains(t, err, "element 3: the value is +Inf")
}
