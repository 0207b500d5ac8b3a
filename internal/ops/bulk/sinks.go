package bulk

import (
	"io"
	"os"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ingest/vectorfile"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// jsonSink writes JSON Lines. It omits the key of a null, and writes dynamic keys beside the fields.
type jsonSink struct {
	file   io.Writer
	schema *seguepb.Schema
}

func (s *jsonSink) encodeRows(rows column.Batch) (func() error, error) {
	fields := make([]*seguepb.Field, len(rows))
	for index := range rows {
		fields[index] = schema.FindField(s.schema, rows[index].FieldID)
	}
	text := make([]byte, 0, 3*getBatchBytes(rows))
	for row := range rows.Len() {
		separator := byte('{')
		for index, field := range fields {
			if values := &rows[index]; field.GetDynamic() {
				if members, _ := cutBraces(string(values.Bytes(row))); strings.TrimSpace(members) != "" {
					text = appendSingleLine(append(text, ','), members)
				}
			} else if !values.IsNull(row) {
				text = append(jsonvalue.AppendString(append(text, separator), field.GetName()), ':')
				text, separator = formatJSONValue(text, field.GetType(), values, row), ','
			}
		}
		text = append(text, "}\n"...)
	}
	return func() error {
		_, err := s.file.Write(text)
		return err
	}, nil
}

func (s *jsonSink) finishFile() error { return nil }

// vectorSink writes one vector field as NumPy or fvecs.
type vectorSink struct {
	file     *os.File
	format   Format
	field    *seguepb.Field
	rowCount int64
}

func newVectorSink(
	file *os.File,
	format Format,
	collectionSchema *seguepb.Schema,
	fieldName string,
) (*vectorSink, error) {
	field, err := chooseVectorField(collectionSchema, fieldName)
	if err == nil && format == NumPy {
		_, err = file.Write(vectorfile.FormatNumPyHeader(0, int(field.GetDimension())))
	}
	return &vectorSink{file: file, format: format, field: field}, err
}

func (s *vectorSink) encodeRows(rows column.Batch) (func() error, error) {
	data := rows.Find(s.field.GetId()).Data
	if s.format == Fvecs {
		data = vectorfile.AppendFvecs(nil, column.Cast[float32](data), int(s.field.GetDimension()))
	}
	return func() error {
		s.rowCount += int64(rows.Len())
		_, err := s.file.Write(data)
		return err
	}, nil
}

func (s *vectorSink) finishFile() (err error) {
	if s.format == NumPy {
		_, err = s.file.WriteAt(vectorfile.FormatNumPyHeader(s.rowCount, int(s.field.GetDimension())), 0)
	}
	return err
}
