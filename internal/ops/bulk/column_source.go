package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/ingest/vectorfile"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

var dataTypesByKind = map[byte]schemapb.DataType{
	'b': schemapb.DataType_Bool, 'i': schemapb.DataType_Int64, 'u': schemapb.DataType_Int64,
	'f': schemapb.DataType_Double, 'U': schemapb.DataType_VarChar,
}

// columnSource reads one NumPy file for each column, as pymilvus's bulk writer stores them.
type columnSource struct {
	columns []inputColumn
	// For each column, one of the two readers is nil.
	vectors           []*vectorfile.Reader
	scalars           []*vectorfile.ScalarReader
	rowBytes          int
	nextRow, rowCount int64
}

func newColumnSource(files []*os.File, options *ImportOptions) (*columnSource, error) {
	s := &columnSource{}
	for _, file := range files {
		fileName := filepath.Base(file.Name())
		if name, isUsed := options.mapName(strings.TrimSuffix(fileName, filepath.Ext(fileName))); isUsed {
			if err := s.addColumn(name, file); err != nil {
				return nil, fmt.Errorf("the column file %s: %w", fileName, err)
			}
		}
	}
	return s, nil
}

func (s *columnSource) addColumn(name string, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	described, rowCount := inputColumn{name: name}, int64(0)
	var vectors *vectorfile.Reader
	scalars, err := vectorfile.NewScalarReader(file, info.Size())
	if err == nil && scalars != nil {
		described.dataType, rowCount = dataTypesByKind[scalars.GetKind()], scalars.RowCount
	} else if err == nil {
		if vectors, err = vectorfile.NewReader(vectorfile.NumPy, file, info.Size()); err == nil {
			described.dimension, described.mayBeBytes, rowCount = vectors.Dimension, vectors.IsUint8(), vectors.RowCount
		}
	}
	if err != nil {
		return err
	}
	if len(s.columns) > 0 && rowCount != s.rowCount {
		return fmt.Errorf("it has %d rows, and the column %q has %d", rowCount, s.columns[0].name, s.rowCount)
	}
	s.columns, s.vectors, s.scalars = append(
		s.columns,
		described,
	), append(
		s.vectors,
		vectors,
	), append(
		s.scalars,
		scalars,
	)
	s.rowCount, s.rowBytes = rowCount, s.rowBytes+int(info.Size()/max(rowCount, 1))
	return nil
}

func (s *columnSource) listColumns() []inputColumn { return s.columns }

func (s *columnSource) getDefinition() *definition { return nil }

func (s *columnSource) hasNextRow() bool { return s.nextRow < s.rowCount }

func (s *columnSource) readChunk(byteCount int) (chunk, error) {
	if !s.hasNextRow() {
		return chunk{}, errNoMoreTasks
	}
	firstRow, rowCount := s.nextRow, int(min(int64(getChunkRowCount(byteCount, s.rowBytes)), s.rowCount-s.nextRow))
	s.nextRow += int64(rowCount)
	return chunk{float64(rowCount) / float64(s.rowCount), func(builder *rowBuilder) (err error) {
		vectors, texts := make([][]float32, len(s.columns)), make([][]string, len(s.columns))
		for index, described := range s.columns {
			if s.vectors[index] != nil {
				vectors[index], err = s.vectors[index].ReadRows(firstRow, rowCount)
			} else {
				texts[index], err = s.scalars[index].ReadTexts(firstRow, rowCount)
			}
			if err != nil {
				return fmt.Errorf("column %q: %w", described.name, err)
			}
		}
		for row := range rowCount {
			rowNumber := firstRow + int64(row) + 1
			for index, described := range s.columns {
				if dimension := described.dimension; dimension > 0 {
					err = builder.appendNamedVector(described, vectors[index][row*dimension:][:dimension])
				} else {
					err = builder.appendNamedScalar(described, texts[index][row])
				}
				if err != nil {
					return &RowError{rowNumber, err}
				}
			}
			if err := builder.finishRow(rowNumber); err != nil {
				return err
			}
		}
		return nil
	}}, nil
}

func (b *rowBuilder) appendNamedVector(described inputColumn, vector []float32) error {
	output, err := b.findTarget(described.name)
	if err != nil {
		return err
	}
	if output == nil || output.field.GetType() != schema.TypeVector {
		return fmt.Errorf(
			"column %q has two axes, and the collection has no such vector field; see --rename and --ignore",
			described.name,
		)
	}
	if described.mayBeBytes && b.isByteForm(output.field, len(vector)) {
		vector = decodeByteForm(b, output.field, vector)
	}
	if err := checkDimension(output.field, len(vector)); err != nil {
		return newFieldError(output.field, err)
	}
	output.values.Data = append(output.values.Data, column.Cast[byte](vector)...)
	return nil
}

// appendNamedScalar takes a result of ScalarReader.ReadTexts. As in Parquet, a string in a JSON field is JSON text.
func (b *rowBuilder) appendNamedScalar(described inputColumn, text string) error {
	output, err := b.findTarget(described.name)
	if err != nil {
		return err
	}
	if described.dataType == schemapb.DataType_VarChar && (output == nil || output.field.GetType() != schema.TypeJSON) {
		text = string(jsonvalue.AppendString(nil, text))
	} else if !isValidJSON(text) {
		return fmt.Errorf("field %q: the value %.64q is neither a finite number nor JSON", described.name, text)
	}
	if output == nil {
		b.addDynamicMember(string(jsonvalue.AppendString(nil, described.name)), ":", text)
	} else if err := b.appendJSONValue(output, text); err != nil {
		return newFieldError(output.field, err)
	}
	return nil
}
