package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// maxLineBytes exceeds the text of any row. A request has at most 64 MiB, and an escaped byte takes six.
	maxLineBytes = 400 << 20
	// maxJSONDepth is the limit of encoding/json, which the cluster uses.
	maxJSONDepth = 10000
)

// line is a line that is not blank.
type line struct {
	number int64
	text   string
}

// jsonSource reads JSON Lines, or the elements of an array as lines.
type jsonSource struct {
	options    *ImportOptions
	text       *textFile
	definition *definition
	columns    []inputColumn
	scanner    *bufio.Scanner
	// array is nil for JSON Lines.
	array *jsonArrayReader
	// next is the next row. Its text is empty at the end of the file.
	next line
}

func newJSONSource(file inputFile, size int64, definitionPath string, options *ImportOptions) (*jsonSource, error) {
	s := &jsonSource{options: options}
	text, err := os.ReadFile(definitionPath)
	if err == nil {
		s.definition, err = decodeDefinition(text)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", definitionPath, err)
	}
	if s.text, err = openTextFile(file, size); err != nil {
		return nil, err
	}
	if s.array, err = newJSONArrayReader(s.text); err != nil {
		return nil, err
	}
	s.scanner = bufio.NewScanner(s.text)
	s.scanner.Buffer(nil, maxLineBytes)
	s.scanner.Split(newLineSplitter())
	if err := s.readLine(); err != nil || s.next.text == "" {
		return s, err
	}
	if err := checkJSONObject(s.next.text); err != nil {
		return nil, &RowError{s.next.number, err}
	}
	for key, value := range gjson.Parse(s.next.text).ForEach {
		name, isUsed := options.mapName(key.Str)
		if !isUsed {
			continue
		}
		described := inputColumn{name: name}
		if value.Type == gjson.String && strings.EqualFold(name, cmp.Or(options.KeyField, defaultKeyName)) {
			described.dataType = schemapb.DataType_VarChar
		}
		if elements := value.Array(); value.IsArray() &&
			slices.ContainsFunc(elements, func(element gjson.Result) bool { return element.Type == gjson.Number }) {
			described.dimension = len(elements)
		} else {
			described.describeEncodedVector(value.Raw)
		}
		s.columns = append(s.columns, described)
	}
	return s, nil
}

// newLineSplitter returns bufio.ScanLines in linear time. That function searches the whole line after each read.
func newLineSplitter() bufio.SplitFunc {
	searchedBytes := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if !atEOF && bytes.IndexByte(data[searchedBytes:], '\n') < 0 {
			searchedBytes = len(data)
			return 0, nil, nil
		}
		searchedBytes = 0
		return bufio.ScanLines(data, atEOF)
	}
}

func (s *jsonSource) listColumns() []inputColumn { return s.columns }

func (s *jsonSource) getDefinition() *definition { return s.definition }

func (s *jsonSource) hasNextRow() bool { return s.next.text != "" }

func (s *jsonSource) readLine() error {
	if s.next.text = ""; s.array != nil {
		var err error
		s.next.number++
		if s.next.text, err = s.array.readElement(); err != nil {
			return &RowError{s.next.number, err}
		}
	}
	for s.array == nil && s.next.text == "" && s.scanner.Scan() {
		s.next = line{s.next.number + 1, strings.TrimSpace(s.scanner.Text())}
	}
	if s.text.isUTF16 && strings.ContainsRune(s.next.text, utf8.RuneError) {
		return &RowError{
			s.next.number,
			errors.New("the line has invalid UTF-16 or U+FFFD; convert the file to UTF-8 with iconv"),
		}
	}
	if errors.Is(s.scanner.Err(), bufio.ErrTooLong) {
		return &RowError{
			s.next.number + 1,
			fmt.Errorf("the line exceeds %d bytes; JSON Lines has one object on each line", maxLineBytes),
		}
	}
	return s.scanner.Err()
}

func (s *jsonSource) readChunk(byteCount int) (chunk, error) {
	var lines []line
	// The text of a row is about twice as long as its binary form.
	for remaining := 2 * byteCount; remaining > 0 && len(lines) < maxChunkRows && s.next.text != ""; {
		lines, remaining = append(lines, s.next), remaining-len(s.next.text)
		if err := s.readLine(); err != nil {
			return chunk{}, err
		}
	}
	if len(lines) == 0 {
		return chunk{}, errNoMoreTasks
	}
	fraction, err := s.text.takeFraction()
	return chunk{fraction, func(builder *rowBuilder) error {
		builder.reserveRows(len(lines))
		for _, row := range lines {
			if err := s.decodeLine(builder, row.text); err != nil {
				return &RowError{row.number, err}
			}
			if err := builder.finishRow(row.number); err != nil {
				return err
			}
		}
		return nil
	}}, err
}

// isValidJSON bounds the recursion of gjson by leaving text that may be deeply nested to encoding/json.
func isValidJSON(text string) bool {
	if len(text) > maxJSONDepth && strings.Count(text, "[")+strings.Count(text, "{") > maxJSONDepth {
		return json.Valid([]byte(text))
	}
	return gjson.Valid(text)
}

func checkJSONObject(text string) error {
	switch {
	case !utf8.ValidString(text):
		return errors.New(
			"the line is not valid UTF-8; decompress the file unless it is gzip, or convert it with iconv",
		)
	case !isValidJSON(text):
		var syntaxError *json.SyntaxError
		if errors.As(json.Unmarshal([]byte(text), new(json.RawMessage)), &syntaxError) {
			return fmt.Errorf("invalid JSON at byte %d, near %.40q: %w; expected one object on each line",
				syntaxError.Offset, text[max(min(int(syntaxError.Offset), len(text))-20, 0):], syntaxError)
		}
		return errors.New("the line is not valid JSON")
	case text[0] != '{':
		return fmt.Errorf("the line is %.64s, expected a JSON object", text)
	}
	return nil
}

func (s *jsonSource) decodeLine(builder *rowBuilder, text string) error {
	if err := checkJSONObject(text); err != nil {
		return err
	}
	builder.lineNames = builder.lineNames[:0]
	for key, value := range gjson.Parse(text).ForEach {
		name, isUsed := s.options.mapName(key.Str)
		if !isUsed {
			continue
		}
		builder.lineNames = append(builder.lineNames, name)
		output, err := builder.findTarget(name)
		switch {
		case err != nil:
			return err
		case output == nil && name == key.Str:
			builder.addDynamicMember(key.Raw, ":", value.Raw)
		case output == nil:
			builder.addDynamicMember(string(jsonvalue.AppendString(nil, name)), ":", value.Raw)
		case value.Type == gjson.Null && (s.definition == nil || output.field.GetType() != schema.TypeJSON || output.field.GetDynamic()):
			// An export omits the key of a null, so its null in a JSON field is the JSON value.
		case value.Type == gjson.String && s.definition == nil && output.field.GetType() == schema.TypeJSON && !output.field.GetDynamic():
			// As in a REST insert. The string of an export is the JSON value itself.
			output.values.Append(jsonvalue.UnwrapDocument([]byte(value.Raw)))
		default:
			if err := builder.appendJSONValue(output, value.Raw); err != nil {
				return newFieldError(output.field, err)
			}
		}
	}
	return nil
}
