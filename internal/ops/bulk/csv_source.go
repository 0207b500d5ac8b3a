package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// unnamedColumnPrefix precedes the number of a column with an empty header.
const unnamedColumnPrefix = "__column_"

var fieldNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

// csvRow is a record that is not empty, and its first line.
type csvRow struct {
	number int64
	cells  []string
}

// csvSource reads CSV with a header.
type csvSource struct {
	options *ImportOptions
	text    *textFile
	reader  *recordReader
	// cellCount is that of the header.
	cellCount int
	// columns describes the cells at cellIndexes.
	columns     []inputColumn
	cellIndexes []int
	// unnamedIndexes are the cells without a header, which must be empty.
	unnamedIndexes []int
	// next is the next row. It has no cells at the end of the file.
	next csvRow
}

func newCSVSource(file inputFile, size int64, format Format, options *ImportOptions) (*csvSource, error) {
	text, err := openTextFile(file, size)
	if err != nil {
		return nil, err
	}
	delimiter := cmp.Or(options.Delimiter, map[Format]rune{CSV: ',', TSV: '\t'}[format])
	s := &csvSource{
		options: options,
		text:    text,
		reader:  newRecordReader(text.Reader, delimiter, format == TSV && delimiter == '\t'),
	}
	if err := s.readRow(); err != nil || s.next.cells == nil {
		return s, explainHeaderError(err)
	}
	if header := s.next.cells; len(header) == 1 && strings.ContainsAny(header[0], ",;\t|") {
		return nil, fmt.Errorf("the header %.80q has no %q; pass its separator as --delimiter", header[0], delimiter)
	}
	for index, header := range s.next.cells {
		header = cmp.Or(strings.TrimSpace(header), fmt.Sprint(unnamedColumnPrefix, index+1))
		name, isUsed := options.mapName(header)
		switch {
		case !isUsed:
		case strings.HasPrefix(name, unnamedColumnPrefix):
			s.unnamedIndexes = append(s.unnamedIndexes, index)
		case numberPattern.MatchString(name) && index == 0:
			return nil, fmt.Errorf(
				"the first line starts with the number %s, expected a header with the column names",
				name,
			)
		case slices.ContainsFunc(s.columns, func(other inputColumn) bool { return other.name == name }):
			return nil, fmt.Errorf("the header has the column %q twice", name)
		default:
			s.columns, s.cellIndexes = append(s.columns, inputColumn{name: name}), append(s.cellIndexes, index)
		}
	}
	if err := s.readRow(); err != nil || s.next.cells == nil {
		return s, err
	}
	for position, index := range s.cellIndexes {
		s.columns[position].describeEncodedVector(string(jsonvalue.AppendString(nil, s.next.cells[index])))
	}
	return s, nil
}

func explainHeaderError(err error) error {
	if errors.Is(err, errCSVQuote) {
		return fmt.Errorf("%w; if the file has another separator, pass it as --delimiter", err)
	}
	return err
}

// readRow skips the records whose cells are all empty.
func (s *csvSource) readRow() error {
	for {
		row, err := s.reader.readRecord()
		if s.next = (csvRow{}); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("invalid CSV: %w", err)
		}
		if !slices.ContainsFunc(row.cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			continue
		}
		if s.cellCount = cmp.Or(s.cellCount, len(row.cells)); len(row.cells) != s.cellCount {
			return &RowError{
				row.number,
				fmt.Errorf("the row has %d values, and the first line has %d; that line must be "+
					"the header, and a value with the separator needs quotes", len(row.cells), s.cellCount),
			}
		}
		s.next = row
		return s.checkRow()
	}
}

func (s *csvSource) checkRow() error {
	for index, cell := range s.next.cells {
		if !utf8.ValidString(cell) || s.text.isUTF16 && strings.ContainsRune(cell, utf8.RuneError) {
			return &RowError{
				s.next.number,
				fmt.Errorf("value %d is not valid Unicode; convert the file to UTF-8 with iconv", index+1),
			}
		}
		if cell != "" && slices.Contains(s.unnamedIndexes, index) {
			return &RowError{
				s.next.number,
				fmt.Errorf("column %d has a value and no header, as a pandas index does; pass "+
					"--ignore %s%[1]d or --rename %[2]s%[1]d=FIELD, or remove any line above the header", index+1, unnamedColumnPrefix),
			}
		}
	}
	return nil
}

// missingValueMarkers are what NumPy, Spark, R, spreadsheets and databases write for a missing value.
var missingValueMarkers = []string{"NaN", "nan", "NA", "N/A", "n/a", "#N/A", "NULL", `\N`}

// trimCell returns the text of a cell that is not a string, which is empty for a missing value.
func trimCell(cell string) string {
	if cell = strings.TrimSpace(cell); slices.Contains(missingValueMarkers, cell) {
		return ""
	}
	return cell
}

// inferTypes reads the remaining rows into options.csvTypes. So a column has one type in every row of every file.
func (s *csvSource) inferTypes(checkCanceled func() error) error {
	kinds := make([]cellKinds, len(s.columns))
	for s.hasNextRow() {
		for position, index := range s.cellIndexes {
			if kinds[position]&textCell == 0 {
				kinds[position] |= classifyCell(s.next.cells[index])
			}
		}
		if err := cmp.Or(s.readRow(), checkCanceled()); err != nil {
			return err
		}
	}
	for position, described := range s.columns {
		s.options.csvTypes[described.name] |= kinds[position]
	}
	return nil
}

// applyCSVTypes follows inferTypes of every file. A column whose name no field can have stays a dynamic key.
func (o *ImportOptions) applyCSVTypes(columns []inputColumn) {
	for index, described := range columns {
		if kinds, isCSV := o.csvTypes[described.name]; isCSV && fieldNamePattern.MatchString(described.name) {
			columns[index].dataType = kinds.getDataType()
			if described.name == o.chooseKeyName(columns) {
				columns[index].dataType = kinds.getKeyType()
			}
		}
	}
}

func (s *csvSource) listColumns() []inputColumn { return s.columns }

func (s *csvSource) getDefinition() *definition { return nil }

func (s *csvSource) hasNextRow() bool { return s.next.cells != nil }

func (s *csvSource) readChunk(byteCount int) (chunk, error) {
	var rows []csvRow
	for remaining := 2 * byteCount; remaining > 0 && len(rows) < maxChunkRows && s.hasNextRow(); {
		rows = append(rows, s.next)
		for _, cell := range s.next.cells {
			remaining -= len(cell)
		}
		if err := s.readRow(); err != nil {
			return chunk{}, err
		}
	}
	if len(rows) == 0 {
		return chunk{}, errNoMoreTasks
	}
	fraction, err := s.text.takeFraction()
	return chunk{fraction, func(builder *rowBuilder) error {
		builder.reserveRows(len(rows))
		for _, row := range rows {
			for position, index := range s.cellIndexes {
				if err := s.appendCell(builder, s.columns[position].name, row.cells[index]); err != nil {
					return &RowError{row.number, err}
				}
			}
			if err := builder.finishRow(row.number); err != nil {
				return err
			}
		}
		return nil
	}}, err
}

// formatCell returns the JSON text of a cell that is not empty, in a column of dataType.
func formatCell(cell string, dataType schemapb.DataType) string {
	switch dataType {
	case schemapb.DataType_VarChar, schemapb.DataType_None:
		return string(jsonvalue.AppendString(nil, cell))
	case schemapb.DataType_Bool:
		return strings.ToLower(strings.TrimSpace(cell))
	}
	return strings.TrimSpace(cell)
}

// appendCell converts a cell to the type of its field, or for a dynamic key to that of its column.
func (s *csvSource) appendCell(builder *rowBuilder, name, cell string) error {
	output, err := builder.findTarget(name)
	if err != nil {
		return err
	}
	cellType := s.options.csvTypes[name].getDataType()
	isString := output == nil && cellType == schemapb.DataType_VarChar ||
		output != nil && output.field.GetType() == schema.TypeString
	if !isString {
		cell = trimCell(cell)
	}
	switch {
	case cell == "" && (output == nil || !isString || output.field.GetNullable() || output.field.DefaultValue != nil ||
		output.field.GetPrimaryKey()):
	case output == nil:
		builder.addDynamicMember(string(jsonvalue.AppendString(nil, name)), ":", formatCell(cell, cellType))
	case isString:
		output.values.Append([]byte(cell))
	case output.field.GetType() == schema.TypeVector && !strings.HasPrefix(cell, `{"`):
		components, splitError := splitVectorText(cell)
		err = appendComponents(output, cell, components, splitError)
	case isValidJSON(cell):
		err = builder.appendJSONValue(output, cell)
	case output.field.GetType() == schema.TypeJSON:
		err = fmt.Errorf("the value is %.64q, expected JSON", cell)
	default:
		err = builder.appendJSONValue(output, formatCell(cell, classifyCell(cell).getDataType()))
	}
	if err != nil {
		return newFieldError(output.field, err)
	}
	return nil
}
