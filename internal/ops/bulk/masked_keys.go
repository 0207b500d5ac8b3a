package bulk

import (
	"context"
	"fmt"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// maskedKeyPrefix precedes the name of a masked dynamic key in a file. No write can have a key that names a field.
const maskedKeyPrefix = "$masked."

func formatDynamicKey(name string) string { return fmt.Sprintf("%s[%q]", dynamicFieldName, name) }

// listMaskedKeys returns each added field whose name is a dynamic key of older rows.
func (c *client) listMaskedKeys(ctx context.Context, source *collection) (names []string, err error) {
	described := source.description.GetSchema()
	for index, field := range described.GetFields() {
		// The dynamic field has the first ID after those of the original fields.
		if !described.GetEnableDynamicField() || field.GetFieldID() <= int64(schema.FirstFieldID+index) {
			continue
		}
		key := formatDynamicKey(field.GetName())
		rowCount, err := c.countRows(ctx, source, "exists "+key)
		if err != nil {
			return nil, err
		}
		if rowCount > 0 {
			names = append(names, field.GetName())
			c.reportNotice("the file has %s of %d rows as the dynamic key %q, because a field has its name",
				key, rowCount, maskedKeyPrefix+field.GetName())
		}
	}
	return names, nil
}

// addMaskedKey adds the masked values of name to the dynamic field of rows. A read of whole rows omits them.
func (c *client) addMaskedKey(ctx context.Context, source *collection, rows column.Batch, name string) error {
	valuesByKey := map[string]string{}
	if err := c.readMaskedValues(ctx, source, rows.Keys(), 0, rows.Len(), name, valuesByKey); err != nil {
		return err
	}
	field, newName := schema.FindDynamicField(source.schema), maskedKeyPrefix+name
	objects, extended := rows.Find(field.GetId()), schema.NewColumn(field)
	for row := range rows.Len() {
		text := objects.Bytes(row)
		if value, isFound := valuesByKey[string(rows.Keys().Bytes(row))]; isFound {
			members := []byte{'{'}
			for key, member := range gjson.ParseBytes(text).ForEach {
				if key.Str == newName {
					return fmt.Errorf("a row has both %s and %s", formatDynamicKey(name), formatDynamicKey(newName))
				}
				members = append(members, key.Raw+":"+member.Raw+","...)
			}
			text = append(jsonvalue.AppendString(members, newName), ":"+value+"}"...)
		}
		extended.Append(text)
	}
	*objects = extended
	return nil
}

// readMaskedValues adds the JSON text of the dynamic key name to valuesByKey, for the keys [start, end) that have one.
func (c *client) readMaskedValues(
	ctx context.Context, source *collection, keys *column.Column, start, end int, name string,
	valuesByKey map[string]string,
) error {
	selection := keyRange{listed: getKeyList(keys, start, end)}
	fieldsData, found, err := c.queryRange(ctx, source, selection, formatDynamicKey(name), 0, end-start)
	if middle := (start + end) / 2; middle > start && isRefusal(err, milvusapi.ErrInvalid) {
		// Long values can exceed the limit of a result.
		if err := c.readMaskedValues(ctx, source, keys, start, middle, name, valuesByKey); err != nil {
			return err
		}
		return c.readMaskedValues(ctx, source, keys, middle, end, name, valuesByKey)
	}
	dynamicIndex := slices.IndexFunc(fieldsData, (*schemapb.FieldData).GetIsDynamic)
	if dynamicIndex < 0 {
		return err
	}
	foundKeys := convertKeys(source, found)
	for row, object := range fieldsData[dynamicIndex].GetScalars().GetJsonData().GetData() {
		// The object has only that key. If a stored row repeats it, the last value counts.
		for _, value := range gjson.ParseBytes(object).ForEach {
			valuesByKey[string(foundKeys.Bytes(row))] = value.Raw
		}
	}
	return nil
}
