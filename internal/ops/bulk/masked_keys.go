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

// readMaskedPage is readPage with the masked values, which a read of whole rows omits. A write can remove such a value,
// and none can set one. So a row has the values that are equal before and after its read, and is otherwise read again.
func (e *exporter) readMaskedPage(
	ctx context.Context, selection keyRange, limit int,
) (rows column.Batch, coveredKeys column.Column, hasMore bool, err error) {
	keys, limit, err := e.client.readKeys(ctx, e.source, selection, limit)
	if err != nil || keys.Len() == 0 {
		return nil, keys, false, err
	}
	membersByKey, err := e.readMaskedMembers(ctx, &keys)
	if err != nil {
		return nil, keys, false, err
	}
	selection.atMost = getKey(&keys, keys.Len()-1)
	if rows, coveredKeys, hasMore, err = e.readPage(ctx, selection, limit); !hasMore {
		coveredKeys, hasMore = keys, keys.Len() == limit
	}
	if err != nil || rows.Len() == 0 {
		return nil, coveredKeys, hasMore, err
	}
	for pending := *rows.Keys(); pending.Len() > 0; {
		if pending, err = e.updateMaskedMembers(ctx, &pending, membersByKey); err == nil && pending.Len() > 0 {
			rows, err = e.readRowsAgain(ctx, rows, &pending)
		}
		if err != nil {
			return nil, keys, false, err
		}
	}
	return rows, coveredKeys, hasMore, addMaskedMembers(e.source, rows, membersByKey)
}

// readMaskedMembers returns the masked values of each of keys as JSON members, each of which ends with a comma.
func (e *exporter) readMaskedMembers(ctx context.Context, keys *column.Column) (map[string]string, error) {
	membersByKey := map[string]string{}
	for _, name := range e.maskedKeys {
		valuesByKey := map[string]string{}
		if err := e.client.readMaskedValues(ctx, e.source, keys, 0, keys.Len(), name, valuesByKey); err != nil {
			return nil, err
		}
		prefix := string(jsonvalue.AppendString(nil, maskedKeyPrefix+name)) + ":"
		for key, value := range valuesByKey {
			membersByKey[key] += prefix + value + ","
		}
	}
	return membersByKey, nil
}

// updateMaskedMembers reads the entries of keys in membersByKey again, and returns the keys whose entry has changed.
func (e *exporter) updateMaskedMembers(
	ctx context.Context, keys *column.Column, membersByKey map[string]string,
) (changedKeys column.Column, err error) {
	maskedKeys, changedKeys := schema.NewColumn(e.source.key), schema.NewColumn(e.source.key)
	for row := range keys.Len() {
		if membersByKey[string(keys.Bytes(row))] != "" {
			maskedKeys.AppendRow(keys, row)
		}
	}
	if maskedKeys.Len() == 0 {
		return changedKeys, nil
	}
	current, err := e.readMaskedMembers(ctx, &maskedKeys)
	for row := range maskedKeys.Len() {
		if key := string(maskedKeys.Bytes(row)); current[key] != membersByKey[key] {
			membersByKey[key] = current[key]
			changedKeys.AppendRow(&maskedKeys, row)
		}
	}
	return changedKeys, err
}

// readRowsAgain returns rows with the current rows of keys, and without those that have been deleted.
func (e *exporter) readRowsAgain(ctx context.Context, rows column.Batch, keys *column.Column) (column.Batch, error) {
	isOutdated, retained := map[string]bool{}, []uint32(nil)
	for row := range keys.Len() {
		isOutdated[string(keys.Bytes(row))] = true
	}
	for row := range rows.Len() {
		if !isOutdated[string(rows.Keys().Bytes(row))] {
			retained = append(retained, uint32(row))
		}
	}
	rows = rows.Select(retained)
	for selection := (keyRange{listed: getKeyList(keys, 0, keys.Len())}); ; {
		found, coveredKeys, hasMore, err := e.readPage(ctx, selection, keys.Len())
		appendRows(rows, found)
		if err != nil || !hasMore {
			return sortRows(rows), err
		}
		selection.above = getKey(&coveredKeys, coveredKeys.Len()-1)
	}
}

// addMaskedMembers adds membersByKey to the dynamic field of rows. It refuses a row that no import could write.
func addMaskedMembers(source *collection, rows column.Batch, membersByKey map[string]string) error {
	field := schema.FindDynamicField(source.schema)
	objects, extended := rows.Find(field.GetId()), schema.NewColumn(field)
	for row := range rows.Len() {
		text := objects.Bytes(row)
		if members := membersByKey[string(rows.Keys().Bytes(row))]; members != "" {
			members = members[:len(members)-1] + "}"
			masked, merged := gjson.Parse("{"+members).Map(), []byte{'{'}
			for key, value := range gjson.ParseBytes(text).ForEach {
				if _, isRepeated := masked[key.Str]; isRepeated {
					return newExportRowError(rows, row, "has both the dynamic key %q and the masked value that "+
						"needs that name; upsert it without one of them", key.Str)
				}
				merged = append(merged, key.Raw+":"+value.Raw+","...)
			}
			if text = append(merged, members...); len(text) > schema.MaxJSONBytes {
				return newExportRowError(
					rows,
					row,
					"has %d bytes of dynamic keys with the prefix %q, and the limit is %d; "+
						"upsert it with its masked values in their fields",
					len(text),
					maskedKeyPrefix,
					schema.MaxJSONBytes,
				)
			}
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
