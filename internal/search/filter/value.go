package filter

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/jsonvalue"
)

const (
	operatorLiteral     = seguepb.FilterOperator_FILTER_OPERATOR_LITERAL
	operatorField       = seguepb.FilterOperator_FILTER_OPERATOR_FIELD
	operatorAnd         = seguepb.FilterOperator_FILTER_OPERATOR_AND
	operatorOr          = seguepb.FilterOperator_FILTER_OPERATOR_OR
	operatorNot         = seguepb.FilterOperator_FILTER_OPERATOR_NOT
	operatorIn          = seguepb.FilterOperator_FILTER_OPERATOR_IN
	operatorTextMatch   = seguepb.FilterOperator_FILTER_OPERATOR_TEXT_MATCH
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
	form numberForm
	bits int64
	// text is a string, or the JSON text of an array or object. See also makeFloatLiteral.
	text string
}

func makeString(text string) value { return value{kind: kindString, text: text} }

func makeBoolean(boolean bool) value {
	if boolean {
		return value{kind: kindBoolean, bits: 1}
	}
	return value{kind: kindBoolean}
}

// viewString returns data as a string without copying. The bytes must not change.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// compareValues orders by kind and then by value.
func compareValues(left, right value) int {
	switch {
	case left.kind != right.kind:
		return cmp.Compare(left.kind, right.kind)
	case left.kind > kindNumber:
		return strings.Compare(left.text, right.text)
	case left.form == formSigned && right.form == formSigned:
		return cmp.Compare(left.bits, right.bits)
	}
	return compareNumbers(left, right)
}

// equalValues compares arrays element by element. An object equals nothing at depth 0. Beyond MaxDepth, arrays and
// objects are compared as text.
func equalValues(left, right value, depth int) bool {
	if left.kind != right.kind || left.kind < kindArray || depth > MaxDepth {
		return compareValues(left, right) == 0
	}
	if left.kind == kindObject {
		return depth > 0 && maps.EqualFunc(left.collectMembers(), right.collectMembers(), func(left, right value) bool {
			return equalValues(left, right, depth+1)
		})
	}
	if left.form == formFloat32 || right.form == formFloat32 {
		left.form, right.form = formFloat32, formFloat32
	}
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
		return visit(convertJSON(&element, v.form))
	})
}

// collectMembers returns the last value of each key of an object.
func (v value) collectMembers() map[string]value {
	members := map[string]value{}
	gjson.Parse(v.text).ForEach(func(key, member gjson.Result) bool {
		members[key.Str] = convertJSON(&member, v.form)
		return true
	})
	return members
}

func convertJSON(result *gjson.Result, form numberForm) value {
	switch result.Type {
	case gjson.True, gjson.False:
		return makeBoolean(result.Type == gjson.True)
	case gjson.String:
		return makeString(result.Str)
	case gjson.Number:
		return convertJSONNumber(result.Raw, result.Num, form)
	case gjson.JSON:
		if result.IsArray() {
			return value{kind: kindArray, form: form, text: result.Raw}
		}
		return value{kind: kindObject, text: result.Raw}
	}
	return value{}
}

// extractJSON returns the value at path in document, or null.
func extractJSON(document string, path []*seguepb.PathStep, form numberForm) value {
	found := findJSON(document, path)
	return convertJSON(&found, form)
}

// findJSON is extractJSON without the conversion.
func findJSON(document string, path []*seguepb.PathStep) gjson.Result {
	current := gjson.Parse(document)
	for _, step := range path {
		switch byKey := step.GetKey() != nil; {
		case byKey && current.IsObject():
			current = findMember(&current, viewString(step.GetKey()))
		case !byKey && current.IsArray():
			current = findElement(&current, step.GetIndex())
		default:
			return gjson.Result{}
		}
	}
	return current
}

// findMember returns the last value of a key, as the parsers of clients do. A write cannot repeat a key, but a
// stored row can.
func findMember(object *gjson.Result, name string) (found gjson.Result) {
	object.ForEach(func(key, member gjson.Result) bool {
		if key.Str != name {
			return true
		}
		found = member
		rest := object.Raw[min(member.Index-object.Index+len(member.Raw), len(object.Raw)):]
		// The key can occur again only with the same characters or with an escape.
		return strings.Contains(rest, name) || strings.IndexByte(rest, '\\') >= 0
	})
	return found
}

func findElement(array *gjson.Result, index uint32) (found gjson.Result) {
	array.ForEach(func(_, element gjson.Result) bool {
		if index == 0 {
			found = element
			return false
		}
		index--
		return true
	})
	return found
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
			text = jsonvalue.AppendString(text, element.text)
		case element.kind != kindNumber && element.text != "" || element.getMidpointText() != "":
			text = append(text, element.text...)
		case element.form == formUnsigned:
			text = strconv.AppendUint(text, uint64(element.bits), 10)
		case element.form == formFloat:
			text = strconv.AppendFloat(text, element.toFloat(), 'e', -1, 64)
		default:
			text = strconv.AppendInt(text, element.bits, 10)
		}
	}
	return value{kind: kindArray, text: string(append(text, ']'))}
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
		case v.form == formUnsigned:
			set.UnsignedIntegers = append(set.UnsignedIntegers, uint64(v.bits))
		case v.form == formFloat:
			set.Floats = append(set.Floats, v.toFloat())
		default:
			set.Integers = append(set.Integers, v.bits)
		}
	}
	return set
}

// listValues yields the constants of set, which they alias.
func listValues(set *seguepb.ValueSet) iter.Seq[value] {
	return func(yield func(value) bool) {
		_ = yieldEach(yield, set.GetIntegers(), makeInteger) &&
			yieldEach(yield, set.GetUnsignedIntegers(), makeUnsigned) &&
			yieldEach(yield, set.GetFloats(), makeFloat) &&
			yieldEach(yield, set.GetStrings(), func(text []byte) value { return makeString(viewString(text)) }) &&
			yieldEach(yield, set.GetBooleans(), makeBoolean) &&
			yieldEach(
				yield,
				set.GetArrays(),
				func(text []byte) value { return value{kind: kindArray, text: viewString(text)} },
			)
	}
}

// yieldEach omits a NaN.
func yieldEach[Element any](yield func(value) bool, elements []Element, convert func(Element) value) bool {
	for _, element := range elements {
		if constant := convert(element); constant.kind != kindNull && !yield(constant) {
			return false
		}
	}
	return true
}

func decodeValues(set *seguepb.ValueSet) []value {
	values := make([]value, 0, len(set.GetIntegers())+len(set.GetFloats())+len(set.GetStrings()))
	return slices.AppendSeq(values, listValues(set))
}
