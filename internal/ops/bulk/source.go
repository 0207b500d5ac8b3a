package bulk

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ingest/vectorfile"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// chunk is a run of consecutive rows of a file.
type chunk struct {
	// fraction is the chunk's part of the file.
	fraction float64
	// decodeRows appends the rows to builder. Chunks are decoded concurrently.
	decodeRows func(builder *rowBuilder) error
}

// source reads one input file.
type source interface {
	// listColumns returns the columns, after ImportOptions.Renames and Ignored.
	listColumns() []inputColumn
	// getDefinition returns the definition that an export stored, or nil.
	getDefinition() *definition
	// hasNextRow reports whether readChunk would return a row.
	hasNextRow() bool
	// readChunk returns about byteCount bytes of rows, or errNoMoreTasks.
	readChunk(byteCount int) (chunk, error)
}

// inputFile is the part of *os.File that the sources use.
type inputFile interface {
	io.ReadSeeker
	io.ReaderAt
}

// layout is what the header and the path of a file say about its rows.
type layout struct {
	// columns includes the partitions.
	columns    []inputColumn
	partitions []partition
	definition *definition
	format     Format
	hasRows    bool
	// hasOnlyVectors is set for a format without keys and column names.
	hasOnlyVectors bool
}

func (l *layout) hasColumn(name string) bool {
	return slices.ContainsFunc(l.columns, func(input inputColumn) bool { return input.name == name })
}

// addPartitions adds those that the file does not store. An export has every value, unless another program has
// partitioned it by a field, which then keeps only the Parquet metadata.
func (l *layout) addPartitions(partitions []partition) error {
	for _, source := range partitions {
		if l.definition != nil {
			stored, err := l.definition.decodeSchema()
			if err != nil {
				return err
			}
			isStored := schema.FindFieldByName(stored, source.name) != nil || source.name == partitionField.GetName()
			if l.format != Parquet || !isStored {
				continue
			}
		}
		// Each line of JSON Lines has its own columns.
		if l.format == JSONLines || !l.hasColumn(source.name) {
			l.partitions = append(l.partitions, source)
		}
		if !l.hasColumn(source.name) {
			l.columns = append(l.columns, source.inputColumn)
		}
	}
	return nil
}

// input is an open file, or the open files of a set of NumPy columns.
type input struct {
	source
	layout
	// paths names each of files as the import's arguments do.
	paths []string
	files []*os.File
	size  int64
}

func (i *input) closeFiles() {
	for _, file := range i.files {
		file.Close()
	}
}

func openRegularFile(path string) (*os.File, int64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if !info.Mode().IsRegular() {
		return nil, 0, fmt.Errorf("the file mode is %s, expected a regular file", info.Mode())
	}
	file, err := os.Open(path)
	return file, info.Size(), err
}

// openInput takes local paths: that of one file, or those of a set of NumPy columns.
func openInput(paths []string, partitions []partition, options *ImportOptions) (*input, error) {
	opened := &input{paths: paths}
	for _, path := range paths {
		file, size, err := openRegularFile(path)
		if err != nil {
			opened.closeFiles()
			return nil, err
		}
		opened.files, opened.size = append(opened.files, file), opened.size+size
	}
	var err error
	opened.format, err = resolveImportFormat(options.Format, paths[0])
	switch file, format := opened.files[0], opened.format; {
	case err != nil:
	case len(paths) > 1:
		opened.source, err = newColumnSource(opened.files, options)
	case format == Parquet:
		opened.source, err = newParquetSource(file, options)
	case format == JSONLines:
		opened.source, err = newJSONSource(file, opened.size, findDefinitionPath(paths[0]), options)
	case format.isDelimited():
		opened.source, err = newCSVSource(file, opened.size, format, options)
	default:
		opened.hasOnlyVectors = true
		opened.source, err = newVectorSource(vectorfile.Format(format), file, opened.size, options)
	}
	if err == nil {
		opened.columns, opened.definition = slices.Clone(opened.listColumns()), opened.getDefinition()
		opened.hasRows = opened.hasNextRow()
		err = opened.addPartitions(partitions)
	}
	if err != nil {
		opened.closeFiles()
		return nil, err
	}
	return opened, nil
}

// listDefinitionPaths returns where an export has stored the definition of a file, which may since have been compressed.
func listDefinitionPaths(path string) []string {
	return slices.Compact([]string{path + definitionSuffix, strings.TrimSuffix(path, ".gz") + definitionSuffix})
}

// findDefinitionPath prefers the definition beside the target of a symbolic link, where an export writes it.
func findDefinitionPath(path string) string {
	candidates := listDefinitionPaths(path)
	if target, err := filepath.EvalSymlinks(path); err == nil {
		candidates = append(listDefinitionPaths(target), candidates...)
	}
	for _, candidate := range candidates {
		if _, err := os.Stat(candidate); err == nil {
			return candidate
		}
	}
	return path + definitionSuffix
}

// mapName returns the field name of a column, and false if the column is ignored.
func (o *ImportOptions) mapName(name string) (string, bool) {
	if isFound := o.isNameFound[name]; isFound != nil && !isFound.Load() {
		isFound.Store(true)
	}
	return cmp.Or(o.Renames[name], name), !slices.Contains(o.Ignored, name)
}

func listVectorFields(collectionSchema *seguepb.Schema) (names []string) {
	for _, field := range collectionSchema.GetFields() {
		if schema.IsVector(field) {
			names = append(names, field.GetName())
		}
	}
	return names
}

// chooseVectorField returns the vector field with the given name, or the only one if name is empty.
func chooseVectorField(collectionSchema *seguepb.Schema, name string) (*seguepb.Field, error) {
	names := listVectorFields(collectionSchema)
	if name == "" && len(names) == 1 {
		name = names[0]
	}
	if !slices.Contains(names, name) {
		return nil, fmt.Errorf("--vector-field is %q, expected one of %q", name, names)
	}
	return schema.FindFieldByName(collectionSchema, name), nil
}

// vectorSource reads NumPy and fvecs files.
type vectorSource struct {
	reader *vectorfile.Reader
	// fieldName is empty for the collection's only vector field.
	fieldName string
	nextRow   int64
}

func newVectorSource(
	format vectorfile.Format,
	file io.ReaderAt,
	size int64,
	options *ImportOptions,
) (*vectorSource, error) {
	if len(options.VectorFields) > 1 {
		return nil, fmt.Errorf("--vector-field names %d fields, and the file holds one", len(options.VectorFields))
	}
	reader, err := vectorfile.NewReader(format, file, size)
	return &vectorSource{reader: reader, fieldName: cmp.Or(options.VectorFields...)}, err
}

func (s *vectorSource) listColumns() []inputColumn {
	return []inputColumn{{name: cmp.Or(s.fieldName, defaultVectorName), dimension: s.reader.Dimension}}
}

func (s *vectorSource) getDefinition() *definition { return nil }

func (s *vectorSource) hasNextRow() bool { return s.nextRow < s.reader.RowCount }

func (s *vectorSource) readChunk(byteCount int) (chunk, error) {
	firstRow := s.nextRow
	if firstRow == s.reader.RowCount {
		return chunk{}, errNoMoreTasks
	}
	rowCount := int(min(int64(getChunkRowCount(byteCount, 4*s.reader.Dimension)), s.reader.RowCount-firstRow))
	s.nextRow += int64(rowCount)
	return chunk{float64(rowCount) / float64(s.reader.RowCount), func(builder *rowBuilder) error {
		field, err := chooseVectorField(builder.schema, s.fieldName)
		if err != nil {
			return err
		}
		isByteForm := s.reader.IsUint8() && builder.isByteForm(field, s.reader.Dimension)
		if err := checkDimension(field, s.reader.Dimension); err != nil && !isByteForm {
			return &RowError{firstRow + 1, newFieldError(field, err)}
		}
		values, err := s.reader.ReadRows(firstRow, rowCount)
		if err != nil {
			return err
		}
		if isByteForm {
			values = decodeByteForm(builder, field, values)
		}
		builder.rows.Find(field.GetId()).Data = column.Cast[byte](values)
		for row := range int64(rowCount) {
			if err := builder.finishRow(firstRow + row + 1); err != nil {
				return err
			}
		}
		return nil
	}}, nil
}

// maxChunkRows bounds a chunk of small rows.
const maxChunkRows = 16384

func getChunkRowCount(byteCount, rowBytes int) int {
	return min(max(byteCount/max(rowBytes, 1), 1), maxChunkRows)
}
