package filter

import (
	"cmp"
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	operatorLiteral     = seguepb.FilterOperator_FILTER_OPERATOR_LITERAL
	operatorField       = seguepb.FilterOperator_FILTER_OPERATOR_FIELD
	operatorAnd         = seguepb.FilterOperator_FILTER_OPERATOR_AND
	operatorOr          = seguepb.FilterOperator_FILTER_OPERATOR_OR
	operatorNot         = seguepb.FilterOperator_FILTER_OPERATOR_NOT
	operatorIn          = seguepb.FilterOperator_FILTER_OPERATOR_IN
	operatorLike        = seguepb.FilterOperator_FILTER_OPERATOR_LIKE
	operatorIsNull      = seguepb.FilterOperator_FILTER_OPERATOR_IS_NULL
	operatorContainsAny = seguepb.FilterOperator_FILTER_OPERATOR_CONTAINS_ANY
	operatorContainsAll = seguepb.FilterOperator_FILTER_OPERATOR_CONTAINS_ALL
	operatorArrayLength = seguepb.FilterOperator_FILTER_OPERATOR_ARRAY_LENGTH
	operatorEqual       = seguepb.FilterOperator_FILTER_OPERATOR_EQUAL
	operatorLess        = seguepb.FilterOperator_FILTER_OPERATOR_LESS
	operatorLessEqual   = seguepb.FilterOperator_FILTER_OPERATOR_LESS_EQUAL
	operatorAdd         = seguepb.FilterOperator_FILTER_OPERATOR_ADD
	operatorSubtract    = seguepb.FilterOperator_FILTER_OPERATOR_SUBTRACT
	operatorMultiply    = seguepb.FilterOperator_FILTER_OPERATOR_MULTIPLY
	operatorDivide      = seguepb.FilterOperator_FILTER_OPERATOR_DIVIDE
	operatorModulo      = seguepb.FilterOperator_FILTER_OPERATOR_MODULO
	operatorPower       = seguepb.FilterOperator_FILTER_OPERATOR_POWER
)

// kind is the type of a value. The order of the constants is the order of types in a scalar index.
type kind uint8

const (
	kindNull kind = iota
	kindBoolean
	kindNumber
	kindString
	kindArray
	kindObject
	// kindAny is the static type of a JSON value, whose kind is known only for each row.
	kindAny
)

func (k kind) String() string {
	return [...]string{"null", "boolean", "number", "string", "array", "object", "JSON value"}[k]
}

// value is a constant or a row's value. A number is never NaN. It has four fields and 32 bytes so
// that the compiler keeps it in registers.
type value struct {
	kind kind
	// isFloat marks a number whose bits are a float64, or an array whose elements are float32.
	isFloat bool
	bits    int64
	// text is a string, or the JSON text of an array or object.
	text string
}

func makeInteger(integer int64) value { return value{kind: kindNumber, bits: integer} }
func makeString(text string) value    { return value{kind: kindString, text: text} }

func makeFloat(float float64) value {
	if math.IsNaN(float) {
		return value{}
	}
	return value{kind: kindNumber, isFloat: true, bits: int64(math.Float64bits(float))}
}

func makeBoolean(boolean bool) value {
	if boolean {
		return value{kind: kindBoolean, bits: 1}
	}
	return value{kind: kindBoolean}
}

// viewString returns data as a string without copying. The bytes must not change.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (v value) toFloat() float64 {
	if v.isFloat {
		return math.Float64frombits(uint64(v.bits))
	}
	return float64(v.bits)
}

// normalize returns a number that equals an int64 as an integer, so that equal numbers are identical.
func (v value) normalize() value {
	if v.kind == kindNumber && v.isFloat {
		if float := v.toFloat(); float >= -(1<<63) && float < 1<<63 && float == math.Trunc(float) {
			return makeInteger(int64(float))
		}
	}
	return v
}

// roundToFloat32 rounds a number, or the elements of an array, to the precision of a Float field.
func (v value) roundToFloat32() value {
	switch {
	case v.kind == kindArray:
		v.isFloat = true
	case v.kind == kindNumber && math.Abs(v.toFloat()) < math.MaxFloat32*(1+0x1p-25):
		return makeFloat(float64(float32(v.toFloat())))
	}
	return v
}

// compareValues orders by kind and then by value. An integer and a float are compared exactly.
func compareValues(left, right value) int {
	switch {
	case left.kind != right.kind:
		return cmp.Compare(left.kind, right.kind)
	case left.kind > kindNumber:
		return strings.Compare(left.text, right.text)
	case !left.isFloat && !right.isFloat:
		return cmp.Compare(left.bits, right.bits)
	}
	if order := cmp.Compare(left.toFloat(), right.toFloat()); order != 0 || left.isFloat == right.isFloat {
		return order
	}
	// The integer rounds to the float, so the float is an int64 or 2^63.
	switch left, right = left.normalize(), right.normalize(); {
	case left.isFloat:
		return 1
	case right.isFloat:
		return -1
	}
	return cmp.Compare(left.bits, right.bits)
}

// equalValues compares arrays element by element. An object equals nothing.
func equalValues(left, right value, depth int) bool {
	if left.kind != kindArray || right.kind != kindArray {
		return left.kind != kindObject && compareValues(left, right) == 0
	}
	if depth > MaxDepth {
		return false
	}
	isFloat := left.isFloat || right.isFloat
	left.isFloat, right.isFloat = isFloat, isFloat
	var elements []value
	right.forEachElement(func(element value) bool {
		elements = append(elements, element)
		return true
	})
	count, equal := 0, true
	left.forEachElement(func(element value) bool {
		equal = count < len(elements) && equalValues(element, elements[count], depth+1)
		count++
		return equal
	})
	return equal && count == len(elements)
}

// forEachElement visits the elements of an array until visit returns false.
func (v value) forEachElement(visit func(value) bool) {
	gjson.Parse(v.text).ForEach(func(_, element gjson.Result) bool {
		if v.isFloat {
			return visit(convertJSON(&element).roundToFloat32())
		}
		return visit(convertJSON(&element))
	})
}

func convertJSON(result *gjson.Result) value {
	switch result.Type {
	case gjson.True, gjson.False:
		return makeBoolean(result.Type == gjson.True)
	case gjson.String:
		return makeString(result.Str)
	case gjson.Number:
		if !strings.ContainsAny(result.Raw, ".eE") {
			if integer, err := strconv.ParseInt(result.Raw, 10, 64); err == nil {
				return makeInteger(integer)
			}
		}
		return makeFloat(result.Num)
	case gjson.JSON:
		if result.IsArray() {
			return value{kind: kindArray, text: result.Raw}
		}
		return value{kind: kindObject, text: result.Raw}
	}
	return value{}
}

// extractJSON returns the value at path in document, or null.
func extractJSON(document string, path []*seguepb.PathStep) value {
	current := gjson.Parse(document)
	for _, step := range path {
		byKey := step.GetKey() != nil
		if byKey && !current.IsObject() || !byKey && !current.IsArray() {
			return value{}
		}
		parent, index := current, uint32(0)
		current = gjson.Result{}
		parent.ForEach(func(key, element gjson.Result) bool {
			if byKey && key.Str == viewString(step.GetKey()) || !byKey && index == step.GetIndex() {
				current = element
				return false
			}
			index++
			return true
		})
	}
	return convertJSON(&current)
}

// makeArray returns the array of elements, which are finite constants.
func makeArray(elements []value) value {
	text := []byte{'['}
	for index, element := range elements {
		if index > 0 {
			text = append(text, ',')
		}
		switch {
		case element.kind == kindBoolean:
			text = strconv.AppendBool(text, element.bits != 0)
		case element.kind == kindString:
			quoted, _ := json.Marshal(element.text) // A string always encodes.
			text = append(text, quoted...)
		case element.kind == kindArray:
			text = append(text, element.text...)
		case element.isFloat:
			text = strconv.AppendFloat(text, element.toFloat(), 'e', -1, 64)
		default:
			text = strconv.AppendInt(text, element.bits, 10)
		}
	}
	return value{kind: kindArray, text: string(append(text, ']'))}
}

// calculate applies an arithmetic operator. The result is null if an operand is not a number, for a
// zero divisor, and on overflow.
func calculate(operator seguepb.FilterOperator, left, right value) value {
	if left.kind != kindNumber || right.kind != kindNumber {
		return value{}
	}
	if !left.isFloat && !right.isFloat && operator != operatorPower {
		return calculateIntegers(operator, left.bits, right.bits)
	}
	x, y := left.toFloat(), right.toFloat()
	switch operator {
	case operatorAdd:
		x += y
	case operatorSubtract:
		x -= y
	case operatorMultiply:
		x *= y
	case operatorDivide:
		x /= y
	case operatorModulo:
		x = math.Mod(x, y)
	default:
		x = math.Pow(x, y)
	}
	if math.IsInf(x, 0) {
		return value{}
	}
	return makeFloat(x)
}

func calculateIntegers(operator seguepb.FilterOperator, x, y int64) value {
	switch {
	case operator == operatorAdd && (x+y > x) == (y > 0):
		return makeInteger(x + y)
	case operator == operatorSubtract && (x-y < x) == (y > 0):
		return makeInteger(x - y)
	case operator == operatorMultiply && (x == 0 || x*y/x == y && (x != -1 || y != math.MinInt64)):
		return makeInteger(x * y)
	case operator == operatorDivide && y != 0 && (x != math.MinInt64 || y != -1):
		return makeInteger(x / y)
	case operator == operatorModulo && y != 0:
		return makeInteger(x % y)
	}
	return value{}
}

// encodeValues returns the wire form of constants.
func encodeValues(values ...value) *seguepb.ValueSet {
	set := &seguepb.ValueSet{}
	for _, v := range values {
		switch {
		case v.kind == kindBoolean:
			set.Booleans = append(set.Booleans, v.bits != 0)
		case v.kind == kindString:
			set.Strings = append(set.Strings, []byte(v.text))
		case v.kind == kindArray:
			set.Arrays = append(set.Arrays, []byte(v.text))
		case v.isFloat:
			set.Floats = append(set.Floats, v.toFloat())
		default:
			set.Integers = append(set.Integers, v.bits)
		}
	}
	return set
}

// decodeValues returns the constants of set, which they alias.
func decodeValues(set *seguepb.ValueSet) []value {
	values := make([]value, 0, len(set.GetIntegers())+len(set.GetFloats())+len(set.GetStrings()))
	for _, integer := range set.GetIntegers() {
		values = append(values, makeInteger(integer))
	}
	for _, float := range set.GetFloats() {
		if !math.IsNaN(float) {
			values = append(values, makeFloat(float))
		}
	}
	for _, text := range set.GetStrings() {
		values = append(values, makeString(viewString(text)))
	}
	for _, boolean := range set.GetBooleans() {
		values = append(values, makeBoolean(boolean))
	}
	for _, text := range set.GetArrays() {
		values = append(values, value{kind: kindArray, text: viewString(text)})
	}
	return values
}
