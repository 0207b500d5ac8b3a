package bulk

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// target is a field and the column that receives its values.
type target struct {
	field  *seguepb.Field
	values *column.Column
}

// rowBuilder collects the rows of one chunk. A source appends the values of a row that are not null,
// and then calls finishRow.
type rowBuilder struct {
	schema *seguepb.Schema
	// storedSchema is the collection's, of which schema is the widenSchema.
	storedSchema *seguepb.Schema
	// rows has an empty key column if generatesKeys is set.
	rows column.Batch
	// rowNumbers has RowError.Row of each finished row.
	rowNumbers    []int64
	generatesKeys bool
	// partitions has the values that each row gets.
	partitions []partition
	// lineNames has the keys of the current line of JSON Lines, which override partitions.
	lineNames []string

	targets       []target
	targetsByName map[string]*target
	// dynamicObject is the current row's dynamic keys, as a JSON object without its closing brace.
	dynamicObject []byte
}

func newRowBuilder(collectionSchema *seguepb.Schema, generatesKeys bool) *rowBuilder {
	builder := &rowBuilder{
		schema:        collectionSchema,
		rows:          schema.NewBatch(collectionSchema),
		generatesKeys: generatesKeys,
		targetsByName: map[string]*target{},
	}
	builder.targets = make([]target, len(builder.rows))
	for index := range builder.rows {
		builder.targets[index] = target{
			schema.FindField(collectionSchema, builder.rows[index].FieldID),
			&builder.rows[index],
		}
		builder.targetsByName[builder.targets[index].field.GetName()] = &builder.targets[index]
	}
	return builder
}

// reserveRows avoids the growth of the fixed-width columns.
func (b *rowBuilder) reserveRows(rowCount int) {
	for index := range b.rows {
		// The bound holds for a file whose rows are much shorter than the schema's, and thus invalid.
		b.rows[index].Data = make([]byte, 0, min(rowCount*b.rows[index].Width, maxRequestBytes))
	}
}

// findTarget returns nil for a name that becomes a dynamic key.
func (b *rowBuilder) findTarget(name string) (*target, error) {
	found := b.targetsByName[name]
	switch {
	case found == nil && b.targetsByName[dynamicFieldName] == nil:
		return nil, fmt.Errorf(
			"field %.255q: the collection has no such field and no dynamic field; see --rename and --ignore",
			name,
		)
	case found == nil:
		return nil, nil
	case found.field.GetPrimaryKey() && b.generatesKeys:
		return nil, newFieldError(found.field, errors.New("the row has a key, and the first row of the file has none"))
	case found.values.Len() > len(b.rowNumbers):
		return nil, newFieldError(found.field, errors.New("the row has two values"))
	}
	return found, nil
}

// addDynamicMember adds one or more `"key":value` pairs to the current row.
func (b *rowBuilder) addDynamicMember(parts ...string) {
	separator := byte(',')
	if len(b.dynamicObject) == 0 {
		separator = '{'
	}
	b.dynamicObject = append(b.dynamicObject, separator)
	for _, part := range parts {
		b.dynamicObject = append(b.dynamicObject, part...)
	}
}

// addDynamicObject adds the members of a JSON object to the current row.
func (b *rowBuilder) addDynamicObject(text string) error {
	members, isObject := cutBraces(text)
	if !isObject {
		return fmt.Errorf("the value is %.64s, expected a JSON object", text)
	}
	if strings.TrimSpace(members) != "" {
		b.addDynamicMember(members)
	}
	return nil
}

func cutBraces(text string) (members string, isObject bool) {
	text = strings.TrimSpace(text)
	if len(text) < 2 || text[0] != '{' || text[len(text)-1] != '}' {
		return "", false
	}
	return text[1 : len(text)-1], true
}

// finishRow adds the partitions, and gives each field without a value its default or null.
func (b *rowBuilder) finishRow(rowNumber int64) error {
	for _, source := range b.partitions {
		if slices.Contains(b.lineNames, source.name) {
			continue
		}
		if err := b.appendPartition(source); err != nil {
			return &RowError{rowNumber, fmt.Errorf("directory %s=%s: %w", source.name, source.text, err)}
		}
	}
	for _, output := range b.targets {
		switch field := output.field; {
		case output.values.Len() > len(b.rowNumbers) || field.GetPrimaryKey() && b.generatesKeys:
		case field.GetDynamic() && len(b.dynamicObject) == 0:
			output.values.Append([]byte("{}"))
		case field.GetDynamic():
			output.values.Append(append(b.dynamicObject, '}'))
			b.dynamicObject = b.dynamicObject[:0]
		case field.DefaultValue != nil:
			output.values.Append(field.DefaultValue)
		case field.GetNullable():
			output.values.AppendNull()
		default:
			return &RowError{
				rowNumber,
				newFieldError(
					field,
					errors.New("the value is absent or null, and the field is not nullable and has no default"),
				),
			}
		}
	}
	b.rowNumbers = append(b.rowNumbers, rowNumber)
	return nil
}

func newFieldError(field *seguepb.Field, err error) error {
	return fmt.Errorf("field %q: %w", field.GetName(), err)
}

func checkDimension(field *seguepb.Field, dimension int) error {
	if dimension != int(field.GetDimension()) {
		return fmt.Errorf("the dimension is %d, expected %d", dimension, field.GetDimension())
	}
	return nil
}
