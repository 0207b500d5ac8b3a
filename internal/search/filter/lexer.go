package filter

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	// tokenSymbol is an operator, a bracket or a keyword. Its text is the canonical spelling.
	tokenSymbol
	tokenIdentifier
	tokenNumber
	tokenString
)

type token struct {
	kind   tokenKind
	offset int
	// text is the decoded content of a string, and otherwise the source text.
	text string
	// byteText is empty, or the content of a string whose escapes form no UTF-8 as bytes, and are code points in text.
	byteText string
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordCharacter(character byte) bool {
	return isDigit(character) || character == '_' || 'a' <= character|0x20 && character|0x20 <= 'z'
}

// findKeyword returns the canonical spelling of word, or "" if word is not a keyword.
func findKeyword(word string) string {
	switch word {
	case "and", "or", "not", "in", "like", "exists", "is", "null", "true", "false":
		return word
	case "AND", "OR", "NOT", "IN", "LIKE", "EXISTS", "IS", "NULL", "TRUE", "FALSE", "True", "False":
		return strings.ToLower(word)
	}
	return ""
}

// advance reads the next token into p.token and returns the one that it replaces. After an error,
// every token is tokenEnd.
func (p *parser) advance() token {
	previous := p.token
	for p.offset < len(p.text) && (p.text[p.offset] == ' ' || p.text[p.offset]-'\t' <= '\r'-'\t') {
		p.offset++
	}
	start := p.offset
	if start == len(p.text) || p.err != nil {
		p.token = token{offset: start}
		return previous
	}
	switch first := p.text[start]; {
	case isDigit(first) || first == '.' && start+1 < len(p.text) && isDigit(p.text[start+1]):
		p.scanNumber()
	case isWordCharacter(first) || first == '$':
		for p.offset++; p.offset < len(p.text) && isWordCharacter(p.text[p.offset]); {
			p.offset++
		}
		p.token = token{kind: tokenIdentifier, offset: start, text: p.text[start:p.offset]}
		if keyword := findKeyword(p.token.text); keyword != "" {
			p.token = token{kind: tokenSymbol, offset: start, text: keyword}
		}
	case first == '"' || first == '\'':
		p.scanString()
	default:
		p.scanSymbol()
	}
	p.countSymbol(previous)
	return previous
}

func (p *parser) scanNumber() {
	start := p.offset
	isHexadecimal := start+1 < len(p.text) && p.text[start+1]|0x20 == 'x'
	for p.offset++; p.offset < len(p.text); p.offset++ {
		character := p.text[p.offset]
		isExponentSign := (character == '+' || character == '-') && p.text[p.offset-1]|0x20 == 'e' && !isHexadecimal
		if !isWordCharacter(character) && character != '.' && !isExponentSign {
			break
		}
	}
	p.token = token{kind: tokenNumber, offset: start, text: p.text[start:p.offset]}
}

// convertNumber returns the value of a number token, negated if negative is set.
func (p *parser) convertNumber(number token, negative bool) value {
	text := number.text
	isHexadecimal := len(text) > 1 && text[1]|0x20 == 'x'
	if !isHexadecimal && strings.ContainsAny(text, ".eE") {
		float, err := strconv.ParseFloat(text, 64)
		if err != nil {
			p.fail(number.offset, "%.40q is not a valid 64-bit floating-point number", text)
		}
		if negative {
			float, text = -float, "-"+text
		}
		return makeFloatLiteral(float, text)
	}
	magnitude, err := strconv.ParseUint(text, 0, 64)
	if err != nil || negative && magnitude > 1<<63 {
		p.fail(number.offset, "%.40q is not a valid 64-bit integer", text)
	}
	if negative {
		return makeInteger(int64(-magnitude))
	}
	return makeUnsigned(magnitude)
}

func (p *parser) scanString() {
	start, quote := p.offset, p.text[p.offset]
	hasEscape := false
	for p.offset++; p.offset < len(p.text) && p.text[p.offset] != quote; p.offset++ {
		if p.text[p.offset] == '\\' {
			hasEscape = true
			p.offset++
		}
	}
	if p.offset >= len(p.text) {
		p.fail(start, "the string has no closing quote")
		return
	}
	p.token = token{kind: tokenString, offset: start, text: p.text[start+1 : p.offset]}
	p.offset++
	if hasEscape {
		p.decodeEscapes()
	}
}

// ParseString returns the value of text if that is one string constant.
func ParseString(text string) (decoded string, isValid bool) {
	p := parser{text: text}
	p.advance()
	constant := p.advance()
	return constant.text, constant.kind == tokenString && p.token.kind == tokenEnd && p.err == nil
}

// decodeEscapes reads a hexadecimal or octal escape as a byte, as C does. If the string is then not UTF-8, and so
// equals no stored one, an equality reads them as code points, as Python does.
func (p *parser) decodeEscapes() {
	var decoded, codePoints []byte
	for rest := p.token.text; rest != ""; {
		start := len(decoded)
		switch {
		case rest[0] != '\\':
			decoded, rest = append(decoded, rest[0]), rest[1:]
		case strings.IndexByte(`"'/?`, rest[1]) >= 0:
			decoded, rest = append(decoded, rest[1]), rest[2:]
		case rest[1] == '%' || rest[1] == '_':
			// The backslash stays, for a like pattern to interpret.
			decoded, rest = append(decoded, rest[:2]...), rest[2:]
		default:
			character, isMultibyte, tail, err := strconv.UnquoteChar(rest, 0)
			if err != nil {
				if character, tail = decodeSurrogatePair(rest); character == utf8.RuneError {
					p.fail(p.offset-1-len(rest), "invalid escape sequence %.2q", rest)
					return
				}
				isMultibyte = true
			}
			if rest = tail; isMultibyte {
				decoded = utf8.AppendRune(decoded, character)
			} else {
				decoded = append(decoded, byte(character))
				codePoints = utf8.AppendRune(codePoints, character)
				continue
			}
		}
		codePoints = append(codePoints, decoded[start:]...)
	}
	if !utf8.Valid(decoded) {
		p.token.byteText, decoded = string(decoded), codePoints
	}
	p.token.text = string(decoded)
}

// decodeSurrogatePair decodes the two \u escapes that JSON encoders write for a character above U+FFFF.
func decodeSurrogatePair(text string) (character rune, rest string) {
	if len(text) < 12 || text[:2] != `\u` || text[6:8] != `\u` {
		return utf8.RuneError, ""
	}
	// An invalid number parses as 0, which DecodeRune rejects.
	high, _ := strconv.ParseUint(text[2:6], 16, 16)
	low, _ := strconv.ParseUint(text[8:12], 16, 16)
	return utf16.DecodeRune(rune(high), rune(low)), text[12:]
}

func (p *parser) scanSymbol() {
	start := p.offset
	text := p.text[start:min(start+2, len(p.text))]
	switch text {
	case "==", "!=", "<=", ">=", "**", "&&", "||", "<<", ">>":
	default:
		text = text[:1]
	}
	p.offset += len(text)
	switch text {
	case "&&":
		text = "and"
	case "||":
		text = "or"
	case "!":
		text = "not"
	case "==", "!=", "<=", ">=", "**", "<", ">", "+", "-", "*", "/", "%", "(", ")", "[", "]", "{", "}", ",":
	case "&", "|", "^", "~", "<<", ">>":
		p.fail(start, "the bitwise operator %q is not supported", text)
		return
	case "=":
		p.fail(start, `"=" is not an operator; use "=="`)
		return
	default:
		p.fail(start, "unexpected character %.1q", p.text[start:])
		return
	}
	p.token = token{kind: tokenSymbol, offset: start, text: text}
}
