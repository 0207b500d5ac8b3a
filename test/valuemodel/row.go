package valuemodel

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
)

// Field is a nullable field beside the key "id" and the two-dimensional "vector".
type Field struct {
	Name string
	// Type is the Milvus name of the field's type, or of its elements if IsArray is set.
	Type    string
	IsArray bool
}

// ListFields returns a field of each type, and an array of each element type.
func ListFields() []Field {
	fields := []Field{{"document", "JSON", false}}
	for _, name := range []string{"Int64", "Double", "VarChar", "Float", "Bool", "Int8", "Int16", "Int32"} {
		fields = append(
			fields,
			Field{strings.ToLower(name), name, false},
			Field{strings.ToLower(name) + "s", name, true},
		)
	}
	return fields
}

// DynamicKeys are the undeclared keys that a row can have.
var DynamicKeys = []string{"first", "second"}

// Row maps the name of a field or a dynamic key to its value. It omits a null field.
type Row = map[string]any

// NormalizeRow converts a row that was parsed from JSON: it gives numbers the type of their field, and omits nulls.
func NormalizeRow(row Row) Row {
	for _, field := range append(ListFields(), Field{"vector", "Float", true}) {
		switch {
		case row[field.Name] == nil:
			delete(row, field.Name)
		case field.Type == "Double":
			row[field.Name] = mapLeaves(row[field.Name], convertToFloat)
		case field.Type == "Float":
			row[field.Name] = mapLeaves(row[field.Name], roundToFloat32)
		}
	}
	return row
}

// Generator draws values from small sets of boundary cases, so that constants often equal stored values.
type Generator struct {
	*rand.Rand
	// HasStringKeys selects the type of the key.
	HasStringKeys bool
	templates     map[string]any
}

// NewGenerator returns a generator of every 64-bit integer. An odd seed has string keys.
func NewGenerator(seed uint64) *Generator {
	return &Generator{Rand: rand.New(rand.NewPCG(seed, 0)), HasStringKeys: seed%2 == 1}
}

func pickOne[Element any](g *Generator, elements ...Element) Element {
	return elements[g.IntN(len(elements))]
}

// generateInteger returns a value in [-2^negativeBits, 2^positiveBits).
func (g *Generator) generateInteger(negativeBits, positiveBits int) *big.Int {
	makePower := func(exponent int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(exponent)) }
	for {
		integer := big.NewInt(g.Int64N(12) - 3)
		if g.IntN(3) == 0 {
			power := makePower(pickOne(g, 24, 53, 62, 63, negativeBits, positiveBits))
			integer.Add(power, big.NewInt(g.Int64N(3)-1)).Mul(integer, big.NewInt(pickOne[int64](g, 1, 1, -1)))
		}
		if integer.Cmp(makePower(positiveBits)) < 0 && new(big.Int).Neg(integer).Cmp(makePower(negativeBits)) <= 0 {
			return integer
		}
	}
}

func (g *Generator) generateFloat() float64 {
	return pickOne(g,
		convertToFloat(g.generateInteger(63, 64)).(float64), float64(g.IntN(24)-6)/2, float64(g.IntN(24)-6)/2,
		pickOne(g, 0.1, 0.1+0x1p-56, math.Copysign(0, -1), 5e-324, 1e21, math.MaxFloat32, -1e300))
}

func (g *Generator) generateString() string {
	text := ""
	for range g.IntN(3) {
		text += pickOne(g, "a", "a", "b", "1", pickOne(g, "é", "😀", "\ufffd", "\u2028", `"`, `\`, "<", "\n", "\x00"))
	}
	return text
}

// generateScalar returns a value of a Milvus type. For JSON it is a boolean, a number or a string.
func (g *Generator) generateScalar(typeName string) any {
	switch typeName {
	case "Bool":
		return g.IntN(2) == 0
	case "Float":
		return roundToFloat32(max(g.generateFloat(), -math.MaxFloat32))
	case "Double":
		return g.generateFloat()
	case "VarChar":
		return g.generateString()
	case "JSON":
		return pickOne(g, g.generateScalar("Bool"), g.generateScalar("VarChar"), g.generateNumber(), g.generateNumber())
	}
	bitCount := map[string]int{"Int8": 7, "Int16": 15, "Int32": 31, "Int64": 63}[typeName]
	return g.generateInteger(bitCount, bitCount)
}

func (g *Generator) generateNumber() any {
	return pickOne[any](g, g.generateInteger(63, 64), g.generateFloat())
}

func (g *Generator) generateList(generateElement func() any) []any {
	elements := []any{}
	for range g.IntN(pickOne(g, 3, 3, 13)) {
		elements = append(elements, generateElement())
	}
	return elements
}

func (g *Generator) generateJSON(depth int) any {
	switch choice := g.IntN(4 + depth*2); {
	case g.IntN(12) == 0:
		return nil
	case choice < 4:
		return g.generateScalar("JSON")
	case choice%2 == 0:
		return g.generateList(func() any { return g.generateJSON(0) })
	}
	return map[string]any{"a": g.generateJSON(depth - 1), pickOne(g, "é", "b"): g.generateJSON(depth - 1)}
}

// MakeKey returns the key with a number. Keys have the order of their numbers, which are below 10^6.
func (g *Generator) MakeKey(number int) any {
	if g.HasStringKeys {
		return fmt.Sprintf("😀\"%06d", number)
	}
	return big.NewInt(math.MaxInt64 - 1e6 + int64(number))
}

// GenerateRow returns a row whose key has the given number.
func (g *Generator) GenerateRow(number int) Row {
	row := Row{"id": g.MakeKey(number), "vector": []any{float64(g.Float32()), float64(g.Float32())}}
	for _, field := range ListFields() {
		switch {
		case g.IntN(10) == 0:
		case field.Type == "JSON":
			row[field.Name] = pickOne[any](
				g,
				g.generateJSON(1),
				map[string]any{"a": g.generateJSON(1), "é": g.generateJSON(1)},
			)
		case field.IsArray:
			row[field.Name] = g.generateList(func() any { return g.generateScalar(field.Type) })
		default:
			row[field.Name] = g.generateScalar(field.Type)
		}
	}
	for _, key := range DynamicKeys {
		if g.IntN(10) > 0 {
			row[key] = g.generateJSON(1)
		}
	}
	return NormalizeRow(row)
}

// FormatJSON returns one of the JSON texts of value.
func (g *Generator) FormatJSON(value any) string { return formatValue(value, g.Rand) }

// FormatRow returns a row as one of the JSON objects that a client can write for it.
func (g *Generator) FormatRow(row Row) string {
	texts := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(row)) {
		texts[name] = g.FormatJSON(row[name])
	}
	for _, field := range ListFields() {
		switch text := texts[field.Name]; {
		case g.IntN(2) == 0:
		case text == "" || field.Type == "Double":
			// As in JavaScript, a whole number has no fraction.
			encoded, _ := json.Marshal(row[field.Name])
			texts[field.Name] = string(encoded)
		case field.Type == "JSON" && strings.ContainsAny(text[:1], "[{"):
			texts[field.Name] = g.FormatJSON(text)
		}
	}
	var members []string
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		members = append(members, g.FormatJSON(name)+":"+texts[name])
	}
	return "{" + strings.Join(members, ",") + "}"
}
