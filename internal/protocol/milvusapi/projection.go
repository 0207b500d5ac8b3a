package milvusapi

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// projection is the resolved output_fields of a request.
type projection struct {
	fields []*seguepb.Field
	// dynamicKeys are the keys of the dynamic field that the request names.
	dynamicKeys []string
	// selectsKeys is set if the dynamic field is restricted to dynamicKeys.
	selectsKeys bool
	// maskedKeys are the names of added fields. Older rows can have such a dynamic key, which only dynamicKeys selects.
	maskedKeys []string
}

func resolveProjection(collectionSchema *seguepb.Schema, names []string) (projection, error) {
	var resolved projection
	if len(names) > maxOutputFieldCount {
		return resolved, newInvalidError(
			"output_fields has %d names, and the limit is %d",
			len(names),
			maxOutputFieldCount,
		)
	}
	dynamicField := schema.FindDynamicField(collectionSchema)
	for _, padded := range names {
		name := strings.TrimSpace(padded)
		// The spaces can be part of a dynamic key.
		if name != padded && dynamicField != nil {
			resolved.dynamicKeys = append(resolved.dynamicKeys, padded)
		}
		if name == "*" {
			for _, field := range collectionSchema.GetFields() {
				if !schema.IsFunctionOutput(field) && !schema.IsHidden(field) {
					resolved.addField(field)
				}
			}
		} else if field := schema.FindFieldByName(collectionSchema, name); schema.IsFunctionOutput(field) {
			return resolved, newInvalidError(
				"output field %q is the output of a BM25 function, and has no values",
				name,
			)
		} else if field != nil {
			resolved.addField(field)
		} else if key, isKey := parseDynamicKey(name); !isKey {
			return resolved, newUnsupportedError("the expression %.255q in output_fields", name)
		} else if dynamicField == nil {
			return resolved, newInvalidError("output field %.255q does not exist", name)
		} else if !slices.Contains(resolved.dynamicKeys, key) {
			resolved.dynamicKeys = append(resolved.dynamicKeys, key)
		}
	}
	resolved.selectsKeys = len(resolved.dynamicKeys) > 0 && !slices.Contains(resolved.fields, dynamicField)
	if resolved.selectsKeys {
		resolved.addField(dynamicField)
	}
	for _, field := range listAddedFields(collectionSchema) {
		switch name := field.GetName(); {
		case dynamicField == nil:
		case !slices.Contains(resolved.dynamicKeys, name):
			resolved.maskedKeys = append(resolved.maskedKeys, name)
		case slices.Contains(resolved.fields, field):
			// A row of a result has one value for each name.
			return resolved, newInvalidError("output_fields selects both the field %q and the dynamic key that it "+
				"masks, which have one name in a result; read them in two calls, and the key without \"*\"", name)
		}
	}
	return resolved, nil
}

// parseDynamicKey accepts `key` and `$meta["key"]`, but no aggregate and no other path.
func parseDynamicKey(name string) (key string, isKey bool) {
	if quoted, hasPrefix := strings.CutPrefix(name, dynamicFieldName+"["); hasPrefix {
		return filter.ParseString(strings.TrimSuffix(quoted, "]"))
	}
	return name, !strings.ContainsAny(name, "([") && strings.Trim(name, "*") != ""
}

func (p *projection) addField(field *seguepb.Field) {
	if !slices.Contains(p.fields, field) {
		p.fields = append(p.fields, field)
	}
}

// listFieldIDs returns ReadOptions.OutputFieldIDs.
func (p *projection) listFieldIDs() []uint32 {
	var ids []uint32
	for _, field := range p.fields {
		if !field.GetPrimaryKey() {
			ids = append(ids, field.GetId())
		}
	}
	return ids
}

// listNames returns the output_fields of the response.
func (p *projection) listNames() []string {
	var names []string
	for _, field := range p.fields {
		if !field.GetDynamic() || !p.selectsKeys {
			names = append(names, field.GetName())
		}
	}
	return append(names, p.dynamicKeys...)
}

// hasMaskedKey reports whether the request names a dynamic key that a field of collection masks.
func (p *projection) hasMaskedKey(collection *Collection) bool {
	return slices.ContainsFunc(p.dynamicKeys, func(key string) bool {
		return schema.FindFieldByName(getSchema(collection), key) != nil
	})
}

// adaptNamesToGo adds the dynamic field to names if it has a masked key. The Go SDK takes the name of such a key for the
// field, and would discard the column.
func (p *projection) adaptNamesToGo(ctx context.Context, collection *Collection, names []string) []string {
	if p.selectsKeys && p.hasMaskedKey(collection) && strings.Contains(getHeader(ctx, userAgentHeader), "grpc-go") {
		return append(slices.Clip(names), dynamicFieldName)
	}
	return names
}

// hasRedundantKeys reports whether the request names dynamic keys beside the whole dynamic field.
func (p *projection) hasRedundantKeys() bool { return len(p.dynamicKeys) > 0 && !p.selectsKeys }

// getMaxRowCount returns how many rows a result may have, estimated from its columns of fixed width.
func (p *projection) getMaxRowCount() int {
	rowBytes := 8
	for _, field := range p.fields {
		rowBytes += schema.NewColumn(field).Width
	}
	return min(MaxResultBytes/rowBytes, maxResultRows)
}

func (p *projection) encodeRows(rows column.Batch) ([]*schemapb.FieldData, error) {
	columns, err := p.selectColumns(rows)
	if err != nil {
		return nil, err
	}
	fieldsData := make([]*schemapb.FieldData, len(p.fields))
	for index, field := range p.fields {
		if fieldsData[index], err = encodeColumn(field, columns[index]); err != nil {
			return nil, err
		}
	}
	return fieldsData, nil
}

// selectColumns returns the values of each of fields.
func (p *projection) selectColumns(rows column.Batch) ([]*column.Column, error) {
	columns, totalBytes := make([]*column.Column, len(p.fields)), 0
	for index, field := range p.fields {
		values := rows.Find(field.GetId())
		if values == nil {
			return nil, fmt.Errorf("the result lacks field %q", field.GetName())
		}
		columns[index] = p.selectValues(values)
		totalBytes += len(columns[index].Data)
	}
	return columns, checkResultBytes(totalBytes, rows.Len())
}

// selectValues returns values without the dynamic keys that the request does not name.
func (p *projection) selectValues(values *column.Column) *column.Column {
	isDynamic := func(field *seguepb.Field) bool { return field.GetDynamic() && field.GetId() == values.FieldID }
	switch {
	case p.selectsKeys && slices.ContainsFunc(p.fields, isDynamic):
		return selectKeys(values, p.dynamicKeys, true)
	case len(p.maskedKeys) > 0 && slices.ContainsFunc(p.fields, isDynamic):
		return selectKeys(values, p.maskedKeys, false)
	}
	return values
}

// selectKeys returns a copy of a column of JSON objects that has only the given keys, or only the others.
func selectKeys(objects *column.Column, keys []string, keepsListed bool) *column.Column {
	selected := &column.Column{FieldID: objects.FieldID}
	var text []byte
	for row := range objects.Len() {
		text = append(text[:0], '{')
		for key, value := range gjson.ParseBytes(objects.Bytes(row)).ForEach {
			if slices.Contains(keys, key.Str) == keepsListed {
				text = append(append(append(append(text, key.Raw...), ':'), value.Raw...), ',')
			}
		}
		selected.Append(append(bytes.TrimSuffix(text, []byte(",")), '}'))
	}
	return selected
}
