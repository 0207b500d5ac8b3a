// Package jsonvalue converts between JSON text and the values of fields. Every write path uses it, so that one text
// has one meaning (docs/reference/values.md).
package jsonvalue

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Check refuses text that is not one JSON value, or on whose meaning parsers disagree: an object with a repeated
// key, or a string with an unpaired surrogate.
func Check(text []byte) error {
	if jsontext.Value(text).IsValid() {
		return nil
	}
	if !utf8.Valid(text) {
		return errors.New("the JSON value is not valid UTF-8")
	}
	var cause *jsontext.SyntacticError
	_, err := jsontext.NewDecoder(bytes.NewBuffer(text)).ReadValue()
	switch {
	case !errors.As(err, &cause) || !json.Valid(text):
		return errors.New("the value is not valid JSON")
	case errors.Is(cause, jsontext.ErrDuplicateName):
		return fmt.Errorf("the JSON key %.255q occurs twice", strings.TrimPrefix(string(cause.JSONPointer), "/"))
	}
	return fmt.Errorf("the escape %.6s is an unpaired surrogate, which is not valid Unicode", text[cause.ByteOffset:])
}

// maxDepth is the lowest nesting limit of the SDKs' parsers, that of Java's gson. The object that contains a row's
// dynamic keys is one level.
const maxDepth = 255

// CheckForStorage is Check, but also refuses what would fail an SDK's parser for a whole response: a number that
// overflows a float64, or more than maxDepth levels of arrays and objects.
func CheckForStorage(text []byte) error {
	if err := Check(text); err != nil {
		return err
	}
	for index, depth := 0, 0; index < len(text); index++ {
		switch text[index] {
		case '"':
			for index++; text[index] != '"'; index++ {
				if text[index] == '\\' {
					index++
				}
			}
		case '[', '{':
			if depth++; depth > maxDepth {
				return fmt.Errorf("the JSON value has more than %d levels of nesting", maxDepth)
			}
		case ']', '}':
			depth--
		case '-', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9':
			length, err := checkLeadingNumber(text[index:])
			if err != nil {
				return err
			}
			index += length - 1
		}
	}
	return nil
}

// checkLeadingNumber returns the length of the JSON number at the start of text, or an error if it overflows a float64.
func checkLeadingNumber(text []byte) (length int, err error) {
	const maxFiniteDigitCount = 308
	length = len(text) - len(bytes.TrimLeft(text, "+-.0123456789Ee"))
	if number := text[:length]; length > maxFiniteDigitCount || bytes.ContainsAny(number, "Ee") {
		if _, err := strconv.ParseFloat(string(number), 64); err != nil {
			return 0, fmt.Errorf("the JSON number %.64s is outside the range of Double", number)
		}
	}
	return length, nil
}

// RemoveRepeatedKeys returns text with only the last value of each key, which is the one that clients and filters
// read. It returns text itself unless repeated keys are its only fault.
func RemoveRepeatedKeys(text []byte) ([]byte, error) {
	if jsontext.Value(text).IsValid() || !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) {
		return text, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return nil, err
	}
	return json.Marshal(value)
}

// ParseString returns the content of a JSON string.
func ParseString(quoted []byte) ([]byte, error) {
	content, err := jsontext.AppendUnquote(nil, quoted)
	if err != nil {
		return nil, Check(quoted)
	}
	return content, nil
}

// AppendString appends content, which must be valid UTF-8, as a JSON string.
func AppendString[Text string | []byte](output []byte, content Text) []byte {
	output, _ = jsontext.AppendQuote(output, content)
	return output
}

// UnwrapDocument returns the content of a JSON string that holds a serialized object or array, and any other text
// unchanged. Milvus returns JSON fields in that form over REST, and parses them on insert.
func UnwrapDocument(text []byte) []byte {
	if jsontext.Value(text).Kind() != '"' {
		return text
	}
	content, err := ParseString(text)
	if kind := jsontext.Value(content).Kind(); err != nil || kind != '{' && kind != '[' || !json.Valid(content) {
		return text
	}
	return content
}

// AppendFloat appends the shortest text that parses to a finite value of bitCount bits. It always has a fraction or
// an exponent, so that every parser reads a float, and -0 keeps its sign.
func AppendFloat(output []byte, value float64, bitCount int) []byte {
	if value != math.Trunc(value) || math.Abs(value) >= 1e15 {
		return strconv.AppendFloat(output, value, 'g', -1, bitCount)
	}
	if math.Signbit(value) {
		output = append(output, '-')
	}
	return append(strconv.AppendInt(output, int64(math.Abs(value)), 10), ".0"...)
}

// IsInteger reports whether a JSON number has neither a fraction nor an exponent.
func IsInteger(number string) bool { return !strings.ContainsAny(number, ".eE") }

// ParseDouble returns the float64 nearest to a JSON number. It refuses an integer that would read back as another
// integer. JavaScript and Go write a large float64 as its shortest digits followed by zeros, so that form is accepted.
func ParseDouble(number string) (float64, error) {
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return 0, fmt.Errorf("the value %.64s is outside the range of Double", number)
	}
	if math.Abs(value) < 1<<53 || !IsInteger(number) {
		return value, nil
	}
	if number != strconv.FormatFloat(value, 'f', -1, 64) && number != strconv.FormatFloat(value, 'f', 0, 64) {
		return 0, fmt.Errorf("the integer %.64s has more digits than a Double holds", number)
	}
	return value, nil
}

// ParseInt64 returns a JSON number that is an integer. It accepts one that was written as a float, as pandas does for
// a column with nulls, below 2^53: from there on, the float may be a rounded integer.
func ParseInt64(number string) (int64, error) {
	if value, err := strconv.ParseInt(number, 10, 64); err == nil {
		return value, nil
	}
	if value, err := strconv.ParseFloat(number, 64); err == nil && math.Abs(value) < 1<<53 {
		exact, isParsed := new(big.Rat).SetString(number)
		if isParsed && exact.IsInt() {
			return int64(value), nil
		}
	}
	return 0, fmt.Errorf("the value %.64s is not an exact integer in the range of Int64", number)
}
