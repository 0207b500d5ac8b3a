package filter

import (
	"cmp"
	"math"
	"math/big"
	"strconv"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/jsonvalue"
)

// numberForm is the meaning of the bits of a number. In an array, it is the type to which its numbers are converted.
type numberForm uint8

const (
	// formSigned is an int64. The numbers of an array keep the form of their text.
	formSigned numberForm = iota
	// formUnsigned is a uint64 above every int64.
	formUnsigned
	formFloat
	// formFloat32 occurs only in arrays.
	formFloat32
)

func makeInteger(integer int64) value { return value{kind: kindNumber, bits: integer} }

func makeUnsigned(integer uint64) value {
	if integer <= math.MaxInt64 {
		return makeInteger(int64(integer))
	}
	return value{kind: kindNumber, form: formUnsigned, bits: int64(integer)}
}

func makeFloat(float float64) value {
	if math.IsNaN(float) {
		return value{}
	}
	return value{kind: kindNumber, form: formFloat, bits: int64(math.Float64bits(float))}
}

// convertJSONNumber returns the number with the given text, whose nearest float64 is float.
func convertJSONNumber(text string, float float64, form numberForm) value {
	switch {
	case form == formFloat32:
		// Rounding float again would be wrong for 7.038531e-26.
		if rounded, err := strconv.ParseFloat(text, 32); err == nil {
			return makeFloat(rounded)
		}
	case form == formSigned && jsonvalue.IsInteger(text):
		if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
			return makeInteger(integer)
		}
		if integer, err := strconv.ParseUint(text, 10, 64); err == nil {
			return makeUnsigned(integer)
		}
	}
	return makeFloat(float)
}

func (v value) toFloat() float64 {
	switch v.form {
	case formSigned:
		return float64(v.bits)
	case formUnsigned:
		return float64(uint64(v.bits))
	}
	return math.Float64frombits(uint64(v.bits))
}

func (v value) toBigInteger() *big.Int {
	if v.form == formUnsigned {
		return new(big.Int).SetUint64(uint64(v.bits))
	}
	return big.NewInt(v.bits)
}

// normalize returns a number that equals a 64-bit integer as an integer, so that equal numbers are identical.
func (v value) normalize() value {
	if v.kind != kindNumber || v.form != formFloat {
		return v
	}
	switch float := v.toFloat(); {
	case float < -(1<<63) || float >= 1<<64 || float != math.Trunc(float):
		return makeFloat(float)
	case float < 0:
		return makeInteger(int64(float))
	default:
		return makeUnsigned(uint64(float))
	}
}

// compareNumbers compares the exact values.
func compareNumbers(left, right value) int {
	if left.form == formFloat || right.form == formFloat {
		if order := cmp.Compare(left.toFloat(), right.toFloat()); order != 0 || left.form == right.form {
			return order
		}
		// The integer rounds to the float, so the float is a 64-bit integer or 2^64. The forms are then in ascending order.
		left, right = left.normalize(), right.normalize()
	}
	if left.form != right.form {
		return cmp.Compare(left.form, right.form)
	}
	return cmp.Compare(left.bits, right.bits)
}

// calculate applies an arithmetic operator. The result is null if an operand is not a number, for a
// zero divisor, and on overflow.
func calculate(operator seguepb.FilterOperator, left, right value) value {
	switch {
	case left.kind != kindNumber || right.kind != kindNumber:
		return value{}
	case left.form == formFloat || right.form == formFloat || operator == operatorPower:
		return calculateFloats(operator, left.toFloat(), right.toFloat())
	case left.form == formSigned && right.form == formSigned:
		return calculateIntegers(operator, left.bits, right.bits)
	}
	return calculateBigIntegers(operator, left.toBigInteger(), right.toBigInteger())
}

func calculateFloats(operator seguepb.FilterOperator, x, y float64) value {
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

// calculateBigIntegers modifies x. Its result may be an int64 or a uint64.
func calculateBigIntegers(operator seguepb.FilterOperator, x, y *big.Int) value {
	switch {
	case operator == operatorAdd:
		x.Add(x, y)
	case operator == operatorSubtract:
		x.Sub(x, y)
	case operator == operatorMultiply:
		x.Mul(x, y)
	case y.Sign() == 0:
		return value{}
	case operator == operatorDivide:
		x.Quo(x, y)
	default:
		x.Rem(x, y)
	}
	switch {
	case x.IsInt64():
		return makeInteger(x.Int64())
	case x.IsUint64():
		return makeUnsigned(x.Uint64())
	}
	return value{}
}
