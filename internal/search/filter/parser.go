// Package filter implements filter expressions (docs/reference/filters.md). A proxy turns text into a
// type-checked seguepb.Expression with Parse. A query node turns that into a Program with Compile,
// once per request, and evaluates it on each segment's Table.
package filter

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/segue-db/segue/api/seguepb"
)

// Limits of one filter.
const (
	// MaxLength bounds the text, in bytes.
	MaxLength = 16 << 20
	// MaxDepth bounds the nesting of parentheses, lists and operators.
	MaxDepth = 128
	// MaxTerms bounds the number of field references and path steps.
	MaxTerms = 16384
	// MaxValues bounds the number of constants in lists, including those of templates.
	MaxValues = 1 << 20
)

// Error describes an invalid filter.
type Error struct {
	// Offset is the byte offset in the text, counted from 0.
	Offset  int
	Message string
}

func (e *Error) Error() string {
	return fmt.Sprintf("invalid filter at offset %d: %s", e.Offset, e.Message)
}

// Parse type-checks text against a schema and binds its templates. It returns nil if text is blank
// or folds to true. A template value is a bool, int64, float64 or string, a slice of one of those,
// a uint64, or an []any of template values. The error is an *Error.
func Parse(schema *seguepb.Schema, text string, templates map[string]any) (*seguepb.Expression, error) {
	return ParseWithReservation(schema, nil, text, templates, nil)
}

// ParseWithReservation is Parse that calls reserve as a large expression grows, and returns an error of reserve.
// attributes are those of the collection, which select its analyzers.
func ParseWithReservation(
	schema *seguepb.Schema, attributes map[string][]byte, text string, templates map[string]any, reserve ReserveFunc,
) (*seguepb.Expression, error) {
	if len(text) > MaxLength {
		return nil, &Error{
			MaxLength,
			fmt.Sprintf("the length of %d bytes exceeds the limit of %d", len(text), MaxLength),
		}
	}
	p := parser{schema: schema, attributes: attributes, text: text, templates: templates, reserve: reserve}
	if p.advance(); p.token.kind == tokenEnd && p.err == nil {
		return nil, nil
	}
	result := p.parseBinary(precedenceOr)
	if p.token.kind != tokenEnd {
		p.failUnexpected("an operator or the end of the filter")
	}
	result = p.buildCondition(result)
	if p.reserveError != nil {
		return nil, p.reserveError
	}
	if p.err != nil {
		return nil, p.err
	}
	if expression := result.toExpression(); !IsAlwaysTrue(expression) {
		return typeRewriter{schema}.rewriteCondition(expression, false), nil
	}
	return nil, nil
}

// parser is a precedence-climbing parser. The first error ends the token stream, so that the parse
// functions return without checking for it.
type parser struct {
	schema     *seguepb.Schema
	attributes map[string][]byte
	templates  map[string]any
	text       string
	// offset is the end of token.
	offset int
	token  token
	err    *Error

	depth, termCount, valueCount, foldingStepCount int

	// reserve may be nil. reservedBytes is the memoryBytes of its last call.
	reserve                    ReserveFunc
	reserveError               error
	memoryBytes, reservedBytes int
}

func (p *parser) fail(offset int, format string, arguments ...any) {
	if p.err == nil {
		p.err = &Error{offset, fmt.Sprintf(format, arguments...)}
	}
	p.offset = len(p.text)
	p.token = token{offset: p.offset}
}

func (p *parser) failUnexpected(expected string) {
	if p.token.kind == tokenEnd {
		p.fail(p.token.offset, "expected %s, found the end of the filter", expected)
		return
	}
	p.fail(p.token.offset, "expected %s, found %.40q", expected, p.text[p.token.offset:p.offset])
}

func (p *parser) isSymbol(symbol string) bool {
	return p.token.kind == tokenSymbol && p.token.text == symbol
}

func (p *parser) acceptSymbol(symbol string) bool {
	if !p.isSymbol(symbol) {
		return false
	}
	p.advance()
	return true
}

func (p *parser) expectSymbol(symbol string) {
	if !p.acceptSymbol(symbol) {
		p.failUnexpected(`"` + symbol + `"`)
	}
}

func (p *parser) checkDepth(offset, depth int) {
	if depth > MaxDepth {
		p.fail(offset, "the nesting exceeds the limit of %d levels", MaxDepth)
	}
}

func (p *parser) countTerm(offset int) {
	if p.termCount++; p.termCount > MaxTerms {
		p.fail(offset, "the number of field references and path steps exceeds the limit of %d", MaxTerms)
	}
	p.addMemory(termBytes)
}

func (p *parser) countValues(offset, count int) {
	if p.valueCount += count; p.valueCount > MaxValues {
		p.fail(offset, "the number of list elements exceeds the limit of %d", MaxValues)
	}
	p.addMemory(count * valueBytes)
}

const (
	precedenceNone = iota
	precedenceOr
	precedenceAnd
	precedenceEquality
	precedenceOrdering
	precedenceIn
	precedenceSum
	precedenceProduct
	precedencePower
)

// getPrecedence returns the precedence of the current token as a binary operator.
func (p *parser) getPrecedence() int {
	if p.token.kind != tokenSymbol {
		return precedenceNone
	}
	switch p.token.text {
	case "or":
		return precedenceOr
	case "and":
		return precedenceAnd
	case "==", "!=":
		return precedenceEquality
	case "<", "<=", ">", ">=":
		return precedenceOrdering
	case "in", "not":
		return precedenceIn
	case "+", "-":
		return precedenceSum
	case "*", "/", "%":
		return precedenceProduct
	case "**":
		return precedencePower
	}
	return precedenceNone
}

// parseBinary parses operators whose precedence is at least minimum. All associate to the left.
func (p *parser) parseBinary(minimum int) operand {
	p.depth++
	p.checkDepth(p.token.offset, p.depth)
	left := p.parseUnary()
	for precedence := p.getPrecedence(); precedence >= minimum; precedence = p.getPrecedence() {
		operator := p.advance()
		if operator.text == "not" {
			p.expectSymbol("in")
		}
		right := p.parseBinary(precedence + 1)
		switch precedence {
		case precedenceOr:
			left = p.buildLogical(operatorOr, left, right)
		case precedenceAnd:
			left = p.buildLogical(operatorAnd, left, right)
		case precedenceEquality:
			left = p.buildEquality(operator, left, right)
		case precedenceOrdering:
			left = p.parseRange(operator, left, right)
		case precedenceIn:
			left = p.buildMembership(operator, left, right)
		default:
			left = p.buildArithmetic(operator, left, right)
		}
	}
	p.depth--
	return left
}

// parseRange completes "left < middle", which may continue as a chained range.
func (p *parser) parseRange(operator token, left, middle operand) operand {
	first := p.buildOrdering(operator, left, middle)
	if p.getPrecedence() != precedenceOrdering {
		return first
	}
	next := p.advance()
	if next.text[0] != operator.text[0] {
		p.fail(next.offset, "a chained range cannot combine %q and %q", operator.text, next.text)
	}
	return p.buildLogical(operatorAnd, first, p.buildOrdering(next, middle, p.parseBinary(precedenceOrdering+1)))
}

// resolveKeywordField makes an identifier of a keyword that names a declared field and is compared with a constant,
// as in the filters that clients build for a primary key. The current token must start an operand.
func (p *parser) resolveKeywordField() {
	name := p.text[p.token.offset:p.offset]
	hasName := func(field *seguepb.Field) bool { return field.GetName() == name }
	if p.token.kind != tokenSymbol || !slices.ContainsFunc(p.schema.GetFields(), hasName) {
		return
	}
	lookahead := *p
	lookahead.advance()
	precedence := lookahead.getPrecedence()
	isComparison := precedence == precedenceEquality || precedence == precedenceOrdering || lookahead.isSymbol("in")
	lookahead.advance()
	isLiteral := lookahead.token.kind == tokenNumber || lookahead.token.kind == tokenString
	if isComparison && (isLiteral || slices.ContainsFunc([]string{"-", "[", "{"}, lookahead.isSymbol)) {
		p.token = token{kind: tokenIdentifier, offset: p.token.offset, text: name}
	}
}

func (p *parser) parseUnary() operand {
	p.resolveKeywordField()
	if !p.isSymbol("not") && !p.isSymbol("-") && !p.isSymbol("+") {
		return p.parsePostfix()
	}
	operator := p.advance()
	if operator.text == "not" {
		return p.buildNot(p.parseBinary(precedencePower))
	}
	if operator.text == "-" && p.token.kind == tokenNumber &&
		!strings.HasPrefix(strings.TrimSpace(p.text[p.offset:]), "**") {
		// The magnitude of the lowest int64 is not an int64, so the sign belongs to the literal.
		return makeConstant(operator.offset, p.convertNumber(p.advance(), true))
	}
	return p.buildArithmetic(operator, makeConstant(operator.offset, makeInteger(0)), p.parseBinary(precedencePower))
}

func (p *parser) parsePostfix() operand {
	if p.acceptSymbol("exists") {
		return p.buildNot(p.buildNullTest("exists", p.parseField()))
	}
	subject := p.parsePrimary()
	switch {
	case p.acceptSymbol("like"):
		return p.buildLike(subject, p.parsePrimary())
	case p.isSymbol("not") && strings.EqualFold(p.peekToken().text, "like"):
		p.advance()
		p.expectSymbol("like")
		return p.buildNot(p.buildLike(subject, p.parsePrimary()))
	case p.acceptSymbol("is"):
		negated := p.acceptSymbol("not")
		p.expectSymbol("null")
		if negated {
			return p.buildNot(p.buildNullTest("is not null", subject))
		}
		return p.buildNullTest("is null", subject)
	}
	return subject
}

func (p *parser) peekToken() token {
	lookahead := *p
	lookahead.advance()
	return lookahead.token
}

func (p *parser) parsePrimary() operand {
	offset := p.token.offset
	switch {
	case p.token.kind == tokenNumber:
		return makeConstant(offset, p.convertNumber(p.advance(), false))
	case p.token.kind == tokenString:
		constant := makeConstant(offset, makeString(p.token.text))
		constant.byteText = p.advance().byteText
		return constant
	case p.token.kind == tokenIdentifier:
		if strings.HasPrefix(strings.TrimSpace(p.text[p.offset:]), "(") {
			return p.parseCall()
		}
		return p.parseField()
	case p.isSymbol("true") || p.isSymbol("false"):
		return makeConstant(offset, makeBoolean(p.advance().text == "true"))
	case p.acceptSymbol("("):
		inner := p.parseBinary(precedenceOr)
		p.expectSymbol(")")
		return inner
	case p.acceptSymbol("["):
		return p.parseList(offset)
	case p.acceptSymbol("{"):
		if p.token.kind != tokenIdentifier {
			p.failUnexpected("a template name")
		}
		name := p.advance()
		p.expectSymbol("}")
		template, found := p.templates[name.text]
		if !found {
			p.fail(name.offset, "template %.255q has no value", name.text)
		}
		return p.convertTemplate(name, template, 0)
	case p.isSymbol("null"):
		p.fail(offset, `null is not a value; use "is null" or "is not null"`)
	}
	p.failUnexpected("a field, a constant or an expression")
	return operand{}
}

func (p *parser) parseList(offset int) operand {
	list := operand{offset: offset, kind: kindArray}
	for p.token.kind != tokenEnd && !p.isSymbol("]") {
		p.countValues(p.token.offset, 1)
		if len(list.elements) == cap(list.elements) {
			list.elements = slices.Grow(list.elements, len(list.elements)+4)
		}
		element := p.parseElement()
		if !utf8.ValidString(element.text) {
			p.fail(offset, "element %d of the list is not valid UTF-8", len(list.elements))
		}
		list.elements = append(list.elements, element)
		if !p.acceptSymbol(",") {
			break
		}
	}
	p.expectSymbol("]")
	return list
}

func (p *parser) parseElement() value {
	// A lone literal skips the precedence levels, which take most of the time of a long key list.
	if p.offset < len(p.text) && p.text[p.offset] == ',' {
		switch p.token.kind {
		case tokenNumber:
			return p.convertNumber(p.advance(), false)
		case tokenString:
			return makeString(p.advance().text)
		}
	}
	element := p.parseBinary(precedenceOr)
	if element.expression != nil {
		p.fail(element.offset, "a list element must be a constant, found %s", element.describe())
	}
	return element.toValue()
}

func (p *parser) convertTemplate(name token, template any, depth int) operand {
	if p.checkDepth(name.offset, depth); p.err != nil {
		return operand{}
	}
	switch typed := template.(type) {
	case bool:
		return makeConstant(name.offset, makeBoolean(typed))
	case int:
		return makeConstant(name.offset, makeInteger(int64(typed)))
	case int64:
		return makeConstant(name.offset, makeInteger(typed))
	case uint64:
		return makeConstant(name.offset, makeUnsigned(typed))
	case float64:
		if math.IsNaN(typed) || math.IsInf(typed, 0) {
			p.fail(name.offset, "template %q holds %v, which is not a finite number", name.text, typed)
		}
		return makeConstant(name.offset, makeFloat(typed))
	case string:
		// Each use of a template copies it into the expression.
		p.countValues(name.offset, len(typed)/64)
		return makeConstant(name.offset, makeString(typed))
	case []bool:
		return convertTemplateList(p, name, typed, depth)
	case []int64:
		return convertTemplateList(p, name, typed, depth)
	case []float64:
		return convertTemplateList(p, name, typed, depth)
	case []string:
		return convertTemplateList(p, name, typed, depth)
	case []any:
		return convertTemplateList(p, name, typed, depth)
	}
	p.fail(name.offset, "template %q has the unsupported type %T", name.text, template)
	return operand{}
}

func convertTemplateList[Element any](p *parser, name token, elements []Element, depth int) operand {
	if p.countValues(name.offset, len(elements)); p.err != nil {
		return operand{}
	}
	list := operand{offset: name.offset, kind: kindArray, elements: make([]value, len(elements))}
	for index, element := range elements {
		list.elements[index] = p.convertTemplate(name, element, depth+1).toValue()
	}
	return list
}

func (p *parser) parseField() operand {
	if p.token.kind != tokenIdentifier {
		p.failUnexpected("a field")
		return operand{}
	}
	field := p.buildField(p.advance())
	for p.acceptSymbol("[") {
		switch subscript := p.advance(); subscript.kind {
		case tokenString:
			field = p.buildPathStep(
				field,
				subscript.offset,
				&seguepb.PathStep{Key: append([]byte{}, subscript.text...)},
			)
		case tokenNumber:
			index := p.convertNumber(subscript, false)
			if index.form != formSigned || index.bits > math.MaxUint32 {
				p.fail(subscript.offset, "the array index %.40s is not a 32-bit unsigned integer", subscript.text)
			}
			field = p.buildPathStep(field, subscript.offset, &seguepb.PathStep{Index: uint32(index.bits)})
		default:
			p.fail(subscript.offset, "a subscript must be a quoted key or a non-negative integer")
		}
		p.expectSymbol("]")
	}
	return field
}

func (p *parser) parseCall() operand {
	name := p.advance()
	function := strings.ToLower(name.text)
	operator := operatorContainsAny
	switch function {
	case "json_contains", "array_contains", "json_contains_any", "array_contains_any":
	case "json_contains_all", "array_contains_all":
		operator = operatorContainsAll
	case "text_match":
		return p.parseTextMatch()
	case "array_length":
		operator = operatorArrayLength
	default:
		p.fail(name.offset, "the function %.255q is not supported", name.text)
	}
	p.expectSymbol("(")
	subject := p.parseField()
	p.checkKind(function, subject, kindArray)
	if operator == operatorArrayLength {
		p.expectSymbol(")")
		return p.buildNode(operator, kindNumber, nil, subject)
	}
	p.expectSymbol(",")
	argument := p.parseBinary(precedenceOr)
	p.expectSymbol(")")
	return p.buildContainment(operator, function, subject, argument)
}
