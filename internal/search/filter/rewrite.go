package filter

import (
	"bytes"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// IsAlwaysTrue reports whether expression is absent or the constant true. Parse folds constants,
// so this holds for "1 == 1", "id not in []" and "true or age > 3".
func IsAlwaysTrue(expression *seguepb.Expression) bool {
	return expression == nil ||
		expression.GetOperator() == operatorLiteral && slices.Equal(expression.GetValues().GetBooleans(), []bool{true})
}

// And returns the conjunction of expressions, or nil if each is always true. It modifies none of them.
func And(expressions ...*seguepb.Expression) *seguepb.Expression {
	var operands []*seguepb.Expression
	for _, expression := range expressions {
		operands = appendConjuncts(operands, expression, 0)
	}
	switch len(operands) {
	case 0:
		return nil
	case 1:
		return operands[0]
	}
	return &seguepb.Expression{Operator: operatorAnd, Operands: operands}
}

func appendConjuncts(conjuncts []*seguepb.Expression, expression *seguepb.Expression, depth int) []*seguepb.Expression {
	if IsAlwaysTrue(expression) {
		return conjuncts
	}
	if expression.GetOperator() != operatorAnd || depth > MaxDepth {
		return append(conjuncts, expression)
	}
	for _, child := range expression.GetOperands() {
		conjuncts = appendConjuncts(conjuncts, child, depth+1)
	}
	return conjuncts
}

func makeFieldExpression(field *seguepb.Field) *seguepb.Expression {
	return &seguepb.Expression{Operator: operatorField, FieldId: field.GetId()}
}

// MatchValues returns "field in [values]" for a scalar field and a column with its layout.
func MatchValues(field *seguepb.Field, values *column.Column) *seguepb.Expression {
	source := reference{dataType: field.GetType()}
	constants := make([]value, 0, values.Len())
	for row := range values.Len() {
		if constant := source.load(values, row); constant.kind != kindNull {
			constants = append(constants, constant)
		}
	}
	return makeIn(makeFieldExpression(field), encodeValues(constants...))
}

// MatchGreater returns "field > bound" for a number or string field. The bound is in the column
// encoding of the field's type.
func MatchGreater(field *seguepb.Field, bound []byte) *seguepb.Expression {
	values := schema.NewColumn(field)
	values.Append(bound)
	literal := &seguepb.Expression{Operator: operatorLiteral, Values: MatchValues(field, &values).GetValues()}
	return makeExpression(operatorLess, literal, makeFieldExpression(field))
}

// SplitKeys finds a conjunct of the form "key in [...]" or "key == x" on the primary key. If there
// is one, expression matches the rows that have one of keys and match remainder, which is nil if
// there is no other conjunct. The keys are distinct and ascending.
func SplitKeys(
	collection *seguepb.Schema,
	expression *seguepb.Expression,
) (keys column.Column, remainder *seguepb.Expression, found bool) {
	keyField := schema.FindPrimaryKey(collection)
	var buffer [8]*seguepb.Expression
	conjuncts := appendConjuncts(buffer[:0], expression, 0)
	index := slices.IndexFunc(
		conjuncts,
		func(conjunct *seguepb.Expression) bool { return isKeyList(keyField, conjunct) },
	)
	if index < 0 {
		return column.Column{}, expression, false
	}
	keys = schema.NewColumn(keyField)
	if values := conjuncts[index].GetValues(); keys.Width > 0 {
		integers := slices.Clone(values.GetIntegers())
		for _, float := range values.GetFloats() {
			if number := makeFloat(float).normalize(); number.kind == kindNumber && number.form == formSigned {
				integers = append(integers, number.bits)
			}
		}
		slices.Sort(integers)
		keys.Data = column.Cast[byte](slices.Compact(integers))
	} else {
		texts := slices.Clone(values.GetStrings())
		slices.SortFunc(texts, bytes.Compare)
		for _, text := range slices.CompactFunc(texts, bytes.Equal) {
			keys.Append(text)
		}
	}
	return keys, And(slices.Delete(conjuncts, index, index+1)...), true
}

// RemoveKeyExclusions returns expression without its conjuncts of the form "key not in [...]".
func RemoveKeyExclusions(collection *seguepb.Schema, expression *seguepb.Expression) *seguepb.Expression {
	keyField := schema.FindPrimaryKey(collection)
	return And(slices.DeleteFunc(appendConjuncts(nil, expression, 0), func(conjunct *seguepb.Expression) bool {
		operands := conjunct.GetOperands()
		return conjunct.GetOperator() == operatorNot && len(operands) == 1 && isKeyList(keyField, operands[0])
	})...)
}

func isKeyList(keyField *seguepb.Field, expression *seguepb.Expression) bool {
	operands := expression.GetOperands()
	return expression.GetOperator() == operatorIn && len(operands) == 1 && operands[0].GetOperator() == operatorField &&
		operands[0].GetFieldId() == keyField.GetId() && len(operands[0].GetPath()) == 0
}
