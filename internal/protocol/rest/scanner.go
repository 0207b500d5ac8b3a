package rest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"strconv"
	"unicode/utf8"

	"github.com/segue-db/segue/internal/protocol/milvusapi"

	"github.com/segue-db/segue/internal/model/jsonvalue"
)

// scanner reads JSON text in place. It exists because encoding/json spends most of a request on the
// numbers of vectors (journal/protocol/rest-json.md).
type scanner struct {
	text     []byte
	position int
}

func (s *scanner) newSyntaxError(expected string) error {
	return fmt.Errorf(
		"%w: expected %s, found %.20q",
		milvusapi.ErrMalformed,
		expected,
		s.text[s.position:min(s.position+20, len(s.text))],
	)
}

// peekByte skips white space, and returns the next byte or 0 at the end.
func (s *scanner) peekByte() byte {
	for ; s.position < len(s.text); s.position++ {
		if character := s.text[s.position]; character != ' ' && character != '\n' && character != '\t' &&
			character != '\r' {
			return character
		}
	}
	return 0
}

func (s *scanner) consumeByte(expected byte) bool {
	if s.peekByte() != expected {
		return false
	}
	s.position++
	return true
}

func (s *scanner) consumeLiteral(literal string) bool {
	if s.peekByte() != literal[0] || !bytes.HasPrefix(s.text[s.position:], []byte(literal)) {
		return false
	}
	s.position += len(literal)
	return true
}

func (s *scanner) checkEnd() error {
	if s.peekByte(); s.position < len(s.text) {
		return s.newSyntaxError("the end of the value")
	}
	return nil
}

// readSequence calls readElement at each comma-separated element between two brackets.
func (s *scanner) readSequence(opening, closing byte, readElement func() error) error {
	if !s.consumeByte(opening) {
		return s.newSyntaxError(string(opening))
	}
	if s.consumeByte(closing) {
		return nil
	}
	for {
		if err := readElement(); err != nil {
			return err
		}
		if s.consumeByte(closing) {
			return nil
		}
		if !s.consumeByte(',') {
			return s.newSyntaxError("a comma or " + string(closing))
		}
	}
}

func (s *scanner) readArray(readElement func() error) error {
	return s.readSequence('[', ']', readElement)
}

// readObject calls readValue at each value, with its decoded key and the position of the key's text.
func (s *scanner) readObject(readValue func(key []byte, keyPosition int) error) error {
	return s.readSequence('{', '}', func() error {
		s.peekByte()
		keyPosition := s.position
		key, err := s.readString()
		if err != nil {
			return err
		}
		if !s.consumeByte(':') {
			return s.newSyntaxError("a colon")
		}
		return readValue(key, keyPosition)
	})
}

// skipString reports whether the string at the position has only literal characters.
func (s *scanner) skipString() (isLiteral bool, err error) {
	isLiteral = true
	for index := s.position + 1; index < len(s.text); index++ {
		switch character := s.text[index]; {
		case character == '"':
			s.position = index + 1
			return isLiteral, nil
		case character == '\\':
			index++
			isLiteral = false
		case character < ' ':
			isLiteral = false
		}
	}
	return false, s.newSyntaxError("a terminated string")
}

// readString returns a decoded string, which may alias the text.
func (s *scanner) readString() ([]byte, error) {
	if s.peekByte() != '"' {
		return nil, s.newSyntaxError("a string")
	}
	start := s.position
	isLiteral, err := s.skipString()
	if err != nil {
		return nil, err
	}
	quoted := s.text[start:s.position]
	if !utf8.Valid(quoted) {
		return nil, fmt.Errorf("%w: a string is not valid UTF-8", milvusapi.ErrMalformed)
	}
	if isLiteral {
		return quoted[1 : len(quoted)-1], nil
	}
	decoded, err := jsonvalue.ParseString(quoted)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", milvusapi.ErrMalformed, err)
	}
	return decoded, nil
}

// isStructural marks the bytes that skipValue must examine inside an array or an object.
var isStructural = [256]bool{'"': true, '[': true, ']': true, '{': true, '}': true}

// skipValue returns the text of the next value. It only matches brackets and quotes, so the caller validates it.
func (s *scanner) skipValue() ([]byte, error) {
	first := s.peekByte()
	start := s.position
	if !isStructural[first] || first == ']' || first == '}' {
		for s.position < len(s.text) && s.text[s.position] > ' ' && s.text[s.position] != ',' && !isStructural[s.text[s.position]] {
			s.position++
		}
		if s.position == start {
			return nil, s.newSyntaxError("a value")
		}
		return s.text[start:s.position], nil
	}
	for depth := 0; s.findStructural(); {
		switch s.text[s.position] {
		case '"':
			if _, err := s.skipString(); err != nil {
				return nil, err
			}
		case '[', '{':
			depth++
			s.position++
		default:
			depth--
			s.position++
		}
		if depth == 0 {
			return s.text[start:s.position], nil
		}
	}
	return nil, s.newSyntaxError("a closing bracket")
}

// findStructural advances to the next bracket or quote, and reports whether there is one.
func (s *scanner) findStructural() bool {
	position := s.position
	for position < len(s.text) && !isStructural[s.text[position]] {
		// Eight bytes are skipped at once if none is a quote or has bit 6 set, as the brackets do.
		for position++; position+8 <= len(s.text); position += 8 {
			word := binary.LittleEndian.Uint64(s.text[position:])
			quotes := word ^ '"'*eachByte
			if candidates := ((quotes-eachByte)&^quotes | word<<1) & (0x80 * eachByte); candidates != 0 {
				position += bits.TrailingZeros64(candidates) / 8
				break
			}
		}
	}
	s.position = position
	return position < len(s.text)
}

func (s *scanner) readBool() (bool, error) {
	if value := s.consumeLiteral("true"); value || s.consumeLiteral("false") {
		return value, nil
	}
	return false, s.newSyntaxError("true or false")
}

// readInteger also accepts a quoted integer, since JavaScript numbers cannot hold 64 bits.
func (s *scanner) readInteger(bitCount int) (int64, error) {
	start := s.position
	text, err := s.skipValue()
	if err != nil {
		return 0, err
	}
	if text[0] == '"' {
		text = text[1 : len(text)-1]
	}
	value, err := strconv.ParseInt(string(text), 10, bitCount)
	if err != nil || scanNumber(text).length != len(text) {
		s.position = start
		return 0, s.newSyntaxError(fmt.Sprintf("a %d-bit integer", bitCount))
	}
	return value, nil
}

func (s *scanner) readFloat64() (float64, error) {
	s.peekByte()
	text := s.text[s.position:]
	length := scanNumber(text).length
	if length == 0 {
		return 0, s.newSyntaxError("a number")
	}
	value, err := jsonvalue.ParseDouble(string(text[:length]))
	if err != nil {
		return 0, newInvalidError("%v", err)
	}
	s.position += length
	return value, nil
}

func (s *scanner) readFloat32() (float32, error) {
	s.peekByte()
	value, length := parseFloat32(s.text[s.position:])
	if s.position += length; length == 0 {
		return 0, s.newSyntaxError("a finite 32-bit number")
	}
	return value, nil
}

// readVector appends the elements of an array of numbers to values.
func (s *scanner) readVector(values []float32) ([]float32, error) {
	err := s.readArray(func() error {
		for {
			value, err := s.readFloat32()
			// This loop takes the commas itself, which saves an indirect call per element.
			if values = append(values, value); err != nil || !s.consumeByte(',') {
				return err
			}
		}
	})
	return values, err
}
