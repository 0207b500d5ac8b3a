package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
)

// tsvQuoteRemedy applies because many programs write TSV without quoting, and a file does not say whether it has any.
const tsvQuoteRemedy = `if the file's values are quoted as in CSV, pass --format csv --delimiter '\t'; ` +
	"if its quotes are text, convert it to CSV"

var errCSVQuote = errors.New("misplaced quote")

// recordReader splits CSV and TSV. Unlike encoding/csv, it changes no line end inside of quotes.
type recordReader struct {
	input     *bufio.Reader
	delimiter string
	isTSV     bool
	// plainEnds and quotedEnds have the bytes that may end a value without and with quotes.
	plainEnds, quotedEnds [256]bool

	// lineEnd is the last byte of the first line end, or 0 before it. With LF, a CR inside of a line is text.
	lineEnd byte
	// lineNumber is that of the next byte.
	lineNumber int64
	// headerCellCount is 0 until the end of the first record that is not empty.
	headerCellCount int
	// hasQuotedHeader, hasQuotedValue and hasBareQuote describe the records so far.
	hasQuotedHeader, hasQuotedValue, hasBareQuote bool
	// text has the values of the current record, which end at valueEnds.
	text      []byte
	valueEnds []int
}

func newRecordReader(input *bufio.Reader, delimiter rune, isTSV bool) *recordReader {
	r := &recordReader{input: input, delimiter: string(delimiter), isTSV: isTSV, lineNumber: 1}
	r.quotedEnds['"'] = true
	for _, character := range []byte{'"', '\r', '\n', r.delimiter[0]} {
		r.plainEnds[character] = true
	}
	return r
}

// readRecord returns the next record and its first line, or io.EOF. An empty line has one empty value.
func (r *recordReader) readRecord() (csvRow, error) {
	if _, err := r.input.Peek(1); err != nil {
		return csvRow{}, err
	}
	row := csvRow{number: r.lineNumber}
	r.text, r.valueEnds = r.text[:0], r.valueEnds[:0]
	for isLast := false; !isLast; {
		lineNumber := r.lineNumber
		var err error
		if isLast, err = r.readValue(); errors.Is(err, io.EOF) {
			isLast = true
		} else if err != nil {
			return csvRow{}, fmt.Errorf("line %d, value %d: %w", lineNumber, len(r.valueEnds)+1, err)
		}
		r.valueEnds = append(r.valueEnds, len(r.text))
	}
	if len(r.text) > 0 && r.headerCellCount == 0 {
		r.headerCellCount = len(r.valueEnds)
	}
	text, start := string(r.text), 0
	row.cells = make([]string, len(r.valueEnds))
	for index, end := range r.valueEnds {
		row.cells[index], start = text[start:end], end
	}
	return row, nil
}

// skipPrefix reports whether prefix was next. A failed read fails again at the next call of appendUntil.
func (r *recordReader) skipPrefix(prefix string) bool {
	if next, _ := r.input.Peek(len(prefix)); string(next) != prefix {
		return false
	}
	_, _ = r.input.Discard(len(prefix))
	return true
}

// appendUntil adds the bytes before the next of ends to the record, and returns that byte without consuming it.
func (r *recordReader) appendUntil(ends *[256]bool) (byte, error) {
	for len(r.text)+len(r.valueEnds) <= maxLineBytes {
		data, err := r.input.Peek(max(r.input.Buffered(), 1))
		if err != nil {
			return 0, err
		}
		length := 0
		for length < len(data) && !ends[data[length]] {
			length++
		}
		r.text = append(r.text, data[:length]...)
		if _, _ = r.input.Discard(length); length < len(data) {
			return data[length], nil
		}
	}
	return 0, fmt.Errorf("the record exceeds %d bytes; a quote may be unclosed", maxLineBytes)
}

// readValue also consumes the delimiter or the line end. It returns io.EOF for the last value of the file.
func (r *recordReader) readValue() (isLast bool, err error) {
	isQuoted := r.skipPrefix(`"`)
	if isQuoted {
		if err := r.readQuotedText(); err != nil {
			return false, err
		}
	}
	for quotedEnd := len(r.text); ; {
		next, err := r.appendUntil(&r.plainEnds)
		switch {
		case isQuoted && len(r.text) > quotedEnd:
			return false, r.newQuoteError("text follows the closing quote")
		case err != nil:
			return false, err
		case r.skipPrefix(r.delimiter):
			return false, nil
		case next == '\r' || next == '\n':
			if r.readLineEnd() {
				return true, nil
			}
			continue
		case next == '"':
			if r.hasBareQuote = true; !r.isTSV || r.hasQuotedValue {
				return false, r.newQuoteError("a value without quotes around it has a quote")
			}
		}
		_, _ = r.input.Discard(1)
		r.text = append(r.text, next)
	}
}

// readLineEnd consumes any CRs and one LF, and adds them to the record if they end no line. Python on Windows ends
// a line with CR CR LF, and Excel's CSV for Macintosh with CR.
func (r *recordReader) readLineEnd() (isLineEnd bool) {
	returnCount := 0
	for r.skipPrefix("\r") {
		returnCount++
	}
	last, lineCount := byte('\r'), returnCount
	if r.skipPrefix("\n") {
		last, lineCount = '\n', 1
	} else if next, _ := r.input.Peek(1); r.lineEnd == '\n' && len(next) > 0 && len(r.text)+len(r.valueEnds) > 0 {
		r.text = append(r.text, strings.Repeat("\r", returnCount)...)
		return false
	}
	if r.lineEnd == 0 {
		r.lineEnd = last
	}
	r.lineNumber += int64(lineCount)
	return true
}

// readQuotedText follows the opening quote, and consumes the closing one.
func (r *recordReader) readQuotedText() error {
	start := len(r.text)
	for {
		if _, err := r.appendUntil(&r.quotedEnds); errors.Is(err, io.EOF) {
			return r.newQuoteError("the opening quote has no closing one")
		} else if err != nil {
			return err
		}
		if _, _ = r.input.Discard(1); !r.skipPrefix(`"`) {
			break
		}
		r.text = append(r.text, '"')
	}
	value := r.text[start:]
	r.lineNumber += int64(bytes.Count(value, []byte{max(r.lineEnd, '\n')}))
	r.hasQuotedValue, r.hasQuotedHeader = true, r.hasQuotedHeader || r.headerCellCount == 0
	switch {
	case !r.isTSV:
	case r.hasBareQuote:
		return r.newQuoteError("the value is in quotes, and an earlier one has a quote as text")
	case r.hasQuotedHeader:
	case r.mayBeSeveralRows(value):
		return r.newQuoteError("the text up to the next quote has separators and line ends, so it may be several rows")
	case len(value) > 0 && !bytes.ContainsAny(value, "\"\r\n,;#"+r.delimiter) && len(bytes.TrimSpace(value)) == len(value):
		return r.newQuoteError("the value needs no quotes, so they may be text")
	}
	return nil
}

// mayBeSeveralRows reports whether each line that value spans would have the header's width without quoting.
func (r *recordReader) mayBeSeveralRows(value []byte) bool {
	lines := strings.FieldsFunc(
		`"`+string(value)+`"`,
		func(character rune) bool { return character == '\r' || character == '\n' },
	)
	for index, line := range lines {
		expectedCount := r.headerCellCount - 1
		switch {
		case index == 0:
			expectedCount -= len(r.valueEnds)
		case index == len(lines)-1:
			expectedCount = len(r.valueEnds)
		case strings.TrimSpace(line) == "":
			continue
		}
		if strings.Count(line, r.delimiter) != expectedCount {
			return false
		}
	}
	return len(lines) > 1
}

func (r *recordReader) newQuoteError(problem string) error {
	if r.isTSV {
		return fmt.Errorf("%w: %s; %s", errCSVQuote, problem, tsvQuoteRemedy)
	}
	return fmt.Errorf("%w: %s; a quote inside of a quoted value is written twice", errCSVQuote, problem)
}
